/** Opens the files of a replica after a start or a full disk. */
@NullMarked
package io.tidemark.storage.recovery;

import org.jspecify.annotations.NullMarked;
