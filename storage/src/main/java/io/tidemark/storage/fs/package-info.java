/** The file operations that storage depends on, and their implementation on Linux. */
@NullMarked
package io.tidemark.storage.fs;

import org.jspecify.annotations.NullMarked;
