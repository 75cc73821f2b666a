package io.tidemark.storage.wal;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.UnpooledByteBufAllocator;
import io.tidemark.core.log.Entry;
import io.tidemark.storage.RealReplica;
import io.tidemark.storage.fs.RealFileSystem;
import io.tidemark.storage.io.StorageContext;
import io.tidemark.storage.shared.SharedSegmentFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A data directory of format 1 or 2 has one entry in its segment, and more in the write-ahead log. */
class WalReplayTest {
  private static final long LOG_ID = 7;
  private static final long OTHER_LOG_ID = 8;

  private final List<Entry> entries = RealReplica.createLog(10, IntStream.of(10, 20, 30, 40));
  private final StorageContext context = new StorageContext(new RealFileSystem(), Runnable::run, Runnable::run,
      Runnable::run, UnpooledByteBufAllocator.DEFAULT, new SplittableRandom(1));

  @TempDir
  Path root;

  @BeforeEach
  void appendFirstEntry() throws IOException {
    try (RealReplica replica = new RealReplica(root, true)) {
      replica.writeDurably(store -> store.appendEntry(entries.getFirst()));
    }
  }

  @Test
  void recoversEntriesAfterThoseThatWereLoggedTwiceInOneEpoch() throws IOException {
    writeWalFile("0.wal", LOG_ID, 0, IntStream.of(1, 2, 1, 2, 3));

    assertThat(recoverLastIndex()).isEqualTo(4);
    assertThat(root.resolve("wal/0.wal")).doesNotExist();
    assertThat(recoverLastIndex()).isEqualTo(4);
  }

  @Test
  void ignoresEntriesOfAnotherEpoch() throws IOException {
    writeWalFile("0.wal", LOG_ID, 1, IntStream.of(1, 2, 3));

    assertThat(recoverLastIndex()).isOne();
  }

  @Test
  void doesNotReplayTruncatedEntriesWhileAnotherLogKeepsTheFiles() throws IOException {
    Files.createDirectory(root.resolve("logs/" + OTHER_LOG_ID));
    writeWalFile("1.wal", OTHER_LOG_ID, 0, IntStream.of(1));
    writeWalFile("0.wal", LOG_ID, 0, IntStream.of(1, 2, 3));
    try (RealReplica replica = new RealReplica(root, true)) {
      assertThat(replica.getRecoveredLog().tail().getIndex()).isEqualTo(4);
      replica.writeDurably(store -> store.truncateAfter(entries.get(1).header().getTailAfter()));
    }

    assertThat(root.resolve("wal/0.wal")).exists();
    assertThat(recoverLastIndex()).isEqualTo(2);
  }

  private void writeWalFile(String name, long logId, int epoch, IntStream entryNumbers) throws IOException {
    SharedSegmentFiles.writeFile(context, root.resolve("wal").resolve(name), logId, epoch,
        entryNumbers.mapToObj(entries::get).toList());
  }

  private long recoverLastIndex() throws IOException {
    try (RealReplica replica = new RealReplica(root, true)) {
      return replica.getRecoveredLog().tail().getIndex();
    }
  }
}
