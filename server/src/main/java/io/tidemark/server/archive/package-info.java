/** Copies a log's committed entries to its archive, and serves reads below the local floor from there. */
@NullMarked
package io.tidemark.server.archive;

import org.jspecify.annotations.NullMarked;
