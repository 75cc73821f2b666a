/** The files of stored snapshots and decision pages. */
@NullMarked
package io.tidemark.storage.blob;

import org.jspecify.annotations.NullMarked;
