/** The replicated state of a log, and the entries that change it. */
@NullMarked
package io.tidemark.core.state;

import org.jspecify.annotations.NullMarked;
