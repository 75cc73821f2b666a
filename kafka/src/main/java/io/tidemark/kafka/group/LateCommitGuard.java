package io.tidemark.kafka.group;

import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.message.Failure;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Detects the commits of one connection that its client may have abandoned, and followed by others on a new connection.
 * Such a commit is deferred, and dropped if the connection closes meanwhile. Since the close may be delayed too, a
 * client that is known to retry must also do so. Thread-safe.
 */
public final class LateCommitGuard {
  /** Asks the coordinator to run the commit again after {@link #DEFERRAL_NANOS}. */
  static final Failure DEFER = Failure.of(ErrorCode.OVERLOADED, "the commit may have been abandoned");
  static final Failure REFUSE = Failure.of(ErrorCode.OVERLOADED, "the commit may have been overtaken; retry it");
  /** Without packet loss, the close of a connection arrives within a few round trips of its last request. */
  static final long DEFERRAL_NANOS = Duration.ofMillis(250).toNanos();
  /** Below the retry backoff of clients. An earlier request may have been pipelined behind the refused one. */
  static final long MIN_RETRY_DELAY_NANOS = Duration.ofMillis(50).toNanos();
  /** A later retry may itself have been abandoned. Its refusal raises the limit, for clients with a long backoff. */
  static final long MAX_RETRY_DELAY_NANOS = Duration.ofSeconds(2).toNanos();
  /** Beyond this count, the entry that was recorded longest ago is dropped. */
  private static final int MAX_ENTRY_COUNT = 16_384;

  /** One run of a commit. {@code wasDeferred} is set in the run that follows {@link #DEFER}. */
  record Attempt(Key key, long offset, long timeNanos, boolean wasDeferred) {}

  record Key(long logId, String groupId) {}

  private sealed interface Outcome {}

  private record Committed(long offset) implements Outcome {}

  private record Refused(long timeNanos, long maxRetryDelayNanos) implements Outcome {}

  private final SequencedMap<Key, Outcome> lastOutcomes = new LinkedHashMap<>();
  private final boolean canRetry;
  private final BooleanSupplier isClosed;

  /** {@code canRetry} states that the client repeats a commit if any of its partitions has a retriable error. */
  public LateCommitGuard(boolean canRetry, BooleanSupplier isClosed) {
    this.canRetry = canRetry;
    this.isClosed = isClosed;
  }

  synchronized void recordCommit(Attempt attempt) {
    putOutcome(attempt.key(), new Committed(attempt.offset()));
  }

  /** Returns null if a reader may replace {@code checkpointOffset} now. */
  synchronized @Nullable Failure checkReaderCommit(Attempt attempt, long checkpointOffset) {
    Outcome lastOutcome = lastOutcomes.get(attempt.key());
    boolean followsOwnCommit = new Committed(checkpointOffset).equals(lastOutcome);
    if (attempt.offset() >= checkpointOffset) {
      return !followsOwnCommit && isClosed.getAsBoolean() ? REFUSE : null;
    }
    if (followsOwnCommit && !isClosed.getAsBoolean()) {
      return null;
    }
    // The first commit of a connection may be a rewind with commitAsync(), which does not retry.
    return checkConnection(attempt, lastOutcome != null);
  }

  /** Like {@link #checkReaderCommit}. With {@code mayUndoRewind}, a higher offset is deferred too. */
  synchronized @Nullable Failure checkCommit(Attempt attempt, long checkpointOffset, boolean mayUndoRewind) {
    return mayUndoRewind && attempt.offset() > checkpointOffset
        && !new Committed(checkpointOffset).equals(lastOutcomes.get(attempt.key()))
            ? checkConnection(attempt, false)
            : checkReaderCommit(attempt, checkpointOffset);
  }

  /** Returns null if a tool may commit now. {@code isMove} states that the commit would change the checkpoint. */
  synchronized @Nullable Failure checkToolCommit(Attempt attempt, boolean isMove) {
    return isMove || isClosed.getAsBoolean() ? checkConnection(attempt, true) : null;
  }

  private @Nullable Failure checkConnection(Attempt attempt, boolean requiresRetry) {
    if (isClosed.getAsBoolean()) {
      return REFUSE;
    }
    if (attempt.wasDeferred()) {
      return null;
    }
    return canRetry && requiresRetry && !admitRetry(attempt) ? REFUSE : DEFER;
  }

  /** Returns whether {@code attempt} is a retry; if not, records a refusal. */
  private boolean admitRetry(Attempt attempt) {
    long maxRetryDelayNanos = MAX_RETRY_DELAY_NANOS;
    if (lastOutcomes.get(attempt.key()) instanceof Refused refused) {
      long delayNanos = attempt.timeNanos() - refused.timeNanos();
      if (delayNanos <= refused.maxRetryDelayNanos()) {
        return delayNanos >= MIN_RETRY_DELAY_NANOS;
      }
      maxRetryDelayNanos = 2 * delayNanos;
    }
    putOutcome(attempt.key(), new Refused(attempt.timeNanos(), maxRetryDelayNanos));
    return false;
  }

  private void putOutcome(Key key, Outcome outcome) {
    lastOutcomes.putLast(key, outcome);
    if (lastOutcomes.size() > MAX_ENTRY_COUNT) {
      lastOutcomes.pollFirstEntry();
    }
  }
}
