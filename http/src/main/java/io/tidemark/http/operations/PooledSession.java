package io.tidemark.http.operations;

import io.tidemark.api.DuplicateCheck;
import io.tidemark.api.OperationFailure;
import io.tidemark.client.AppendSession;
import io.tidemark.client.NewRecord;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.TidemarkException;
import io.tidemark.http.exchange.Exchange;
import io.tidemark.http.routing.FailureResponses;
import io.tidemark.protocol.ErrorCode;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A session that stays open between requests, because opening and closing one costs two commits. Concurrent requests
 * without a session name share one, and so its batches. Thread-safe.
 */
final class PooledSession {
  private static final Logger LOGGER = LoggerFactory.getLogger(PooledSession.class);
  private static final Set<String> OUTAGE_CODES =
      Set.of(ErrorCode.NO_QUORUM.name(), ErrorCode.UNREACHABLE.name(), ErrorCode.OUTCOME_UNKNOWN.name(),
          ErrorCode.OVERLOADED.name());

  /** {@code sessionName} is empty for the shared anonymous session. */
  record Key(TidemarkClient client, String logName, String sessionName) {}

  private final Key key;
  private final RepeatedRecords duplicates;
  private final Set<AppendSession> failedSessions = ConcurrentHashMap.newKeySet();
  private @Nullable AppendSession session;
  /** The last failure that showed an outage. Requests that waited for it end with it, and do not each wait again. */
  private volatile @Nullable RuntimeException lastOutage;

  PooledSession(Key key, RepeatedRecords duplicates) {
    this.duplicates = duplicates;
    this.key = key;
  }

  /** Returns once every record is answered. */
  AppendAttempt appendRecords(AppendRequest request, Exchange exchange) {
    AppendAttempt attempt = runAttempt(request, exchange);
    return attempt.isRepeatable() ? runAttempt(request, exchange) : attempt;
  }

  /** Closes the session in the background, once its records are answered. */
  synchronized void discardSession() {
    AppendSession discarded = session;
    session = null;
    if (discarded != null) {
      Thread.startVirtualThread(() -> {
        try {
          discarded.close();
        } catch (TidemarkException e) {
          LOGGER.debug("A session of log {} ended with a failure that its request reports", key.logName(), e);
        }
      });
    }
  }

  private AppendAttempt runAttempt(AppendRequest request, Exchange exchange) {
    RuntimeException earlierOutage = lastOutage;
    if (request.firstNumber() == AppendSession.NO_NUMBER) {
      return awaitAttempt(submitRecords(request, exchange, earlierOutage));
    }
    // The next request of a named session needs the last committed number, so it waits for this one.
    synchronized (this) {
      return awaitAttempt(submitRecords(request, exchange, earlierOutage));
    }
  }

  private AppendAttempt awaitAttempt(AppendAttempt attempt) {
    if (!attempt.awaitAnswers() && attempt.getSession().hasEnded()) {
      if (attempt.createFailure() instanceof OperationFailure failure && OUTAGE_CODES.contains(failure.getCode())) {
        lastOutage = failure;
      }
      // No lock is taken, because another request may hold it while it opens a session.
      failedSessions.add(attempt.getSession());
    }
    return attempt;
  }

  private synchronized AppendAttempt submitRecords(AppendRequest request,
      Exchange exchange, @Nullable RuntimeException earlierOutage) {
    List<NewRecord> records = request.records();
    long firstNumber = request.firstNumber();
    RuntimeException outage = lastOutage;
    if (outage != null && !outage.equals(earlierOutage)) {
      throw new OperationFailure(
          (FailureResponses.convertException(outage).getCode().equals(ErrorCode.OVERLOADED.name())
              ? ErrorCode.OVERLOADED : ErrorCode.NO_QUORUM).name(),
          "no record was stored, because the request waited for one that failed: " + outage.getMessage());
    }
    if (session != null && failedSessions.remove(session)) {
      discardSession();
    }
    failedSessions.removeIf(failed -> !failed.equals(session));
    // Only the log can say that a record is a duplicate: it may have been deleted and created again since.
    // Likewise for a gap, which a request to another node may have filled.
    if (session != null && !records.isEmpty() && request.findOversizedRecord(session.getMaxRecordBytes()) < 0
        && (request.allowsGaps() || !skipsNumbers(session, firstNumber))
        && (firstNumber == AppendSession.NO_NUMBER || firstNumber > session.getLastNumber())) {
      return new AppendAttempt(session, true, request);
    }
    discardSession();
    AppendSession opened = openSession();
    session = opened;
    // Submitting such a record would fail the session, and with it the requests that share it.
    request.requireRecordSizes(opened.getMaxRecordBytes());
    if (!request.allowsGaps() && !records.isEmpty() && skipsNumbers(opened, firstNumber)) {
      // A request that this one has overtaken could no longer be stored under its numbers.
      throw new OperationFailure("NUMBER_GAP",
          "first_number=" + firstNumber + " is above " + (opened.getLastNumber() + 1)
              + ", the next number of session '" + key.sessionName() + "', so no record was stored; send the earlier "
              + "numbers first, or add allow_gaps if they do not exist");
    }
    if (request.condition().isPresent() && firstNumber != AppendSession.NO_NUMBER) {
      DuplicateCheck.requireWholeRepetition(firstNumber, records.size(), opened.getLastNumber());
    }
    duplicates.requireStored(key.logName(), opened,
        records.subList(0, AppendAttempt.countDuplicates(opened, records, firstNumber)), firstNumber, exchange);
    return new AppendAttempt(opened, false, request);
  }

  private AppendSession openSession() {
    try {
      return key.sessionName().isEmpty()
          ? key.client().openSession(key.logName())
          : key.client().openSession(key.logName(), key.sessionName());
    } catch (TidemarkException e) {
      if (OUTAGE_CODES.contains(e.getCode().name())) {
        lastOutage = e;
      }
      throw e;
    }
  }

  private static boolean skipsNumbers(AppendSession target, long firstNumber) {
    return firstNumber - 1 > target.getLastNumber();
  }
}
