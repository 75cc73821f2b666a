package io.tidemark.core.retention;

import io.tidemark.protocol.model.ArchiveEndMark;
import io.tidemark.protocol.model.SnapshotInfo;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.SequencedSet;

/** Reads the parts of a {@link RetentionState} that concern its archive, beyond the {@link ArchiveState}. */
public record ArchiveView(RetentionState state) {
  /** Returns the floor, or {@link ArchiveState#missingEndOffset} if that is higher. */
  public long getReadableOffset() {
    return state.getData().getReadableOffset();
  }

  /** Returns whether {@link LeaderCommand.CutMissingRecords} would raise the floor. */
  public boolean canCutMissingRecords() {
    return FloorCommands.canCutMissingRecords(state.getData());
  }

  /** Returns whether {@code snapshots} cover the lowest floor of a restore, as far as the retained ones do. */
  public boolean coversArchivedFloor(List<SnapshotInfo> snapshots) {
    RetentionData data = state.getData();
    long firstOffset = data.descriptor.firstOffset();
    return ArchivedSnapshots.computeCoveredOffset(data, snapshots, firstOffset) >= Math.min(
        data.archive.orElseThrow().pendingFloor().offset(),
        ArchivedSnapshots.computeCoveredOffset(data, data.snapshots.listSnapshots(), firstOffset));
  }

  /** Returns the marks that their stores may lack. */
  public SequencedSet<ArchiveEndMark> getEndMarks() {
    return Collections.unmodifiableSequencedSet(state.getData().endMarks);
  }

  /** Returns the mark that is due if the log leaves its archive now. */
  public Optional<ArchiveEndMark> findEndMark() {
    return state.getData().findEndMark();
  }
}
