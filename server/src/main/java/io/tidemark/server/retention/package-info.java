/** Runs retention on a replica: the planner, queries, and the transfer and repair of snapshots and pages. */
@NullMarked
package io.tidemark.server.retention;

import org.jspecify.annotations.NullMarked;
