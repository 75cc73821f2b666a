package io.tidemark.storage.fs;

import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;

/** Tells whether a data directory is close to the end of its file system or of its configured capacity. */
public final class FreeSpaceMonitor {
  /** Space is low when less than this fraction of the capacity is free, or less than a second of fast appends. */
  private static final int RESERVE_DIVISOR = 10;
  private static final long MIN_RESERVE_BYTES = 256 << 20;
  private static final long MIN_MEASUREMENT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  /** Bounds the share of time spent on measuring a directory with many files. */
  private static final int MEASUREMENT_INTERVAL_FACTOR = 20;

  private final Path directory;
  private final long capacityBytes;
  private final Lock measurementLock = new ReentrantLock();
  private long nextMeasurementNanos = System.nanoTime();
  private final AtomicLong usedBytes = new AtomicLong();

  /** {@code capacityBytes} is 0 if the directory may fill its file system. */
  public FreeSpaceMonitor(Path directory, long capacityBytes) {
    this.directory = directory;
    this.capacityBytes = capacityBytes;
  }

  /** Returns whether little space is free, or the free space is unknown. Thread-safe. */
  public boolean isSpaceLow() {
    File file = directory.toFile();
    long totalBytes = capacityBytes > 0 ? capacityBytes : file.getTotalSpace();
    long reserveBytes = Math.max(MIN_RESERVE_BYTES, totalBytes / RESERVE_DIVISOR);
    return file.getUsableSpace() < reserveBytes || capacityBytes > 0
        && (capacityBytes <= reserveBytes || capacityBytes - measureUsedBytes() < reserveBytes);
  }

  /** Corrects the last measurement. Otherwise space would seem low until the next, and a whole cut be freed at once. */
  void recordFreedBytes(long freedBytes) {
    usedBytes.addAndGet(-freedBytes);
  }

  private long measureUsedBytes() {
    if (measurementLock.tryLock()) {
      long startNanos = System.nanoTime();
      try {
        if (startNanos - nextMeasurementNanos >= 0) {
          usedBytes.set(RealFileSystem.measureDirectoryBytes(directory));
          nextMeasurementNanos = startNanos + Math.max(MIN_MEASUREMENT_INTERVAL_NANOS,
              MEASUREMENT_INTERVAL_FACTOR * (System.nanoTime() - startNanos));
        }
      } catch (IOException e) {
        usedBytes.set(capacityBytes);
      } finally {
        measurementLock.unlock();
      }
    }
    return usedBytes.get();
  }
}
