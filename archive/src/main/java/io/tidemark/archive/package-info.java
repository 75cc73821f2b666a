/** The objects of a log's archive, and reading, verifying and restoring them. See docs/guide/archive.md. */
@NullMarked
package io.tidemark.archive;

import org.jspecify.annotations.NullMarked;
