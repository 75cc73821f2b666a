package io.tidemark.core.retention;

import io.tidemark.protocol.model.ArchiveEndMark;
import java.util.Collections;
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

  /** Returns the marks that their stores may lack. */
  public SequencedSet<ArchiveEndMark> getEndMarks() {
    return Collections.unmodifiableSequencedSet(state.getData().endMarks);
  }

  /** Returns the mark that is due if the log leaves its archive now. */
  public Optional<ArchiveEndMark> findEndMark() {
    return state.getData().findEndMark();
  }
}
