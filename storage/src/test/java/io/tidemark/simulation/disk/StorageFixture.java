package io.tidemark.simulation.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.tidemark.core.log.CapturedRaftSnapshot;
import io.tidemark.core.log.Entry;
import io.tidemark.core.log.EntryHeader;
import io.tidemark.core.log.EntryType;
import io.tidemark.core.log.HardState;
import io.tidemark.core.log.LogDescriptor;
import io.tidemark.core.log.LogTail;
import io.tidemark.core.log.RaftSnapshot;
import io.tidemark.core.log.ReadTarget;
import io.tidemark.core.log.RecoveredLog;
import io.tidemark.protocol.Checksums;
import io.tidemark.protocol.model.LogSettings;
import io.tidemark.storage.DataDirectory;
import io.tidemark.storage.ReplicaStore;
import io.tidemark.storage.io.StorageContext;
import io.tidemark.storage.io.StorageListener;
import io.tidemark.storage.shared.SharedFlushOptions;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** One replica's storage on a simulated disk, with executors whose tasks run in a seeded random order. */
final class StorageFixture implements StorageListener {
  static final LogDescriptor DESCRIPTOR =
      new LogDescriptor(7, "orders", List.of(1, 2, 3), LogSettings.DEFAULTS, 1 << 30);

  final SimulatedFileSystem disk;
  final List<IOException> failures = new ArrayList<>();
  final List<Long> damagedEntries = new ArrayList<>();
  final List<Long> damagedCheckpoints = new ArrayList<>();
  ReplicaStore store;
  boolean maintenancePaused;
  /** Applies from the next opening of the replica. */
  boolean writesAsynchronously;

  private final SharedFlushOptions sharedFlushOptions;
  private final RandomGenerator random;
  private final Deque<Runnable> loopTasks = new ArrayDeque<>();
  private final List<Runnable> poolTasks = new ArrayList<>();
  private final List<Runnable> maintenanceTasks = new ArrayList<>();
  private UnpooledByteBufAllocator allocator;
  private DataDirectory directory;

  StorageFixture(long seed) throws IOException {
    this(seed, SharedFlushOptions.DISABLED);
  }

  StorageFixture(long seed, SharedFlushOptions sharedFlushOptions) throws IOException {
    this.sharedFlushOptions = sharedFlushOptions;
    disk = new SimulatedFileSystem(seed);
    random = new SplittableRandom(seed + 1);
    openDirectory().createReplica(DESCRIPTOR, HardState.FOUNDING);
    restartProcess();
  }

  /** Sends every flush that permits it to the shared segments, which are small for half of the seeds. */
  static StorageFixture createWithSharedFlush(long seed) throws IOException {
    return new StorageFixture(seed,
        new SharedFlushOptions(SharedFlushOptions.Mode.ALWAYS, seed % 2 == 0 ? 64 << 10 : 4 << 20, 1 << 30));
  }

  /** Returns the entry after {@code tail}. It has two records, and its content depends on its index and term. */
  static Entry createEntry(LogTail tail, long term, boolean startsSegment, int payloadBytes) {
    long index = tail.getIndex() + 1;
    byte[] frame = new byte[EntryHeader.BYTES + payloadBytes];
    new SplittableRandom(index * 1_000_003 + term).nextBytes(frame);
    return Entry.seal(new EntryHeader(EntryType.DATA, startsSegment, index, term, tail.position().term(),
        tail.getEndOffset(), 2, tail.bytePosition(), index * 10, payloadBytes), Unpooled.wrappedBuffer(frame));
  }

  static RaftSnapshot createCheckpoint(LogTail tail) {
    return new RaftSnapshot(tail, tail.position().toString().getBytes(StandardCharsets.UTF_8));
  }

  /** Returns a comparable form of the entries that covers all their bytes. */
  static List<String> describeEntries(List<Entry> entries) {
    return entries.stream().map(entry -> entry.header() + "#" + Checksums.computeCrc(entry.frame(), 0, entry.getSize()))
        .toList();
  }

  @Override
  public void onFailure(IOException cause) {
    failures.add(cause);
  }

  @Override
  public void onDamagedEntry(long index) {
    damagedEntries.add(index);
  }

  @Override
  public void onDamagedCheckpoint(long index) {
    damagedCheckpoints.add(index);
  }

  /** Discards the previous process's tasks and opens the data directory; the caller has killed that process. */
  DataDirectory openDirectory() throws IOException {
    List.of(loopTasks, poolTasks, maintenanceTasks, failures).forEach(Collection::clear);
    allocator = new UnpooledByteBufAllocator(false);
    directory = DataDirectory.open(
        new StorageContext(disk, poolTasks::add, maintenanceTasks::add, poolTasks::add, allocator, random),
        Path.of("/data"), "cluster", 1, true, sharedFlushOptions);
    return directory;
  }

