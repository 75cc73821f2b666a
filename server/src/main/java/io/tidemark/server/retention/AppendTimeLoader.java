package io.tidemark.server.retention;

import io.tidemark.core.log.ReadTarget;
import io.tidemark.core.retention.AppendTimes;
import io.tidemark.server.service.ReplicaAccess;
import java.util.Iterator;
import java.util.NavigableSet;
import java.util.concurrent.TimeUnit;

/** Reads the append times at checkpoints and snapshots that precede this run of the replica, one entry at a time. */
final class AppendTimeLoader {
  /** A consumer that works through old records has a new checkpoint at every query. */
  private static final long MIN_PASS_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final ReplicaAccess replica;
  private final AppendTimes times;
  private boolean loading;
  private long nextPassNanos;

  AppendTimeLoader(ReplicaAccess replica, AppendTimes times) {
    this.replica = replica;
    this.times = times;
    nextPassNanos = replica.getNanoTime();
  }

  /** Starts to load the times that are missing, for later queries. */
  void loadMissingTimes() {
    if (!loading && replica.getNanoTime() - nextPassNanos >= 0) {
      NavigableSet<Long> offsets = replica.getState().getHeldOffsets();
      times.retainStoredTimes(offsets);
      loadNextTime(offsets.iterator());
    }
  }

  private void loadNextTime(Iterator<Long> offsets) {
    while (offsets.hasNext()) {
      long offset = offsets.next();
      if (times.findTimeMillis(offset).isEmpty() && isStored(offset)) {
        loading = true;
        nextPassNanos = replica.getNanoTime() + MIN_PASS_INTERVAL_NANOS;
        replica.getRaft().readVisibleEntries(new ReadTarget(ReadTarget.Key.OFFSET, offset), 0, entries -> {
          if (!entries.isEmpty()) {
            times.addStoredTime(offset, entries.getFirst().header().timeMillis());
          }
          replica.scheduleTask(0, () -> loadNextTime(offsets));
        });
        return;
      }
    }
    loading = false;
  }

  private boolean isStored(long offset) {
    return replica.getRaft().canServeReads() && offset >= replica.getState().getLocalFloor().offset()
        && offset < replica.getVisibleTail().getEndOffset();
  }
}
