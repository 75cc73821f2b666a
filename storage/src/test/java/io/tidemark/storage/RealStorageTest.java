package io.tidemark.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.log.CapturedRaftSnapshot;
import io.tidemark.core.log.Entry;
import io.tidemark.core.log.HardState;
import io.tidemark.core.log.LogTail;
import io.tidemark.core.log.RaftSnapshot;
import io.tidemark.core.log.RecoveredLog;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The storage on real files, threads and pooled direct buffers. */
class RealStorageTest {
  @TempDir
  Path root;

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void keepsEntriesAcrossRollsTruncationDeletionAndRestart(boolean directIo) throws IOException {
    int[] payloadSizes = {0, 4096 - 68, 1, 300_000, 2_500_000, 5000, 17};
    List<Entry> entries =
        RealReplica.createLog(6, IntStream.range(0, 60).map(i -> payloadSizes[i % payloadSizes.length]));
    try (RealReplica replica = new RealReplica(root, directIo)) {
      replica.writeDurably(store -> store.setSegmentBytes(2 << 20));
      for (int first = 0; first < entries.size(); first += 6) {
        List<Entry> segment = entries.subList(first, first + 6);
        LogTail start = segment.getFirst().header().getTailBefore();
        replica.writeDurably(store -> segment.forEach(store::appendEntry));
        replica.writeDurably(store -> {
          store.truncateAfter(segment.get(2).header().getTailAfter());
          segment.subList(3, 6).forEach(store::appendEntry);
          store.saveCheckpoint(CapturedRaftSnapshot.of(new RaftSnapshot(start, new byte[]{1})));
          store.deleteSegmentsBefore(start);
        });
        assertThat(replica.readRange(first + 1, first + 6)).isEqualTo(segment);
      }
      replica.writeDurably(store -> store.saveHardState(new HardState(3, true, false)));
    }

    try (RealReplica replica = new RealReplica(root, !directIo)) {
      RecoveredLog log = replica.getRecoveredLog();
      int startIndex = (int) log.segmentStarts().getFirst().getIndex();
      assertThat(log.hardState()).isEqualTo(new HardState(3, true, false));
      assertThat(log.tail()).isEqualTo(entries.getLast().header().getTailAfter());
      assertThat(replica.readRange(startIndex + 1, 60)).isEqualTo(entries.subList(startIndex, 60));
    }
  }
}