  boolean sharesFlushes() {
    return sharedFlushOptions.mode() != SharedFlushOptions.Mode.OFF;
  }

  DataDirectory getDirectory() {
    return directory;
  }

  /** Opens a further replica in the current process. */
  ReplicaStore openOtherReplica(LogDescriptor descriptor) throws IOException {
    return directory.openReplica(descriptor, loopTasks::add, this);
  }

  RecoveredLog openReplica() throws IOException {
    openDirectory();
    return openStore();
  }

  /** Closes and opens the replica within one process, as a node does after a full disk. */
  RecoveredLog reopenReplica() throws IOException {
    failures.clear();
    awaitCompletion(store::close);
    return openStore();
  }

  private RecoveredLog openStore() throws IOException {
    store = directory.openReplica(DESCRIPTOR, loopTasks::add, this);
    if (writesAsynchronously) {
      store.setAsyncWriter(new SimulatedAsyncWriter(poolTasks::add, loopTasks::add));
    }
    return store.getRecoveredLog();
  }

  RecoveredLog restartProcess() throws IOException {
    disk.killProcess();
    return openReplica();
  }

  RecoveredLog restartHost() throws IOException {
    disk.losePower();
    return openReplica();
  }

  /** Runs one task, and returns false if there is none. */
  boolean runTask() {
    int maintenanceCount = maintenancePaused ? 0 : maintenanceTasks.size();
    int count = loopTasks.size() + poolTasks.size() + maintenanceCount;
    if (count == 0) {
      return false;
    }
    int choice = random.nextInt(count);
    if (choice < poolTasks.size()) {
      poolTasks.remove(choice).run();
    } else if (choice < poolTasks.size() + maintenanceCount) {
      maintenanceTasks.remove(choice - poolTasks.size()).run();
    } else {
      loopTasks.remove().run();
    }
    return true;
  }

  void runAllTasks() {
    boolean ranTask = true;
    while (ranTask) {
      ranTask = runTask();
    }
  }

  /** Starts an operation, runs all tasks and returns the one result that the operation reported. */
  <T> T awaitResult(Consumer<Consumer<T>> operation) {
    List<T> results = new ArrayList<>();
    operation.accept(results::add);
    assertThat(results).as("results within the call").isEmpty();
    runAllTasks();
    assertThat(failures).isEmpty();
    assertThat(results).hasSize(1);
    return results.getFirst();
  }

  void awaitCompletion(Consumer<Runnable> operation) {
    awaitResult(onResult -> operation.accept(() -> onResult.accept(true)));
  }

  /** Durably appends segments of equal entries in term 1, with a checkpoint before each segment. */
  List<Entry> appendSegments(LogTail start, int segmentCount, int entriesPerSegment, int payloadBytes) {
    List<Entry> entries = new ArrayList<>();
    LogTail tail = start;
    for (int i = 0; i < segmentCount * entriesPerSegment; i++) {
      Entry entry = createEntry(tail, 1, i % entriesPerSegment == 0, payloadBytes);
      entries.add(entry);
      store.appendEntry(entry);
      awaitCompletion(store::flush);
      if (entry.header().startsSegment()) {
        store.saveCheckpoint(CapturedRaftSnapshot.of(createCheckpoint(entry.header().getTailBefore())));
      }
      tail = entry.header().getTailAfter();
    }
    runAllTasks();
    return entries;
  }

  List<String> readEntries(ReadTarget.Key key, long value, long maxIndex, int maxBytes) {
    return awaitResult(onResult -> store.readEntries(new ReadTarget(key, value), maxIndex, maxBytes,
        entries -> onResult.accept(describeEntries(entries))));
  }

  /** Reads from {@code firstIndex} until {@code lastIndex} or an empty result. */
  List<String> readRange(long firstIndex, long lastIndex) {
    List<String> entries = new ArrayList<>();
    boolean progressed = true;
    while (progressed && firstIndex + entries.size() <= lastIndex) {
      progressed = entries.addAll(readEntries(ReadTarget.Key.INDEX, firstIndex + entries.size(), lastIndex, 1 << 20));
    }
    return entries;
  }

  Optional<RaftSnapshot> readCheckpoint(long index) {
    return awaitResult(onResult -> store.readCheckpoint(index, onResult));
  }

  List<Path> listFiles(String suffix) {
    return disk.listFiles().stream().filter(file -> file.toString().endsWith(suffix)).toList();
  }

  /** Closes the replica, and checks that it holds no descriptor or buffer afterwards. */
  void closeReplica() {
    failures.clear();
    awaitCompletion(store::close);
    if (sharesFlushes()) {
      assertThatNoException().isThrownBy(directory::close);
    }
    assertThat(disk.getOpenHandleCount()).as("open handles").isZero();
    assertThat(allocator.metric().usedHeapMemory()).as("allocated bytes").isZero();
  }
}
