/** The leader's check of conditional appends, and its table of recent keys. */
@NullMarked
package io.tidemark.core.condition;

import org.jspecify.annotations.NullMarked;
