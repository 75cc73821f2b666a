/** A node's data directory, and the storage of each replica in it. */
@NullMarked
package io.tidemark.storage;

import org.jspecify.annotations.NullMarked;
