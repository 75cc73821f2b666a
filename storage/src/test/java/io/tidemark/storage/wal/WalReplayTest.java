package io.tidemark.storage.wal;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.UnpooledByteBufAllocator;
import io.tidemark.core.log.Entry;
import io.tidemark.storage.RealReplica;
import io.tidemark.storage.fs.RealFileSystem;
import io.tidemark.storage.io.StorageContext;
import io.tidemark.storage.recovery.ReplicaDirectory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WalReplayTest {
  @TempDir
  Path root;

  @Test
  void recoversEntriesAfterThoseThatWereLoggedTwiceInOneEpoch() throws IOException {
    List<Entry> entries = RealReplica.createLog(10, IntStream.of(10, 20, 30, 40));
    var context = new StorageContext(new RealFileSystem(), Runnable::run, Runnable::run, Runnable::run,
        UnpooledByteBufAllocator.DEFAULT, new SplittableRandom(1));
    try (RealReplica replica = new RealReplica(root, true)) {
      replica.writeDurably(store -> store.appendEntry(entries.getFirst()));
    }
    WalEpoch epoch = WalEpoch.readFile(new ReplicaDirectory(context, root.resolve("logs/7")));
    try (WalFile file = new WalFile(context, root.resolve("wal/0.wal"), new WalFile.Header(0, 1))) {
      IntStream.of(1, 2, 1, 2, 3).forEach(index -> file.addEntry(7, epoch, entries.get(index)));
      file.flush();
    }

    try (RealReplica replica = new RealReplica(root, true)) {
      assertThat(replica.getRecoveredLog().tail()).isEqualTo(entries.getLast().header().getTailAfter());
    }
  }
}
