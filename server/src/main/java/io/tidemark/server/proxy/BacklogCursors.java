package io.tidemark.server.proxy;

import io.tidemark.client.internal.AsyncClient;
import io.tidemark.protocol.message.Failure;
import io.tidemark.server.read.RecordChunk;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Fetches the records that are older than a proxy's cache, for all logs within a fixed amount of memory. Like a file
 * system's readahead, a cursor starts with a small window and gets a large one if its readers are fast. A cursor waits
 * for one that will soon reach it, so late readers of a log converge on one stream from the replicas. See
 * journal/decisions/210-late-readers.md.
 */
final class BacklogCursors {
  private static final int MAX_OPEN_COUNT = 10;
  /** Lets two cursors be open whatever their batches. */
  private static final int MAX_WEIGHT = MAX_OPEN_COUNT / 2;
  private static final int MAX_LARGE_COUNT = 2;
  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
  /** The time that readers have to take their records before the cursor is closed in favor of another. */
  private static final long MIN_IDLE_NANOS = TimeUnit.MILLISECONDS.toNanos(40);
  private static final long LARGE_IDLE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long IDLE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);
  /** The time that the readers of a failed cursor have to ask for the cause. */
  private static final long FAILURE_MEMORY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final AsyncClient client;
  /** In the order of their creation. A cursor that is not open has no records. */
  private final Set<BacklogCursor> cursors = new LinkedHashSet<>();
  private boolean tickScheduled;

  /** The read window of {@code client} is {@link BacklogCursor#LARGE_WINDOW_BYTES}. */
  BacklogCursors(AsyncClient client) {
    this.client = client;
  }

  /** Implements {@link io.tidemark.server.read.RecordSource#prepareRead} for an offset below the cache. */
  boolean prepareRead(BacklogCursor.Log log, long offset, Consumer<Boolean> onDone) {
    if (findCursor(log, offset).isPresent() || findFailure(log, offset).isPresent()) {
      return true;
    }
    BacklogCursor cursor = cursors.stream().filter(other -> other.log.equals(log) && other.getEndOffset() == offset)
        .findFirst().orElseGet(() -> new BacklogCursor(client, log, offset, this::onChunkAdded));
    cursors.add(cursor);
    cursor.addWaiter(onDone);
    openIfPossible(cursor, listOpenCursors());
    scheduleTick();
    return false;
  }

  /** Returns retained chunks, the first of which holds {@code offset}, or none if the read was not prepared. */
  List<RecordChunk> readChunks(BacklogCursor.Log log, long offset, int maxBytes) {
    return findCursor(log, offset).map(cursor -> cursor.readChunks(offset, maxBytes)).orElse(List.of());
  }

  /** Returns why the replicas have just failed to supply {@code offset}. */
  Optional<Failure> findFailure(BacklogCursor.Log log, long offset) {
    return cursors.stream().filter(cursor -> cursor.log.equals(log) && cursor.getEndOffset() == offset)
        .flatMap(cursor -> cursor.findFailure().stream()).findFirst();
  }

  void closeCursors(BacklogCursor.Log log) {
    removeCursors(cursor -> cursor.log.equals(log), false);
  }

  private Optional<BacklogCursor> findCursor(BacklogCursor.Log log, long offset) {
    return cursors.stream().filter(cursor -> cursor.log.equals(log) && cursor.containsOffset(offset)).findFirst();
  }

  private List<BacklogCursor> listOpenCursors() {
    return cursors.stream().filter(BacklogCursor::isOpen).toList();
  }

  /** Closes other cursors if the batches turn out to be larger than was assumed at their opening. */
  private void onChunkAdded(BacklogCursor advanced) {
    mergeCursors(advanced);
    if (advanced.getLastChunkBytes() >= BacklogCursor.LARGE_CHUNK_BYTES) {
      for (BacklogCursor other : listOpenCursors().reversed()) {
        if (!other.equals(advanced) && sumWeights(listOpenCursors()) > MAX_OPEN_COUNT) {
          other.closeSubscription();
        }
      }
    }
  }

  /** A cursor is expected to get batches as large as those of any cursor of its log. */
  private int sumWeights(List<BacklogCursor> counted) {
    List<BacklogCursor> oversized =
        cursors.stream().filter(cursor -> cursor.getLastChunkBytes() >= BacklogCursor.LARGE_CHUNK_BYTES).toList();
    return counted.stream()
        .mapToInt(cursor -> Math.min(MAX_WEIGHT, 1 + oversized.stream().filter(other -> other.log.equals(cursor.log))
            .mapToInt(BacklogCursor::getLastChunkBytes).max().orElse(0) / BacklogCursor.LARGE_CHUNK_BYTES))
        .sum();
  }

  /** Makes the readers of the cursors that {@code advanced} has passed continue on it, unless those are faster. */
  private void mergeCursors(BacklogCursor advanced) {
    removeCursors(cursor -> cursor.log.equals(advanced.log) && advanced.containsOffset(cursor.getEndOffset())
        && (advanced.isLarge() || !cursor.isLarge()), true);
  }

  private void removeCursors(Predicate<BacklogCursor> filter, boolean canRetry) {
    for (BacklogCursor cursor : cursors.stream().filter(filter).toList()) {
      cursors.remove(cursor);
      cursor.closeSubscription();
      cursor.notifyWaiters(canRetry);
    }
  }

  /** Returns whether it has opened {@code cursor}. */
  private boolean openIfPossible(BacklogCursor cursor, List<BacklogCursor> openCursors) {
    if (cursor.isOpen() || openCursors.stream().anyMatch(cursor::shouldWaitFor)) {
      return false;
    }
    List<BacklogCursor> kept = new ArrayList<>(openCursors);
    // The weights visit every cursor, of which hundreds can wait.
    while (kept.size() >= MAX_OPEN_COUNT
        || !kept.isEmpty() && sumWeights(kept) + sumWeights(List.of(cursor)) > MAX_OPEN_COUNT) {
      Optional<BacklogCursor> replaced = selectReplacedCursor(kept);
      if (replaced.isEmpty()) {
        return false;
      }
      kept.remove(replaced.get());
    }
    openCursors.stream().filter(other -> !kept.contains(other)).forEach(replaced -> {
      replaced.closeSubscription();
      // It takes its next turn after all that wait now.
      cursors.remove(replaced);
      cursors.add(replaced);
    });
    cursor.openSubscription(BacklogCursor.SMALL_WINDOW_BYTES);
    return true;
  }

  /** Prefers an idle cursor. Busy ones take turns, so that any number of readers advance. */
  private static Optional<BacklogCursor> selectReplacedCursor(List<BacklogCursor> openCursors) {
    return openCursors.stream().filter(cursor -> !cursor.hasWaiters() && cursor.getIdleNanos() >= MIN_IDLE_NANOS)
        .max(Comparator.comparingLong(BacklogCursor::getIdleNanos))
        .or(() -> openCursors.stream().filter(BacklogCursor::hasFinishedTurn).findFirst());
  }

  private void scheduleTick() {
    if (!tickScheduled && !cursors.isEmpty()) {
      tickScheduled = true;
      client.getEventLoop().schedule(TICK_NANOS, this::runTick);
    }
  }

  private void runTick() {
    tickScheduled = false;
    long nowNanos = client.getEventLoop().getNanoTime();
    cursors.forEach(cursor -> cursor.takeSample(nowNanos));
    removeCursors(BacklogCursors::hasExpired, false);
    List<BacklogCursor> openCursors = listOpenCursors();
    openCursors.stream().filter(cursor -> cursor.hasWaiters() && openCursors.stream().anyMatch(cursor::shouldWaitFor))
        .toList().forEach(BacklogCursor::closeSubscription);
    openWaitingCursors();
    assignLargeWindow();
    scheduleTick();
  }

  private static boolean hasExpired(BacklogCursor cursor) {
    if (cursor.findFailure().isPresent()) {
      return cursor.getIdleNanos() > FAILURE_MEMORY_NANOS;
    }
    if (cursor.hasWaiters()) {
      return cursor.getIdleNanos() > FollowedLog.READ_TIMEOUT.toNanos();
    }
    return !cursor.isOpen()
        || cursor.getIdleNanos() > (cursor.isLarge() ? LARGE_IDLE_TIMEOUT_NANOS : IDLE_TIMEOUT_NANOS);
  }

  private void openWaitingCursors() {
    List<BacklogCursor> openCursors = listOpenCursors();
    for (BacklogCursor cursor : List.copyOf(cursors)) {
      if (cursor.hasWaiters() && openIfPossible(cursor, openCursors)) {
        openCursors = listOpenCursors();
      }
    }
  }

  /** The cursor that is furthest behind comes first, since the others of its log can wait for it. */
  private void assignLargeWindow() {
    cursors.stream().filter(BacklogCursor::needsLargeWindow)
        .max(Comparator.comparingLong(cursor -> cursor.log.getReceivedOffset() - cursor.getEndOffset()))
        .ifPresent(candidate -> {
          List<BacklogCursor> largeCursors = cursors.stream().filter(BacklogCursor::isLarge).toList();
          Optional<BacklogCursor> slow = largeCursors.stream()
              .filter(cursor -> 2 * cursor.getBytesPerNano() < candidate.getBytesPerNano()).findFirst();
          if (largeCursors.size() < MAX_LARGE_COUNT) {
            candidate.openSubscription(BacklogCursor.LARGE_WINDOW_BYTES);
          } else {
            slow.ifPresent(BacklogCursor::closeSubscription);
          }
        });
  }
}
