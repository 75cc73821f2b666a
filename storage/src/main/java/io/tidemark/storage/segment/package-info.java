/** Segment files, their indexes, and their maintenance. */
@NullMarked
package io.tidemark.storage.segment;

import org.jspecify.annotations.NullMarked;
