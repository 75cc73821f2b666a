package io.tidemark.faulttests.run;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.tidemark.core.log.Entry;
import io.tidemark.core.log.EntryHeader;
import io.tidemark.core.log.EntryType;
import io.tidemark.core.log.LogDescriptor;
import io.tidemark.core.log.LogTail;
import io.tidemark.protocol.model.LogSettings;
import io.tidemark.storage.DataDirectory;
import io.tidemark.storage.ReplicaStore;
import io.tidemark.storage.fs.RealFileSystem;
import io.tidemark.storage.io.StorageContext;
import io.tidemark.storage.io.StorageListener;
import io.tidemark.storage.shared.SharedFlushOptions;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A node with a damaged shared segment counts as faulty for as long as it lacks one of the entries. */
class FileDamageTest implements StorageListener {
  private static final int ENTRY_COUNT = 6;
  private static final int PAYLOAD_BYTES = 1000;

  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private final List<Entry> entries = new ArrayList<>();
  private DataDirectory directory;
  private ReplicaStore store;
  private FileDamage damage;

  @BeforeEach
  void damageSharedSegment(@TempDir Path root) throws IOException {
    directory = DataDirectory.open(
        new StorageContext(new RealFileSystem(false), tasks::add, tasks::add, tasks::add,
            UnpooledByteBufAllocator.DEFAULT, new SplittableRandom(1)),
        root, "cluster", 1, true, new SharedFlushOptions(SharedFlushOptions.Mode.ALWAYS, 64 << 10, 0));
    store = directory.openReplica(new LogDescriptor(7, "orders", List.of(1), LogSettings.DEFAULTS, 1 << 30),
        tasks::add, this);
    while (entries.size() < ENTRY_COUNT) {
      appendEntry();
    }
    try (Stream<Path> paths = Files.walk(root)) {
      damage = FileDamage.damageRandomFile(root, new SplittableRandom(1),
          paths.filter(path -> !path.toString().endsWith(".shared")).collect(Collectors.toSet()));
    }
  }

  @AfterEach
  void closeStorage() throws IOException {
    store.close(() -> {});
    runTasks();
    directory.close();
  }

  @Test
  void isRepairedOnceTheOwnSegmentHasTheEntry() {
    assertThat(damage.isRepaired()).isFalse();

    store.repairEntries(entries, () -> {});
    runTasks();

    assertThat(damage.isRepaired()).isTrue();
  }

  @Test
  void isRepairedOnceTheEntryIsTruncated() {
    long damagedIndex = damage.sharedRecords().getFirst().entry().getIndex();
    truncateAfter(damagedIndex);
    assertThat(damage.isRepaired()).isFalse();

    truncateAfter(damagedIndex - 1);

    assertThat(damage.isRepaired()).isTrue();
  }

  @Override
  public void onFailure(IOException cause) {
    throw new UncheckedIOException(cause);
  }

  @Override
  public void onDamagedEntry(long index) {
    // The tests repair entries themselves.
  }

  @Override
  public void onDamagedCheckpoint(long index) {
    throw new AssertionError("checkpoint " + index + " is damaged");
  }

  private void truncateAfter(long index) {
    store.truncateAfter(entries.get((int) index - 1).header().getTailAfter());
    store.flush(() -> {});
    runTasks();
  }

  private void appendEntry() {
    LogTail tail = entries.isEmpty() ? LogTail.START : entries.getLast().header().getTailAfter();
    byte[] frame = new byte[EntryHeader.BYTES + PAYLOAD_BYTES];
    new SplittableRandom(entries.size()).nextBytes(frame);
    entries.add(Entry.seal(new EntryHeader(EntryType.DATA, entries.isEmpty(), entries.size() + 1, 1,
        tail.position().term(), tail.getEndOffset(), 1, tail.bytePosition(), 0, PAYLOAD_BYTES),
        Unpooled.wrappedBuffer(frame)));
    store.appendEntry(entries.getLast());
    store.flush(() -> {});
    runTasks();
  }

  private void runTasks() {
    while (!tasks.isEmpty()) {
      tasks.remove().run();
    }
  }
}
