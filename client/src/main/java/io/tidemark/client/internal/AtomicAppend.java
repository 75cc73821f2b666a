package io.tidemark.client.internal;

import io.tidemark.protocol.Limits;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.model.BatchCondition;
import io.tidemark.protocol.record.Header;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Records that are stored at consecutive offsets, or not at all.
 *
 * @param firstNumber the first of the records' consecutive numbers, or {@link LogRequest#NO_NUMBER}
 */
public record AtomicAppend(long firstNumber, List<? extends RecordContent> records,
    Optional<BatchCondition> condition) {
  /** The fields of a record to append. */
  public interface RecordContent {
    byte @Nullable [] key();

    byte @Nullable [] value();

    List<Header> headers();

    long timestampMillis();
  }

  /** Checks the number of records. */
  public AtomicAppend {
    if (records.isEmpty() || records.size() > Limits.MAX_ATOMIC_RECORDS) {
      throw new IllegalArgumentException(
          "an atomic append takes 1 to " + Limits.MAX_ATOMIC_RECORDS + " records, not " + records.size());
    }
    if (firstNumber > Long.MAX_VALUE - (records.size() - 1)) {
      throw new IllegalArgumentException(
          "firstNumber=" + firstNumber + " overflows with " + records.size() + " records");
    }
  }

  boolean hasNumbers() {
    return firstNumber != LogRequest.NO_NUMBER;
  }

  long getNumber(int recordIndex) {
    return hasNumbers() ? firstNumber + recordIndex : LogRequest.NO_NUMBER;
  }
}
