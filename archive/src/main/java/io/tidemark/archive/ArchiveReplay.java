package io.tidemark.archive;

import io.tidemark.core.log.LogDescriptor;
import io.tidemark.core.log.LogTail;
import io.tidemark.core.log.RaftSnapshot;
import io.tidemark.core.retention.PendingRestore;
import io.tidemark.core.state.LogState;
import io.tidemark.protocol.model.SnapshotInfo;
import java.util.List;
import java.util.Optional;

/** The state of a log after a prefix of its archived entries. */
final class ArchiveReplay {
  private final LogState state;
  private final long checkpointIndex;
  private LogTail tail;

  /**
   * Replays one segment, up to the last entry that ends at or before {@code toOffset}. The result depends on the id and
   * the initial settings of the log that wrote it, which may be one from which this log was restored.
   */
  ArchiveReplay(ArchiveReader reader, Manifest manifest, long toOffset) {
    RaftSnapshot checkpoint = reader.readCheckpoint(manifest, toOffset);
    ArchiveKeys writer = reader.findSegmentWriter(manifest, toOffset);
    Optional<LogDescriptor> descriptor = writer.getLogId() == manifest.descriptor().logId()
        ? Optional.of(manifest.descriptor())
        : reader.findManifest(writer).map(Manifest::descriptor)
            .or(() -> Retirement.findRetirement(reader, writer).flatMap(Retirement::descriptor));
    state = new LogState(descriptor.orElseGet(() -> manifest.descriptor().withLogId(writer.getLogId())), (_, _) -> {});
    state.restoreState(checkpoint.state());
    if (descriptor.isEmpty() && (checkpoint.state().length == 0 || PendingRestore.isPending(state.getRetention()))) {
      throw new IllegalArgumentException("offset " + toOffset + " is in the first segment of instance "
          + writer.instance() + ", whose initial settings were deleted when it was retired; choose a later offset");
    }
    tail = checkpoint.tail();
    checkpointIndex = tail.getIndex();
    reader.visitFromIndex(manifest, tail.getIndex() + 1, entry -> {
      if (entry.header().getEndOffset() > toOffset) {
        return false;
      }
      state.applyEntry(entry);
      tail = entry.header().getTailAfter();
      return true;
    });
  }

  /** Returns whether no entry of the segment was replayed, so that the last one is in the preceding segment. */
  boolean endsAtCheckpoint() {
    return tail.getIndex() == checkpointIndex;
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
