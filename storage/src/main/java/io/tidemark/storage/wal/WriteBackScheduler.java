package io.tidemark.storage.wal;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.Set;

/**
 * Limits how many replicas of a node write back at once. No append waits for a write-back, but each one in the disk's
 * queue delays the flushes for which appends do wait; see journal/measurements/61-many-logs-under-overload.md.
 * Thread-safe.
 */
public final class WriteBackScheduler {
  private static final int MIN_CONCURRENCY = 2;
  /** The limit grows by one for this many waiting replicas, so that the write-ahead log does not fill up. */
  private static final int WAITING_COUNT_PER_SLOT = 16;

  private final Map<Long, Runnable> starters = new HashMap<>();
  private final SequencedSet<Long> waitingLogIds = new LinkedHashSet<>();
  private final Set<Long> runningLogIds = new HashSet<>();

  /** @param starter runs on any thread and must not block. The replica answers it with {@link #finishWriteBack} */
  public synchronized void addReplica(long logId, Runnable starter) {
    starters.put(logId, starter);
  }

  public synchronized void removeReplica(long logId) {
    starters.remove(logId);
    waitingLogIds.remove(logId);
    finishWriteBack(logId);
  }

  /** Does nothing if the log has no open replica, or if its write-back is waiting or running. */
  public synchronized void requestWriteBack(long logId) {
    if (starters.containsKey(logId) && !runningLogIds.contains(logId) && waitingLogIds.add(logId)) {
      startWriteBacks();
    }
  }

  public synchronized void finishWriteBack(long logId) {
    runningLogIds.remove(logId);
    startWriteBacks();
  }

  private void startWriteBacks() {
    while (!waitingLogIds.isEmpty()
        && runningLogIds.size() < MIN_CONCURRENCY + waitingLogIds.size() / WAITING_COUNT_PER_SLOT) {
      long logId = waitingLogIds.removeFirst();
      runningLogIds.add(logId);
      Objects.requireNonNull(starters.get(logId)).run();
    }
  }
}
