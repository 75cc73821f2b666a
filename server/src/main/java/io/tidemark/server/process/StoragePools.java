package io.tidemark.server.process;

import io.netty.buffer.ByteBufAllocator;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.storage.fs.AsyncWriter;
import io.tidemark.storage.fs.FreeSpaceMonitor;
import io.tidemark.storage.fs.PacedDeleter;
import io.tidemark.storage.fs.RealFileSystem;
import io.tidemark.storage.io.StorageContext;
import io.tidemark.transport.EventLoop;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedTransferQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The threads on which storage blocks. */
final class StoragePools implements AutoCloseable {
  /** Each replica has at most one write in progress, so this many logs flush at the same time. */
  private static final int MAX_WRITE_THREADS = 64;
  /**
   * Maintenance waits for metadata flushes, and concurrent ones share a commit of the file system's journal. With few
   * threads its queues grow without bound when many logs start segments; see
   * journal/decisions/35-maintenance-backlog.md.
   */
  private static final int MAX_MAINTENANCE_THREADS = 64;
  private static final int MAX_READ_THREADS = 4;
  /** Keeps the pools small where many nodes share a machine, each limited to one processor. */
  private static final int MAX_THREADS_PER_PROCESSOR = 8;
  private static final long IDLE_SECONDS = 30;

  private final ExecutorService writePool;
  private final ExecutorService maintenancePool;
  private final ExecutorService readPool;
  private final String threadNamePrefix;
  private @Nullable PacedDeleter deleter;
  private @Nullable IoUrings rings;

  StoragePools(String threadNamePrefix, Consumer<Throwable> onUncaughtException) {
    this.threadNamePrefix = threadNamePrefix;
    writePool = createPool(threadNamePrefix + "-write-", MAX_WRITE_THREADS, onUncaughtException);
    maintenancePool = createPool(threadNamePrefix + "-maintenance-", MAX_MAINTENANCE_THREADS, onUncaughtException);
    readPool = createPool(threadNamePrefix + "-read-", MAX_READ_THREADS, onUncaughtException);
  }

  StorageContext createContext(NodeConfig config, ByteBufAllocator allocator, RandomGenerator random) {
    deleter = new PacedDeleter(config.dataDirectory(),
        new FreeSpaceMonitor(config.dataDirectory(), config.diskCapacityBytes()));
    var fileSystem = new RealFileSystem(config.directIo(), deleter);
    rings = new IoUrings(fileSystem);
    return new StorageContext(fileSystem, writePool, maintenancePool, readPool, allocator, random);
  }

  /** Returns the writer for the context's files that belongs to {@code loop}, on which it is called. */
  Optional<AsyncWriter> findAsyncWriter(EventLoop loop) {
    return Objects.requireNonNull(rings).findWriter(loop);
  }

  /** Starts the thread that frees deleted files, once the node has locked the context's data directory. */
  void startPacedDeletion() {
    Objects.requireNonNull(deleter).start(threadNamePrefix + "-delete");
  }

  /** Lets the queued tasks finish, and drops later ones. */
  @Override
  public void close() {
    if (deleter != null) {
      deleter.close();
    }
    if (rings != null) {
      rings.close();
    }
    writePool.shutdown();
    maintenancePool.shutdown();
    readPool.shutdown();
  }

  /** Creates a pool that uses an idle thread if there is one, then grows to its maximum, and only then queues. */
  static ExecutorService createPool(String threadNamePrefix, int maxThreads, Consumer<Throwable> onUncaughtException) {
    int threadLimit = Math.min(maxThreads, MAX_THREADS_PER_PROCESSOR * Runtime.getRuntime().availableProcessors());
    // ThreadPoolExecutor grows only when its queue refuses a task.
    var queue = new LinkedTransferQueue<Runnable>() {
      @Override
      public boolean offer(Runnable task) {
        return tryTransfer(task);
      }
    };
    ThreadFactory threadFactory = Thread.ofPlatform().daemon().name(threadNamePrefix, 0)
        .uncaughtExceptionHandler((_, failure) -> onUncaughtException.accept(failure)).factory();
    // The one core thread never exits, so a queued task always finds a thread.
    return new ThreadPoolExecutor(1, threadLimit, IDLE_SECONDS, TimeUnit.SECONDS, queue, threadFactory,
        (task, pool) -> {
          if (!pool.isShutdown()) {
            queue.put(task);
          }
        });
  }
}
