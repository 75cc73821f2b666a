package io.tidemark.protocol.model;

import java.util.List;
import java.util.Optional;

/**
 * What holds a log's floor and what will happen next. A time is absent if the threshold is not being approached.
 *
 * @param holders the consumers and snapshots that limit the floor, lowest offset first
 * @param nextAction what the log does next, and which consumer awaits its resumption
 */
public record RetentionExplanation(long budgetBytes, long usedBytes, long retainBytes, long evictionBytes,
    long refusalBytes, long floorOffset, long safeLimitOffset, long endOffset, long appendBytesPerSecond,
    boolean refusingAppends, Optional<Long> millisUntilCut, Optional<Long> millisUntilEviction,
    Optional<Long> millisUntilRefusal, List<Holder> holders, String nextAction) {
  /**
   * A limit on the floor.
   *
   * @param name the consumer's name or the snapshot kind
   * @param exists false for a snapshot that the log needs but that nobody has published
   * @param pinnedBytes the estimated size of the log from {@code offset} to the end
   * @param commands command lines, each of which would release this limit
   */
  public record Holder(Type type, String name, String owner, boolean exists, long offset, long pinnedBytes,
      long lagMillis,
      Trend trend, List<String> commands) {}

  /** The kind of a holder. */
  public enum Type {
    PROTECTED_CONSUMER, EVICTABLE_CONSUMER, SNAPSHOT
  }

  /** How a holder's lag is changing. */
  public enum Trend {
    UNKNOWN, CURRENT, CATCHING_UP, FALLING_BEHIND, STALLED
  }
}
