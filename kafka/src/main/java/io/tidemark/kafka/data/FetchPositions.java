package io.tidemark.kafka.data;

import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.Response;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Where one connection reads each topic. A fetch names only a topic and an offset, so this is what shows that the
 * offset is stale: it belongs to a deleted log, or to a restore that looked like a power loss. Used on the connection's
 * loop.
 */
final class FetchPositions {
  /** A stale offset gets empty responses for this long, in which a group's heartbeats make its members start over. */
  static final Duration GRACE_PERIOD = Duration.ofSeconds(15);
  /** Beyond this count, the entry that was recorded longest ago is dropped. */
  private static final int MAX_ENTRY_COUNT = 16_384;

  private sealed interface Position {}

  private record Valid(long logId, long nextOffset) implements Position {}

  private record Stale(long offset, long sinceNanos, Failure failure, boolean hasMoved) implements Position {}

  /** A position inside a lost range. The log refuses it at each fetch, so only the grace period is kept. */
  private record Lost(long sinceNanos) implements Position {}

  private final SequencedMap<String, Position> positions = new LinkedHashMap<>();
  private final LongSupplier nanoClock;

  FetchPositions(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
  }

  /** Returns the failure of a fetch at a stale {@code offset}, or null. {@code resolved} answers the topic's lookup. */
  @Nullable
  Failure checkOffset(String topic, long offset, Response resolved) {
    Position position = positions.get(topic);
    if (resolved instanceof Response.LogLocation location && location.firstOffset() == offset) {
      // A reader at the end of a deleted log misses nothing in the log that continues there.
      positions.remove(topic);
    } else if (position instanceof Stale stale && stale.offset() != offset) {
      positions.remove(topic);
    } else if (position instanceof Valid valid && resolved instanceof Response.LogLocation location
        && location.logId() != valid.logId()) {
      recordDeletion(topic, offset);
    } else if (resolved instanceof Failure failure) {
      recordFailure(topic, offset, failure);
    }
    return positions.get(topic) instanceof Stale stale ? stale.failure() : null;
  }

  /** Records that the offsets below {@code nextOffset} refer to the log with {@code logId}. */
  void recordPosition(String topic, long logId, long nextOffset) {
    putPosition(topic, new Valid(logId, nextOffset));
  }

  /** A subscription passes a read barrier, so no reader of the current history is beyond its end. */
  void recordFailure(String topic, long offset, Failure failure) {
    if (failure.code() == ErrorCode.OFFSET_OUT_OF_RANGE) {
      markStale(topic, offset, false, "was beyond the end of the log, which may have been restored or created again");
    } else if (failure.code() == ErrorCode.UNKNOWN_LOG) {
      recordDeletion(topic, offset);
    } else if (failure.lostPosition().isPresent() && !(positions.get(topic) instanceof Lost)) {
      putPosition(topic, new Lost(nanoClock.getAsLong()));
    }
  }

  /** Returns whether the topic's position is stale, and the client is not to be told yet. */
  boolean isInGracePeriod(String topic) {
    return switch (positions.get(topic)) {
      case Stale stale -> nanoClock.getAsLong() - stale.sinceNanos() < GRACE_PERIOD.toNanos();
      case Lost lost -> nanoClock.getAsLong() - lost.sinceNanos() < GRACE_PERIOD.toNanos();
      case null, default -> false;
    };
  }

  /** Returns whether the stale offset differs from where this connection left the deleted log. */
  boolean hasMoved(String topic) {
    return positions.get(topic) instanceof Stale stale && stale.hasMoved();
  }

  void forgetPosition(String topic) {
    positions.remove(topic);
  }

  /** A client may have discarded fetched records, so any offset up to the last response's end may be its position. */
  private void recordDeletion(String topic, long offset) {
    if (positions.get(topic) instanceof Valid valid) {
      positions.remove(topic);
      if (offset > 0 && offset <= valid.nextOffset()) {
        markStale(topic, offset, offset != valid.nextOffset(), "is a position in a deleted log");
      }
    }
  }

  private void markStale(String topic, long offset, boolean hasMoved, String reason) {
    putPosition(topic, new Stale(offset, nanoClock.getAsLong(), Failure.of(ErrorCode.HISTORY_DIVERGED,
        "offset " + offset + " " + reason + "; seek to another offset, or restart the reader"), hasMoved));
  }

  private void putPosition(String topic, Position position) {
    positions.putLast(topic, position);
    if (positions.size() > MAX_ENTRY_COUNT) {
      positions.pollFirstEntry();
    }
  }
}
