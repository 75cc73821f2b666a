package io.tidemark.kafka.group;

import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.message.Failure;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * Detects the commits of one connection that its client may have abandoned, and followed by others on a new connection.
 * Such a commit must be retried, which shows that the client still waits for it. Thread-safe.
 */
final class LateCommitGuard {
  /** Below the retry backoff of clients. An earlier request may have been pipelined behind the refused one. */
  static final long MIN_RETRY_DELAY_NANOS = Duration.ofMillis(50).toNanos();
  /** Beyond this count, the entry that was recorded longest ago is dropped. */
  private static final int MAX_ENTRY_COUNT = 16_384;

  private record Key(long logId, String groupId) {}

  private sealed interface Outcome {}

  private record Committed(long offset) implements Outcome {}

  private record Refused(long timeNanos) implements Outcome {}

  private final SequencedMap<Key, Outcome> lastOutcomes = new LinkedHashMap<>();

  static Failure createRetryFailure(long offset) {
    return Failure.of(ErrorCode.OVERLOADED, "the commit of offset " + offset + " may have been overtaken; retry it");
  }

  synchronized void recordCommit(long logId, String groupId, long offset) {
    putOutcome(new Key(logId, groupId), new Committed(offset));
  }

  /** Returns whether a reader may replace {@code checkpointOffset} by {@code offset}; if not, records a refusal. */
  synchronized boolean admitCommit(long logId, String groupId, long checkpointOffset, long offset, long nowNanos) {
    return offset >= checkpointOffset
        || new Committed(checkpointOffset).equals(lastOutcomes.get(new Key(logId, groupId)))
        || admitRetry(logId, groupId, nowNanos);
  }

  /** Returns whether a commit at {@code nowNanos} is a retry; if not, records a refusal. */
  synchronized boolean admitRetry(long logId, String groupId, long nowNanos) {
    Key key = new Key(logId, groupId);
    if (lastOutcomes.get(key) instanceof Refused(long timeNanos)) {
      return nowNanos - timeNanos >= MIN_RETRY_DELAY_NANOS;
    }
    putOutcome(key, new Refused(nowNanos));
    return false;
  }

  private void putOutcome(Key key, Outcome outcome) {
    lastOutcomes.putLast(key, outcome);
    if (lastOutcomes.size() > MAX_ENTRY_COUNT) {
      lastOutcomes.pollFirstEntry();
    }
  }
}
