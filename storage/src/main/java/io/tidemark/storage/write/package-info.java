/** The path of an entry from the event loop to a flushed file. */
@NullMarked
package io.tidemark.storage.write;

import org.jspecify.annotations.NullMarked;
