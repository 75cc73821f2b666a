package io.tidemark.storage;

import io.tidemark.core.log.HardState;
import io.tidemark.core.log.RecoveredLog;

/** A replica's files after recovery. All that {@code log} describes is durable. */
record RecoveredReplica(MirroredFile<HardState> hardStateFile, LogDirectory directory, RecoveredLog log) {}
