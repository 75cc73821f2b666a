/** Uploads, replicates, verifies and serves stored snapshots and decision pages. */
@NullMarked
package io.tidemark.server.snapshot;

import org.jspecify.annotations.NullMarked;
