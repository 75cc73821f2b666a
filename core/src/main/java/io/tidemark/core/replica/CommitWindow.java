package io.tidemark.core.replica;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * A leader's uncommitted rounds, and the limit on their bytes. Entries commit in order, so a quiet session waits for
 * all of them. The limit is therefore what the log commits in twice its unloaded latency plus
 * {@link #TARGET_DELAY_NANOS}, and an overload waits in the {@link ProposalQueue} and in its producers. Positions are
 * in bytes. See journal/decisions/420-credit.md.
 */
final class CommitWindow {
  static final long TARGET_DELAY_NANOS = Duration.ofMillis(15).toNanos();
  /** A backlog that ends within this time may be a disk stall, and says nothing about the capacity. */
  static final long MAX_STALL_NANOS = Duration.ofMillis(400).toNanos();
  static final int MIN_BYTES = 256 << 10;
  static final int MAX_BYTES = 32 << 20;
  /** One round shows room for at most this multiple of the bytes that were uncommitted with it. */
  private static final int MAX_GROWTH_FACTOR = 3;
  /** About the number of target latencies in a stall. */
  private static final int STALL_FACTOR = 24;
  /** During a backlog, the queue drains once in this many target latencies, so that one round can be timed. */
  private static final int LATENCIES_PER_PROBE = 16;
  /** The share of the bytes in transit that remains then. The links lose about 1.5% of their time. */
  private static final double PROBE_SHARE = 0.5;
  /** Outside a backlog, a round counts as unqueued if this much is uncommitted with it. */
  private static final int MAX_UNQUEUED_BYTES = MIN_BYTES / 4;

  /** At {@code startNanos}, {@code uncommittedBytes} included the round's own, and were up to {@code ageNanos} old. */
  private record Round(long lastIndex, long endPosition, long uncommittedBytes, long ageNanos, long startNanos,
      boolean isUnqueued) {}

  private final Deque<Round> rounds = new ArrayDeque<>();
  /** The latency of a round with no queue ahead of it, or 0 before the first. */
  private long baseLatencyNanos;
  private long lastBaseSampleNanos;
  private boolean hasUnqueuedRound;
  /** Whether the last sample was so much lower that it probably still included a queue. */
  private boolean isBaseLatencyFalling;
  /** The highest limits that the rounds of this period and of the previous one have shown. */
  private long currentLimitBytes;
  private long previousLimitBytes;
  private long periodStartNanos;
  private long backlogStartNanos;
  private boolean backlogged;

  int getRoundCount() {
    return rounds.size();
  }

  int getLimitBytes() {
    return Math.clamp(Math.max(currentLimitBytes, previousLimitBytes), MIN_BYTES, MAX_BYTES);
  }

  /**
   * Returns the position at which new entries must wait. While flushes stall, replication continues at the rate of
   * the links, so the limit then applies only to the bytes that a majority has not received.
   *
   * @param receivedIndex the last entry that a majority has received
   */
  long findEndPosition(long commitPosition, long receivedIndex, long nowNanos) {
    long limitBytes = getLimitBytes();
    if (isProbeDue(nowNanos)) {
      return commitPosition + 1 + (long) (PROBE_SHARE * limitBytes * baseLatencyNanos / getTargetLatencyNanos());
    }
    long receivedPosition = commitPosition;
    if (!hasLastingBacklog(nowNanos)) {
      for (Round round : rounds) {
        if (round.lastIndex() > receivedIndex) {
          break;
        }
        receivedPosition = round.endPosition();
      }
    }
    return Math.min(receivedPosition + limitBytes, commitPosition + Math.min(STALL_FACTOR * limitBytes, MAX_BYTES));
  }

  void addRound(long lastIndex, long endPosition, long commitPosition, long nowNanos) {
    long uncommittedBytes = endPosition - commitPosition;
    boolean isUnqueued = isProbeDue(nowNanos)
        || !backlogged && !hasUnqueuedRound && (rounds.isEmpty() || uncommittedBytes <= MAX_UNQUEUED_BYTES);
    hasUnqueuedRound |= isUnqueued;
    long ageNanos = rounds.isEmpty() ? 0 : nowNanos - rounds.getFirst().startNanos();
    rounds.add(new Round(lastIndex, endPosition, uncommittedBytes, ageNanos, nowNanos, isUnqueued));
    if (!backlogged && uncommittedBytes >= getLimitBytes()) {
      backlogged = true;
      backlogStartNanos = nowNanos;
    }
  }

  /**
   * Records the commit of the entries up to {@code position}.
   *
   * @param waitingBytes the size of the proposals that have no entry yet
   */
  void onCommitted(long position, long waitingBytes, long nowNanos) {
    while (!rounds.isEmpty() && rounds.getFirst().endPosition() <= position) {
      Round round = rounds.removeFirst();
      long latencyNanos = Math.max(1, nowNanos - round.startNanos());
      if (round.isUnqueued()) {
        sampleBaseLatency(latencyNanos, nowNanos);
      }
      // Bytes that commit together, as after a stall, show no higher rate than that at which they were appended.
      sampleLimit(round.uncommittedBytes(), Math.max(latencyNanos, round.ageNanos()), nowNanos);
    }
    long uncommittedBytes = rounds.isEmpty() ? 0 : rounds.getLast().endPosition() - position;
    backlogged &= uncommittedBytes + waitingBytes >= getLimitBytes() / 2;
  }

  private boolean hasLastingBacklog(long nowNanos) {
    return backlogged && nowNanos - backlogStartNanos >= MAX_STALL_NANOS;
  }

  private boolean isProbeDue(long nowNanos) {
    long intervalNanos = isBaseLatencyFalling || isBelowMinimum() ? 0 : LATENCIES_PER_PROBE * getTargetLatencyNanos();
    return hasLastingBacklog(nowNanos) && !hasUnqueuedRound
        && nowNanos - lastBaseSampleNanos >= Math.max(MAX_STALL_NANOS, intervalNanos);
  }

  /** During a backlog, this shows that the path has become slower than {@code baseLatencyNanos}. */
  private boolean isBelowMinimum() {
    return currentLimitBytes < MIN_BYTES && previousLimitBytes < MIN_BYTES;
  }

  /** A sample normally counts at most with the target latency, so that a stall hardly raises the limit. */
  private void sampleBaseLatency(long latencyNanos, long nowNanos) {
    if (baseLatencyNanos == 0) {
      baseLatencyNanos = latencyNanos;
      periodStartNanos = nowNanos;
    }
    isBaseLatencyFalling = latencyNanos < baseLatencyNanos * 3 / 4;
    baseLatencyNanos = isBaseLatencyFalling || hasLastingBacklog(nowNanos) && isBelowMinimum()
        ? latencyNanos
        : (baseLatencyNanos + Math.min(latencyNanos, getTargetLatencyNanos())) / 2;
    lastBaseSampleNanos = nowNanos;
    hasUnqueuedRound = false;
  }

  /** By Little's law, the round shows a rate of {@code uncommittedBytes} per {@code latencyNanos}. */
  private void sampleLimit(long uncommittedBytes, long latencyNanos, long nowNanos) {
    if (nowNanos - periodStartNanos >= Math.max(MAX_STALL_NANOS, getTargetLatencyNanos())) {
      previousLimitBytes = currentLimitBytes;
      currentLimitBytes = 0;
      periodStartNanos = nowNanos;
    }
    double factor = Math.min((double) getTargetLatencyNanos() / latencyNanos, MAX_GROWTH_FACTOR);
    currentLimitBytes = Math.max(currentLimitBytes, (long) (factor * uncommittedBytes));
  }

  private long getTargetLatencyNanos() {
    return 2 * baseLatencyNanos + TARGET_DELAY_NANOS;
  }
}
