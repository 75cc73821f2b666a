/** Chooses the nodes that hold a log. */
@NullMarked
package io.tidemark.core.placement;

import org.jspecify.annotations.NullMarked;
