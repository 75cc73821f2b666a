package io.tidemark.storage;

import io.netty.buffer.AdaptiveByteBufAllocator;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.tidemark.core.log.Entry;
import io.tidemark.core.log.EntryHeader;
import io.tidemark.core.log.EntryType;
import io.tidemark.core.log.LogDescriptor;
import io.tidemark.core.log.LogTail;
import io.tidemark.core.log.ReadTarget;
import io.tidemark.core.log.RecoveredLog;
import io.tidemark.protocol.model.LogSettings;
import io.tidemark.storage.fs.RealFileSystem;
import io.tidemark.storage.io.StorageContext;
import io.tidemark.storage.io.StorageListener;
import io.tidemark.storage.shared.SharedFlushOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** A replica on the real file system and a thread pool, with blocking operations for tests. */
public final class RealReplica implements StorageListener, AutoCloseable {
  static final LogDescriptor DESCRIPTOR = new LogDescriptor(7, "orders", List.of(1), LogSettings.DEFAULTS, 1 << 30);

  private static final ByteBufAllocator ALLOCATOR = new AdaptiveByteBufAllocator();

  private final ExecutorService eventLoop = Executors.newSingleThreadExecutor();
  private final ExecutorService pool = Executors.newFixedThreadPool(3);
  private final CompletableFuture<Object> problem = new CompletableFuture<>();
  private final DataDirectory directory;
  private final ReplicaStore store;

  public RealReplica(Path root, boolean directIo) throws IOException {
    this(root, directIo, SharedFlushOptions.Mode.OFF);
  }

  RealReplica(Path root, boolean directIo, SharedFlushOptions.Mode sharedFlushMode) throws IOException {
    directory = DataDirectory.open(
        new StorageContext(new RealFileSystem(directIo), pool, pool, pool, ALLOCATOR, new SplittableRandom(1)), root,
        "cluster", 1, true, new SharedFlushOptions(sharedFlushMode, 64 << 10, 0));
    store = directory.openReplica(DESCRIPTOR, eventLoop, this);
  }

  /** Returns a log in term 1 whose entries have the given payload sizes and random content. */
  public static List<Entry> createLog(int entriesPerSegment, IntStream payloadSizes) {
    List<Entry> entries = new ArrayList<>();
    payloadSizes.forEach(payloadBytes -> {
      LogTail tail = entries.isEmpty() ? LogTail.START : entries.getLast().header().getTailAfter();
      byte[] frame = new byte[EntryHeader.BYTES + payloadBytes];
      new SplittableRandom(entries.size()).nextBytes(frame);
      entries.add(Entry.seal(
          new EntryHeader(EntryType.DATA, entries.size() % entriesPerSegment == 0, entries.size() + 1, 1,
              tail.position().term(), tail.getEndOffset(), 1, tail.bytePosition(), 0, payloadBytes),
          Unpooled.wrappedBuffer(frame)));
    });
    return entries;
  }

  @Override
  public void onFailure(IOException cause) {
    problem.completeExceptionally(cause);
  }

  @Override
  public void onDamagedEntry(long index) {
    onFailure(new IOException("entry " + index + " is damaged"));
  }

  @Override
  public void onDamagedCheckpoint(long index) {
    onFailure(new IOException("checkpoint " + index + " is damaged"));
  }

  public RecoveredLog getRecoveredLog() {
    return store.getRecoveredLog();
  }

  /** Runs {@code operation} on the event loop, then flushes. */
  public void writeDurably(Consumer<ReplicaStore> operation) {
    awaitResult(result -> {
      operation.accept(store);
      store.flush(() -> result.complete(true));
    });
  }

  /** Returns once the maintenance queue has run all earlier requests. */
  void awaitMaintenance() {
    awaitResult(result -> store.getBlobStore().putBlob("marker", new byte[1], () -> result.complete(true)));
  }

  /** Returns copies of the entries from {@code firstIndex} to {@code lastIndex}. */
  List<Entry> readRange(long firstIndex, long lastIndex) {
    List<Entry> copies = new ArrayList<>();
    while (firstIndex + copies.size() <= lastIndex) {
      ReadTarget target = new ReadTarget(ReadTarget.Key.INDEX, firstIndex + copies.size());
      List<Entry> part = awaitResult(result -> store.readEntries(target, lastIndex, 1 << 20, entries -> result
          .complete(entries.stream().map(entry -> new Entry(entry.header(), Unpooled.copiedBuffer(entry.frame())))
              .toList())));
      if (!copies.addAll(part)) {
        throw new AssertionError("no entry for " + target);
      }
    }
    return copies;
  }

  @Override
  public void close() throws IOException {
    CompletableFuture<Boolean> closed = new CompletableFuture<>();
    eventLoop.execute(() -> store.close(() -> closed.complete(true)));
    closed.orTimeout(1, TimeUnit.MINUTES).join();
    directory.close();
    pool.close();
    eventLoop.close();
  }

  private <T> T awaitResult(Consumer<CompletableFuture<T>> operation) {
    CompletableFuture<T> result = new CompletableFuture<>();
    CompletableFuture.runAsync(() -> operation.accept(result), eventLoop).join();
    CompletableFuture.anyOf(problem, result).orTimeout(1, TimeUnit.MINUTES).join();
    return result.join();
  }
}
