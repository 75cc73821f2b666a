/** Retention on clusters of real processes. */
@NullMarked
package io.tidemark.faulttests.retention;

import org.jspecify.annotations.NullMarked;
