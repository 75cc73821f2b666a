package io.tidemark.http.operations;

import io.netty.handler.codec.http.HttpResponseStatus;
import io.tidemark.api.OperationFailure;
import io.tidemark.api.RecordJson;
import io.tidemark.client.AppendCondition;
import io.tidemark.client.AppendException;
import io.tidemark.client.AppendSession;
import io.tidemark.client.NewRecord;
import io.tidemark.http.exchange.HttpFailure;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.Partitions;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.IntStream;
import tools.jackson.core.JsonGenerator;

/** The records of one request in one session, and what became of each. */
final class AppendAttempt {
  /** The failures of a pooled session that say nothing about a new one. */
  private static final Set<ErrorCode> STALE_SESSION_CODES = Set.of(ErrorCode.SESSION_EXPIRED, ErrorCode.SESSION_FENCED,
      ErrorCode.UNKNOWN_LOG, ErrorCode.RECORD_TOO_LARGE, ErrorCode.DISK_FULL, ErrorCode.CLOSED);

  private final AppendSession session;
  private final boolean reused;
  private final long firstNumber;
  private final boolean isAtomic;
  private final int duplicateCount;
  private final List<CompletableFuture<Long>> offsets = new ArrayList<>();

  /**
   * Submits the records that the session has not stored.
   *
   * @param reused whether an earlier request opened the session
   */
  AppendAttempt(AppendSession session, boolean reused, AppendRequest request) {
    this.session = session;
    this.reused = reused;
    firstNumber = request.firstNumber();
    isAtomic = request.condition().isPresent();
    List<NewRecord> records = request.records();
    duplicateCount = countDuplicates(session, records, firstNumber);
    if (isAtomic && duplicateCount < records.size()) {
      AppendCondition condition = request.condition().orElseThrow();
      CompletableFuture<Long> firstOffset =
          isNumbered() ? session.appendAll(firstNumber, records, condition) : session.appendAll(records, condition);
      IntStream.range(0, records.size()).forEach(index -> offsets.add(firstOffset.thenApply(offset -> offset + index)));
      return;
    }
    for (int index = duplicateCount; index < records.size(); index++) {
      NewRecord record = records.get(index);
      offsets.add(isNumbered() ? session.append(firstNumber + index, record) : session.append(record));
    }
  }

  /** Returns how many of the first records have numbers that the session has passed. */
  static int countDuplicates(AppendSession session, List<NewRecord> records, long firstNumber) {
    return firstNumber == AppendSession.NO_NUMBER || firstNumber > session.getLastNumber()
        ? 0
        : (int) Math.min(session.getLastNumber() - firstNumber, records.size() - 1) + 1;
  }

  AppendSession getSession() {
    return session;
  }

  /** Waits for every record, and returns whether all are stored. */
  boolean awaitAnswers() {
    return countStored() == offsets.size();
  }

  /** Returns whether nothing was stored, for a reason that a new session may not have. */
  boolean isRepeatable() {
    return reused && !offsets.isEmpty() && countStored() == 0
        && offsets.getFirst().exceptionNow() instanceof AppendException failure
        && STALE_SESSION_CODES.contains(failure.getCode());
  }

  /**
   * Returns whether the first failed record may have been stored by another attempt of this request, which has fenced
   * the session. A reused session learns of that only from a leader. The refusal of a condition does not end the
   * session: it was committed, so the session was not fenced.
   */
  private boolean mayBeStoredElsewhere(int storedCount, AppendException failure) {
    return isNumbered()
        && (failure.getCode() == ErrorCode.SESSION_FENCED || reused && storedCount == 0 && session.hasEnded());
  }

  /** Writes the result of a successful attempt. */
  void writeResult(JsonGenerator generator, String logName) {
    generator.writeStartObject().writeStringProperty("log", logName);
    if (isNumbered()) {
      generator.writeName("last_number");
      long lastNumber = offsets.isEmpty() ? session.getLastNumber() : firstNumber + duplicateCount + offsets.size() - 1;
      if (lastNumber == AppendSession.NO_NUMBER) {
        generator.writeNull();
      } else {
        generator.writeNumber(lastNumber);
      }
    }
    generator.writeArrayPropertyStart("records");
    for (int index = 0; index < duplicateCount + offsets.size(); index++) {
      RecordJson.writeAcknowledgement(generator, Partitions.findIndex(logName),
          index < duplicateCount ? null : offsets.get(index - duplicateCount).join(),
          isNumbered() ? firstNumber + index : null);
    }
    generator.writeEndArray().writeEndObject();
  }

  /** Describes the first record that failed. Those before it are stored. */
  RuntimeException createFailure() {
    int storedCount = countStored();
    Throwable cause = offsets.get(storedCount).exceptionNow();
    if (!(cause instanceof AppendException failure)) {
      return new CompletionException(cause);
    }
    if (mayBeStoredElsewhere(storedCount, failure) && failure.isDefinitelyAbsent()) {
      return OperationFailure.fromFailedLine(new AppendException(ErrorCode.OUTCOME_UNKNOWN,
          "another request may have stored the record; in this one, " + failure.getMessage()),
          duplicateCount + storedCount + 1L);
    }
    if (isAtomic) {
      return OperationFailure.fromFailedAppend(failure);
    }
    return selectStatus(OperationFailure.fromFailedLine(failure, duplicateCount + storedCount + 1L), storedCount);
  }

  /** Returns the response to a request whose first {@code storedCount} records are stored. */
  static RuntimeException selectStatus(OperationFailure lineFailure, int storedCount) {
    // Status 413 promises that nothing was stored. The limit was lowered after the session was opened.
    return lineFailure.getCode().equals(ErrorCode.RECORD_TOO_LARGE.name()) && storedCount > 0
        ? new HttpFailure(HttpResponseStatus.CONFLICT, lineFailure)
        : lineFailure;
  }

  private boolean isNumbered() {
    return firstNumber != AppendSession.NO_NUMBER;
  }

  /** A session stores a prefix of its records, so success of the last one is success of all. */
  private int countStored() {
    if (offsets.isEmpty() || isStored(offsets.getLast())) {
      return offsets.size();
    }
    return (int) offsets.stream().takeWhile(AppendAttempt::isStored).count();
  }

  private static boolean isStored(CompletableFuture<Long> offset) {
    return offset.handle((_, error) -> error == null).join();
  }
}
