/** Log entries, and the interface through which the deterministic core stores them. */
@NullMarked
package io.tidemark.core.log;

import org.jspecify.annotations.NullMarked;
