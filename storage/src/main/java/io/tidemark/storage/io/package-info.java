/** Checksummed files, aligned writes, and the executors that run them. */
@NullMarked
package io.tidemark.storage.io;

import org.jspecify.annotations.NullMarked;
