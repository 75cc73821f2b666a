package io.tidemark.storage.fs;

import java.io.IOException;
import java.nio.channels.ClosedByInterruptException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Frees the space of large files in small steps. On a file system mounted with {@code discard}, freeing a whole segment
 * at once stalls every write to the device for tens of milliseconds; see journal/decisions/36-paced-deletion.md.
 *
 * <p>
 * A deleted file is moved to a directory of its own, where one thread shortens it. Budgets count its space as free, so
 * files are unlinked without delay while the disk is nearly full. A handle that is open across the deletion may find
 * the file shortened.
 */
public final class PacedDeleter implements AutoCloseable {
  /** The subdirectory of the data directory that holds the files whose space is being freed. */
  public static final String DIRECTORY_NAME = "deleted-files";

  static final int STEP_BYTES = 1 << 20;

  private static final Logger LOGGER = LoggerFactory.getLogger(PacedDeleter.class);
  /** After each step the thread sleeps this many times as long as the step took, within the two bounds below. */
  private static final int PAUSE_FACTOR = 9;
  private static final long MIN_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final long MAX_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final Path directory;
  private final BooleanSupplier isSpaceLow;
  private final LongConsumer onFreed;
  private final BlockingQueue<Path> queuedFiles = new LinkedBlockingQueue<>();
  private volatile @Nullable Thread thread;

  public PacedDeleter(Path dataDirectory, FreeSpaceMonitor monitor) {
    this(dataDirectory, monitor::isSpaceLow, monitor::recordFreedBytes);
  }

  PacedDeleter(Path dataDirectory, BooleanSupplier isSpaceLow) {
    this(dataDirectory, isSpaceLow, _ -> {});
  }

  /** {@code isSpaceLow} is called before every step, and {@code onFreed} after unlinking a large file. */
  private PacedDeleter(Path dataDirectory, BooleanSupplier isSpaceLow, LongConsumer onFreed) {
    this.onFreed = onFreed;
    directory = dataDirectory.resolve(DIRECTORY_NAME);
    this.isSpaceLow = isSpaceLow;
  }

  /** Begins pacing, with the files that an earlier process left. The caller holds the data directory's lock. */
  public void start(String threadName) {
    if (Files.isDirectory(directory, LinkOption.NOFOLLOW_LINKS)) {
      try (Stream<Path> files = Files.list(directory)) {
        files.forEach(queuedFiles::add);
      } catch (IOException e) {
        LOGGER.warn("Cannot list {}; remove its files to free their space: {}", directory, e.toString());
      }
    }
    thread = Thread.ofPlatform().daemon().name(threadName).start(this::freeQueuedFiles);
  }

  /** Removes a file or an empty directory from its path. Does nothing if it is missing. */
  public void deletePath(Path path) throws IOException {
    if (thread == null || !enqueueFile(path)) {
      deleteNow(path);
    }
  }

  /** Stops after the current step. The next process frees the remaining files. */
  @Override
  public void close() {
    Thread running = thread;
    thread = null;
    if (running != null) {
      running.interrupt();
    }
  }

  private boolean enqueueFile(Path path) {
    // File.length is 0 for a missing path, and costs no exception.
    if (path.toFile().length() <= STEP_BYTES || isSpaceLow.getAsBoolean()) {
      return false;
    }
    try {
      if (!isSoleLink(path)) {
        return false;
      }
      Path target = Files.createDirectories(directory).resolve(UUID.randomUUID().toString());
      return queuedFiles.add(Files.move(path, target, StandardCopyOption.ATOMIC_MOVE));
    } catch (IOException e) {
      LOGGER.debug("Cannot move {} to {}; unlinking it", path, directory, e);
      return false;
    }
  }

  private void freeQueuedFiles() {
    try {
      while (!Thread.currentThread().isInterrupted()) {
        Path file = queuedFiles.take();
        try {
          shortenFile(file);
        } catch (ClosedByInterruptException e) {
          return;
        } catch (IOException e) {
          LOGGER.debug("Cannot shorten {}; unlinking it", file, e);
        }
        unlinkFile(file);
      }
    } catch (InterruptedException e) {
      LOGGER.debug("Leaving the files in {} to the next process", directory, e);
    }
  }

  private void shortenFile(Path file) throws IOException, InterruptedException {
    if (isSpaceLow.getAsBoolean() || !isSoleLink(file)) {
      return;
    }
    // A power loss must not bring the file back under its old name with part of its content.
    try (FileChannel parent = FileChannel.open(directory)) {
      parent.force(true);
    }
    try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
      for (long size = channel.size(); size > 0 && !isSpaceLow.getAsBoolean(); size -= STEP_BYTES) {
        long startNanos = System.nanoTime();
        // Blocks are discarded when the journal commits, so steps without a flush would add up to one large discard.
        channel.truncate(Math.max(0, size - STEP_BYTES)).force(true); io.tidemark.protocol.X.t(24,startNanos,0);
        Thread.sleep(Duration.ofNanos(
            Math.clamp(PAUSE_FACTOR * (System.nanoTime() - startNanos), MIN_PAUSE_NANOS, MAX_PAUSE_NANOS)));
      }
    }
  }

  private void deleteNow(Path path) throws IOException {
    long sizeBytes = path.toFile().length();
    boolean freesSpace = sizeBytes > STEP_BYTES && isSoleLink(path);
    if (Files.deleteIfExists(path) && freesSpace) {
      onFreed.accept(sizeBytes);
    }
  }

  private void unlinkFile(Path file) {
    try {
      deleteNow(file);
    } catch (IOException e) {
      LOGGER.warn("Cannot delete {}; remove it to free its space: {}", file, e.toString());
    }
  }

  /** Shortening a file that has another link, such as a backup's, would destroy that copy and free nothing. */
  private static boolean isSoleLink(Path path) throws IOException {
    return Files.isRegularFile(path, LinkOption.NOFOLLOW_LINKS)
        && Files.getAttribute(path, "unix:nlink", LinkOption.NOFOLLOW_LINKS).equals(1);
  }
}
