package io.tidemark.server.runtime;

import io.tidemark.core.consensus.CampaignPermit;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.function.LongSupplier;

/**
 * Bounds the campaigns that the logs of one event loop start after losing their leaders. The admitted ones then end
 * within their timeouts, whatever the number of logs, and logs for which a client waits go first. Used on that loop.
 */
public final class CampaignLimiter {
  /** Enough for the campaigns to share their messages and flushes. */
  public static final int MAX_CAMPAIGN_COUNT = 64;

  /** The claim of one replica. */
  public final class Permit implements CampaignPermit {
    private final Runnable onGranted;
    private long grantNanos;
    private long priorityEndNanos = clock.getAsLong();

    private Permit(Runnable onGranted) {
      this.onGranted = onGranted;
    }

    @Override
    public boolean tryAcquire() {
      if (!holders.contains(this) && !priorityWaiters.contains(this)) {
        (clock.getAsLong() - priorityEndNanos < 0 ? priorityWaiters : waiters).add(this);
      }
      grantPermits();
      return holders.contains(this);
    }

    @Override
    public void release() {
      holders.remove(this);
      priorityWaiters.remove(this);
      waiters.remove(this);
      grantPermits();
    }

    /** Records that a client will wait for the log's next leader for up to {@code durationNanos}. */
    public void raisePriority(long durationNanos) {
      priorityEndNanos = clock.getAsLong() + durationNanos;
      if (waiters.remove(this)) {
        priorityWaiters.add(this);
      }
    }
  }

  private final LongSupplier clock;
  private final long leaseNanos;
  private final SequencedSet<Permit> holders = new LinkedHashSet<>();
  private final SequencedSet<Permit> priorityWaiters = new LinkedHashSet<>();
  private final SequencedSet<Permit> waiters = new LinkedHashSet<>();

  /** A permit expires after {@code leaseNanos}, so that logs without a majority cannot block the others. */
  public CampaignLimiter(LongSupplier clock, long leaseNanos) {
    this.clock = clock;
    this.leaseNanos = leaseNanos;
  }

  /** Creates a permit that is not held yet. {@code onGranted} must not call it. */
  public Permit createPermit(Runnable onGranted) {
    return new Permit(onGranted);
  }

  private void grantPermits() {
    long now = clock.getAsLong();
    while (!priorityWaiters.isEmpty() || !waiters.isEmpty()) {
      if (holders.size() == MAX_CAMPAIGN_COUNT) {
        if (now - holders.getFirst().grantNanos < leaseNanos) {
          return;
        }
        holders.removeFirst();
      }
      Permit permit = (priorityWaiters.isEmpty() ? waiters : priorityWaiters).removeFirst();
      permit.grantNanos = now;
      holders.add(permit);
      permit.onGranted.run();
    }
  }
}
