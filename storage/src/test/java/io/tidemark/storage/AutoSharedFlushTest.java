package io.tidemark.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.UnpooledByteBufAllocator;
import io.tidemark.core.log.Entry;
import io.tidemark.core.log.HardState;
import io.tidemark.storage.fs.RealFileSystem;
import io.tidemark.storage.io.StorageContext;
import io.tidemark.storage.io.StorageListener;
import io.tidemark.storage.io.TaskScope;
import io.tidemark.storage.recovery.ReplicaDirectory;
import io.tidemark.storage.segment.IndexCache;
import io.tidemark.storage.wal.WalOptions;
import io.tidemark.storage.wal.WalReplay;
import io.tidemark.storage.wal.WriteAheadLog;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The write-ahead log in the mode {@code auto}, for a quiet log on a busy disk. All tasks run on the test's thread. */
class AutoSharedFlushTest implements StorageListener {
  private final Deque<Runnable> tasks = new ArrayDeque<>();
  private final StorageContext context = new StorageContext(new RealFileSystem(), tasks::add, tasks::add, tasks::add,
      new UnpooledByteBufAllocator(false), new SplittableRandom(1));
  private final List<Entry> entries = RealReplica.createLog(10, IntStream.range(0, 8).map(_ -> 1000));

  @TempDir
  Path root;

  @Test
  void recoversEntriesThatWereLoggedAgainAfterReopeningCutDamage() throws IOException {
    var directory = new ReplicaDirectory(context, root.resolve("7"));
    directory.createFiles(RealReplica.DESCRIPTOR, HardState.FOUNDING);
    try (WriteAheadLog wal = openWal()) {
      ReplicaStore store = openStore(directory, wal);
      runWhileBusy(wal, 4, () -> appendEntries(store, wal, entries.subList(0, 5)));
      store.startWriteBack();
      closeStore(store);
      try (Stream<Path> files = Files.walk(root);
          FileChannel segment = FileChannel.open(
              files.filter(file -> file.toString().endsWith(".segment")).findAny().orElseThrow(),
              StandardOpenOption.WRITE)) {
        segment.write(ByteBuffer.allocate(100), 2000);
      }

      ReplicaStore reopened = openStore(directory, wal);
      assertThat(reopened.getRecoveredLog().tail().getIndex()).isOne();
      long loggedBytes = wal.getLoggedBytes();
      runWhileBusy(wal, 4, () -> appendEntries(reopened, wal, entries.subList(1, 8)));
      assertThat(wal.getLoggedBytes()).isGreaterThan(loggedBytes);
      closeStore(reopened);
    }

    try (WriteAheadLog wal = openWal()) {
      assertThat(WalReplay.recoverReplica(directory, RealReplica.DESCRIPTOR, wal).log().tail().getIndex()).isEqualTo(8);
    }
  }

  @Override
  public void onFailure(IOException cause) {
    throw new AssertionError(cause);
  }

  @Override
  public void onDamagedEntry(long index) {}

  @Override
  public void onDamagedCheckpoint(long index) {}

  private WriteAheadLog openWal() throws IOException {
    return new WriteAheadLog(context, root.resolve("wal"), new WalOptions(WalOptions.Mode.AUTO, 1 << 20), _ -> true);
  }

  private ReplicaStore openStore(ReplicaDirectory directory, WriteAheadLog wal) throws IOException {
    return new ReplicaStore(directory, WalReplay.recoverReplica(directory, RealReplica.DESCRIPTOR, wal),
        new IndexCache(), true, RealReplica.DESCRIPTOR.logId(), wal, tasks::add, this);
  }

  /** Runs {@code task} while {@code flushCount} flushes of other logs are in progress. */
  private static void runWhileBusy(WriteAheadLog wal, int flushCount, TaskScope.IoTask task) throws IOException {
    wal.runSegmentFlush(flushCount == 1 ? task : () -> runWhileBusy(wal, flushCount - 1, task));
  }

  private void appendEntries(ReplicaStore store, WriteAheadLog wal, List<Entry> appended) {
    for (Entry entry : appended) {
      wal.addNodeBytes(1 << 20);
      store.appendEntry(entry);
      store.flush(() -> {});
      runTasks();
    }
  }

  private void closeStore(ReplicaStore store) {
    runTasks();
    store.close(() -> {});
    runTasks();
  }

  private void runTasks() {
    while (!tasks.isEmpty()) {
      tasks.remove().run();
    }
  }
}
