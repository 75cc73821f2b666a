package io.tidemark.archive;

import io.tidemark.core.log.LogTail;
import io.tidemark.core.log.RaftSnapshot;
import io.tidemark.core.state.LogState;
import io.tidemark.protocol.model.SnapshotInfo;
import java.util.List;

/** The state of a log after a prefix of its archived entries. */
final class ArchiveReplay {
  private final LogState state;
  private LogTail tail;

  /** Replays one segment, up to the last entry that ends at or before {@code toOffset}. */
  ArchiveReplay(ArchiveReader reader, Manifest manifest, long toOffset) {
    RaftSnapshot checkpoint = reader.readCheckpoint(manifest, toOffset);
    state = new LogState(manifest.descriptor(), (_, _) -> {});
    state.restoreState(checkpoint.state());
    tail = checkpoint.tail();
    reader.visitFromIndex(manifest, tail.getIndex() + 1, entry -> {
      if (entry.header().getEndOffset() > toOffset) {
        return false;
      }
      state.applyEntry(entry);
      tail = entry.header().getTailAfter();
      return true;
    });
  }

  LogState getState() {
    return state;
  }

  LogTail getTail() {
    return tail;
  }

  List<SnapshotInfo> listStoredSnapshots() {
    return state.getRetention().getSnapshots().listSnapshots().stream()
        .filter(snapshot -> snapshot.form() == SnapshotInfo.Form.STORED).toList();
  }
}
