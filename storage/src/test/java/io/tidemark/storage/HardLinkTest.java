package io.tidemark.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.log.CapturedRaftSnapshot;
import io.tidemark.core.log.Entry;
import io.tidemark.core.log.HardState;
import io.tidemark.core.log.LogTail;
import io.tidemark.core.log.RaftSnapshot;
import io.tidemark.storage.shared.SharedFlushOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A copy of a stopped node's directory that consists of hard links never changes. */
class HardLinkTest {
  private static final int ENTRIES_PER_SEGMENT = 4;

  @TempDir
  Path root;

  @Test
  void changesNoFileThatHasAnotherLink() throws IOException {
    List<Entry> entries = RealReplica.createLog(ENTRIES_PER_SEGMENT, IntStream.range(0, 40).map(_ -> 3000));
    Path dataDirectory = root.resolve("data");
    try (RealReplica replica = new RealReplica(dataDirectory, true, SharedFlushOptions.Mode.ALWAYS)) {
      entries.subList(0, 14).forEach(entry -> appendEntry(replica, entry, false));
    }
    Map<Path, byte[]> expectedContents = new TreeMap<>();
    try (Stream<Path> files = Files.walk(dataDirectory)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        Path link = Files.createLink(root.resolve(expectedContents.size() + "-" + file.getFileName()), file);
        expectedContents.put(link, Files.readAllBytes(link));
      }
    }

    try (RealReplica replica = new RealReplica(dataDirectory, true, SharedFlushOptions.Mode.ALWAYS)) {
      replica.writeDurably(store -> store.saveHardState(new HardState(3, true, false)));
      entries.subList(14, 40).forEach(entry -> appendEntry(replica, entry, true));
      assertThat(replica.readRange(37, 40)).isEqualTo(entries.subList(36, 40));
    }

    expectedContents.forEach((link, content) -> assertThat(link).hasBinaryContent(content));
  }

  private static void appendEntry(RealReplica replica, Entry entry, boolean deletesEarlierSegments) {
    replica.writeDurably(store -> {
      store.setSegmentBytes(ENTRIES_PER_SEGMENT * entry.getSize());
      store.appendEntry(entry);
    });
    if (entry.header().startsSegment()) {
      LogTail start = entry.header().getTailBefore();
      replica.writeDurably(store -> {
        store.saveCheckpoint(CapturedRaftSnapshot.of(new RaftSnapshot(start, new byte[]{1})));
        if (deletesEarlierSegments) {
          store.deleteSegmentsBefore(start);
        }
      });
      replica.awaitMaintenance();
    }
  }
}
