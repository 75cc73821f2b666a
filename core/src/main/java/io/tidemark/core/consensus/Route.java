package io.tidemark.core.consensus;

import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * The unconfirmed messages from the leader through one relay to one follower. A follower is its own relay on the direct
 * route. A route delivers in order, so one sequence number confirms a message and all earlier ones.
 */
final class Route {
  /**
   * One message. A probe has no entries, so its {@code lastIndex} is below its {@code firstIndex}.
   *
   * @param extraNanos how much longer than an ordinary run the message may take, because of its size
   */
  record Transmission(long sequence, long firstIndex, long lastIndex, long sizeBytes, long sentNanos,
      long extraNanos) {
    long getDueNanos(long timeoutNanos) {
      return sentNanos + timeoutNanos + extraNanos;
    }
  }

  /** The messages whose entries were sent again. They are older than those in {@link #awaited}. */
  private final Deque<Transmission> replaced = new ArrayDeque<>(0);
  private final Deque<Transmission> awaited = new ArrayDeque<>(0);
  private long pendingBytes;
  private long lastSentNanos;
  private boolean wasLate;
  private boolean usable;

  long getPendingBytes() {
    return pendingBytes;
  }

  boolean isUsable() {
    return usable;
  }

  void setUsable(boolean isUsable) {
    usable = isUsable;
  }

  void addTransmission(Transmission transmission) {
    awaited.add(transmission);
    pendingBytes += transmission.sizeBytes();
    lastSentNanos = transmission.sentNanos();
  }

  /** Returns the message with {@code sequence}, or null if it was confirmed before. */
  @Nullable
  Transmission confirmUpTo(long sequence, long nowNanos, long timeoutNanos) {
    Transmission newest = null;
    for (Transmission oldest = peekOldest(); oldest != null && oldest.sequence() <= sequence; oldest = peekOldest()) {
      newest = (replaced.isEmpty() ? awaited : replaced).removeFirst();
      pendingBytes -= newest.sizeBytes();
      wasLate = nowNanos - newest.getDueNanos(timeoutNanos) >= 0;
    }
    return newest;
  }

  /** Returns whether a message is overdue, or the last confirmed one was. */
  boolean isStalled(long nowNanos, long timeoutNanos) {
    Transmission oldest = peekOldest();
    return wasLate || (oldest != null && nowNanos - oldest.getDueNanos(timeoutNanos) >= 0);
  }

  /** A stalled route gets no entries, so only a probe can show that it works again. */
  boolean isProbeDue(long nowNanos, long timeoutNanos, long retryIntervalNanos) {
    return isStalled(nowNanos, timeoutNanos)
        && (peekOldest() == null || nowNanos - lastSentNanos >= retryIntervalNanos);
  }

  /** Returns the oldest message whose entries were not sent again. */
  @Nullable
  Transmission peekAwaited() {
    return awaited.peekFirst();
  }

  /** Records that the result of {@link #peekAwaited} needs no resend. It counts as backlog until it is confirmed. */
  void markReplaced() {
    if (replaced.size() > 1 && replaced.getLast().sizeBytes() == 0) {
      // A route that stays broken would otherwise collect probes without limit.
      replaced.removeLast();
    }
    replaced.add(awaited.removeFirst());
  }

  boolean isAwaited(long index) {
    for (Transmission transmission : awaited) {
      if (transmission.firstIndex() <= index && index <= transmission.lastIndex()) {
        return true;
      }
    }
    return false;
  }

  private @Nullable Transmission peekOldest() {
    return replaced.isEmpty() ? awaited.peekFirst() : replaced.peekFirst();
  }
}
