/** Segments, indexes, the flush pipeline, recovery and the snapshot store. */
@NullMarked
package io.tidemark.storage;

import org.jspecify.annotations.NullMarked;
