/** The directory {@code wal}: the table of votes, and the write-ahead log of formats 1 and 2. */
@NullMarked
package io.tidemark.storage.wal;

import org.jspecify.annotations.NullMarked;
