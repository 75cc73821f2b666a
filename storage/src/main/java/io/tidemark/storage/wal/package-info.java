/** The write-ahead log through which quiet logs share flushes. */
@NullMarked
package io.tidemark.storage.wal;

import org.jspecify.annotations.NullMarked;
