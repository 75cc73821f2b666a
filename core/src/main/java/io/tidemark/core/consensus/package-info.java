/**
 * Raft with restart rules for empty and old disks. Deterministic: events come in as calls, effects go out through
 * {@link io.tidemark.core.consensus.ReplicaHost} and the storage interface.
 */
@NullMarked
package io.tidemark.core.consensus;

import org.jspecify.annotations.NullMarked;
