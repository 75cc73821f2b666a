package io.tidemark.core.replica;

import io.tidemark.protocol.Trial;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * A leader's uncommitted rounds, and the limit on their bytes. Entries commit in order, so only a proposal without an
 * entry can be overtaken or refused. The limit is therefore what the log has committed in its last
 * {@link #MAX_DELAY_NANOS}, and an overload waits in the {@link ProposalQueue}. Positions are in bytes.
 */
final class CommitWindow {
  /** Replication continues at its rate while a majority's flushes stall for this long. */
  static final long MAX_DELAY_NANOS = Duration.ofMillis(300).toNanos();
  static final int MIN_BYTES = 2 << 20;
  static final int MAX_BYTES = 32 << 20;
  private static final int SAMPLES_PER_INTERVAL = 16;

  /** @param isUnqueued whether less than {@link #MIN_BYTES} was uncommitted before the round */
  private record Round(long endPosition, long startNanos, boolean isUnqueued) {}

  /** The committed position just before {@code timeNanos}. */
  private record Sample(long timeNanos, long position) {}

  private final Deque<Round> rounds = new ArrayDeque<>();
  private final Deque<Sample> samples = new ArrayDeque<>();
  /** Follows twice the latency of unqueued rounds, so that slow disks or links do not limit the throughput. */
  private long intervalNanos = MAX_DELAY_NANOS;
  private int limitBytes = MIN_BYTES;

  int getRoundCount() {
    return rounds.size();
  }

  int getLimitBytes() {
    return limitBytes;
  }

  /** Adds a round that began with {@code uncommittedBytes} ahead of it. */
  void addRound(long endPosition, long uncommittedBytes, long nowNanos) {
    rounds.add(new Round(endPosition, nowNanos, uncommittedBytes < MIN_BYTES));
  }

  /** Records the commit of the entry between the two positions. */
  void onEntryCommitted(long startPosition, long endPosition, long nowNanos) {
    while (!rounds.isEmpty() && rounds.getFirst().endPosition() <= endPosition) {
      Round round = rounds.removeFirst();
      Trial.record("commit", nowNanos - round.startNanos());
      if (round.isUnqueued()) {
        // One slow round at the start of an overload must not set the interval for all of it.
        intervalNanos = Math.clamp(2 * (nowNanos - round.startNanos()), MAX_DELAY_NANOS, intervalNanos * 5 / 4);
      }
    }
    if (samples.isEmpty() || nowNanos - samples.getLast().timeNanos() >= intervalNanos / SAMPLES_PER_INTERVAL) {
      samples.add(new Sample(nowNanos, startPosition));
    }
    while (nowNanos - samples.getFirst().timeNanos() > intervalNanos) {
      samples.removeFirst();
    }
    limitBytes = Math.clamp(endPosition - samples.getFirst().position(), MIN_BYTES, MAX_BYTES);
  }
}
