package io.tidemark.core.retention;

import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.model.KafkaReadSuspension;
import java.util.Optional;

/**
 * The last restore that no operator has confirmed. The metadata log keeps it for good, and nodes suspend the restored
 * rights once for each id. In another log it is the suspension of Kafka reads of format 4, which this release does not
 * enforce: a stored {@code ResumeKafkaReads} ends it with a decision, and the raise to format 5 with a lost range.
 */
record RestoreMark(KafkaReadSuspension suspension) {
  /** Returns the state after a restore. An earlier one that was not resumed keeps its lower offset. */
  static RestoreMark addRestore(Optional<RestoreMark> earlier, long restoredEndOffset, long id) {
    return new RestoreMark(new KafkaReadSuspension(
        Math.min(restoredEndOffset, earlier.map(found -> found.suspension.restoredEndOffset()).orElse(Long.MAX_VALUE)),
        id));
  }

  void requireId(long suspensionId, String logName) {
    if (suspension.id() != suspensionId) {
      throw new RefusedException(ErrorCode.CONDITION_FAILED, "log '" + logName + "' has suspension " + suspension.id()
          + ", not " + suspensionId + ": it was restored again; stop its Kafka readers, and resume it again");
    }
  }
}
