package io.tidemark.server.metadata;

import io.tidemark.protocol.Units;
import io.tidemark.server.runtime.NodeSpace;
import io.tidemark.storage.io.StorageContext;
import io.tidemark.transport.EventLoop;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Raises a capacity that was taken from the file system, once that has grown or other files have left it. It never
 * lowers the capacity, since another program's temporary files would then evict consumers.
 */
public final class CapacityMonitor {
  private static final Logger LOGGER = LoggerFactory.getLogger(CapacityMonitor.class);
  private static final long INTERVAL_NANOS = Duration.ofSeconds(2).toNanos();
  /** A smaller increase may be an error of measuring a directory that is being written. */
  private static final int MIN_INCREASE_DIVISOR = 32;

  private final StorageContext storage;
  private final Path dataDirectory;
  private final NodeSpace space;
  private final EventLoop eventLoop;
  private long lastCheckNanos;
  private volatile boolean measuring;

  public CapacityMonitor(StorageContext storage, Path dataDirectory, NodeSpace space, EventLoop eventLoop) {
    this.storage = storage;
    this.dataDirectory = dataDirectory;
    this.space = space;
    this.eventLoop = eventLoop;
    lastCheckNanos = eventLoop.getNanoTime();
  }

  /** Call it a few times a second on {@code eventLoop}. */
  public void onTick() {
    if (!measuring && eventLoop.getNanoTime() - lastCheckNanos >= INTERVAL_NANOS) {
      lastCheckNanos = eventLoop.getNanoTime();
      measuring = true;
      storage.maintenanceExecutor().execute(this::measureCapacity);
    }
  }

  private void measureCapacity() {
    long minBytes = space.getCapacityBytes() + space.getCapacityBytes() / MIN_INCREASE_DIVISOR;
    try {
      // The exact measurement visits every file, so the replicas' own accounts decide whether it is needed.
      if (storage.fileSystem().getFreeBytes(dataDirectory) + space.getUsedBytes() > minBytes) {
        long capacityBytes = storage.fileSystem().getCapacityBytes(dataDirectory);
        if (capacityBytes > minBytes) {
          LOGGER.info("the capacity of {} has grown to {}", dataDirectory, Units.formatSize(capacityBytes));
          space.setCapacityBytes(capacityBytes);
        }
      }
    } catch (IOException e) {
      LOGGER.debug("cannot measure the capacity of {}, retrying", dataDirectory, e);
    } finally {
      measuring = false;
    }
  }
}
