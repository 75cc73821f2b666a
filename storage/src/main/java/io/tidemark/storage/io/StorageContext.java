package io.tidemark.storage.io;

import io.netty.buffer.ByteBufAllocator;
import io.tidemark.storage.fs.FileSystem;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;

/**
 * Everything that storage takes from its environment. Storage has no threads, clock or randomness of its own. The
 * executors are shared by all replicas, may run tasks concurrently, and must never run a task within {@code execute}.
 *
 * @param writeExecutor runs log writes and flushes
 * @param maintenanceExecutor runs checkpoints, deletions, repairs, the preparation of segments and blob writes
 * @param readExecutor runs reads and scrubs
 * @param random seeds the segment salts; used only through {@link #drawSeed}
 */
public record StorageContext(FileSystem fileSystem, Executor writeExecutor, Executor maintenanceExecutor,
    Executor readExecutor, ByteBufAllocator allocator, RandomGenerator random) {
  /** Draws from {@code random}, which need not be thread-safe. May be called from any thread. */
  public long drawSeed() {
    synchronized (random) {
      return random.nextLong();
    }
  }
}
