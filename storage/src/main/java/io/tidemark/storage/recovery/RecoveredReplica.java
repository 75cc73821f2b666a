package io.tidemark.storage.recovery;

import io.tidemark.core.log.HardState;
import io.tidemark.core.log.RecoveredLog;
import io.tidemark.storage.io.MirroredFile;
import io.tidemark.storage.segment.LogDirectory;

/** A replica's files after recovery. All that {@code log} describes is durable. */
public record RecoveredReplica(MirroredFile<HardState> hardStateFile, LogDirectory directory, RecoveredLog log) {}
