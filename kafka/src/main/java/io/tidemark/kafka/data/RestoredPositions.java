package io.tidemark.kafka.data;

import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.KafkaReadSuspension;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * How far one connection has read each log that has a {@link KafkaReadSuspension}. A position above the restored offset
 * is valid only if the connection has reached it from the restored records. Used on the connection's loop.
 */
final class RestoredPositions {
  /** The code of a refusal, which no subscription has otherwise. */
  static final ErrorCode SUSPENDED = ErrorCode.CONDITION_FAILED;

  private record Position(long suspensionId, long nextOffset) {}

  private final Map<Long, Position> positionsByLogId = new HashMap<>();

  /** Returns null if a fetch may start at {@code offset}. */
  @Nullable
  Failure checkOffset(Response.LogLocation log, KafkaReadSuspension suspension, long offset) {
    return offset <= findEndOffset(log.logId(), suspension) ? null
        : Failure.of(SUSPENDED, suspension.formatRefusal(log.name(), offset));
  }

  void recordPosition(long logId, KafkaReadSuspension suspension, long nextOffset) {
    positionsByLogId.put(logId,
        new Position(suspension.id(), Math.max(nextOffset, findEndOffset(logId, suspension))));
  }

  private long findEndOffset(long logId, KafkaReadSuspension suspension) {
    Position position = positionsByLogId.get(logId);
    return position != null && position.suspensionId() == suspension.id() ? position.nextOffset()
        : suspension.restoredEndOffset();
  }
}
