package io.tidemark.protocol.model;

import java.util.List;
import java.util.Optional;

/**
 * What holds a log's floor and what will happen next. A time is absent if the threshold is not being approached.
 *
 * @param holders the consumers and snapshots that limit the floor, lowest offset first, after the archive if there is
 *        one
 * @param nextAction what the log does next, and which consumer awaits its resumption
 */
public record RetentionExplanation(long budgetBytes, long usedBytes, long retainBytes, long evictionBytes,
    long refusalBytes, long floorOffset, long safeLimitOffset, long endOffset, long appendBytesPerSecond,
    boolean refusingAppends, Optional<Long> millisUntilCut, Optional<Long> millisUntilEviction,
    Optional<Long> millisUntilRefusal, List<Holder> holders, String nextAction, Optional<ArchiveStatus> archive) {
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

  /** Returns this explanation for a client that cannot decode {@link Type#ARCHIVE}. */
  public RetentionExplanation withoutArchiveHolder() {
    return new RetentionExplanation(budgetBytes, usedBytes, retainBytes, evictionBytes, refusalBytes, floorOffset,
        safeLimitOffset, endOffset, appendBytesPerSecond, refusingAppends, millisUntilCut, millisUntilEviction,
        millisUntilRefusal, holders.stream().filter(holder -> holder.type() != Type.ARCHIVE).toList(), nextAction,
        archive);
  }

  /** The kind of a holder. */
  public enum Type {
    PROTECTED_CONSUMER, EVICTABLE_CONSUMER, SNAPSHOT, ARCHIVE
  }

  /** How a holder's lag is changing. */
  public enum Trend {
    UNKNOWN, CURRENT, CATCHING_UP, FALLING_BEHIND, STALLED
  }
}
