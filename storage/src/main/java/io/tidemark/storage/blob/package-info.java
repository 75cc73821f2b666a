/** The files of stored snapshots and decision archives. */
@NullMarked
package io.tidemark.storage.blob;

import org.jspecify.annotations.NullMarked;
