/** Checks the acknowledgements, reads, floors and snapshots that clients observe against the log's guarantees. */
@NullMarked
package io.tidemark.bench.verify;

import org.jspecify.annotations.NullMarked;
