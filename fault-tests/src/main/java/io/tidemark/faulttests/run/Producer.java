package io.tidemark.faulttests.run;

import io.tidemark.client.AppendException;
import io.tidemark.client.AppendSession;
import io.tidemark.client.NewRecord;
import io.tidemark.client.TidemarkException;
import io.tidemark.faulttests.history.Event;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Appends at a fixed rate through one session per step. A named producer continues after the number that reopening
 * returns, like a service that replays its outbox, and leaves its previous session open to test the fence.
 */
final class Producer implements Worker {
  private static final int MAX_SESSION_MILLIS = 6_000;
  private static final int TICK_MILLIS = 5;
  private static final int MAX_SMALL_VALUE_BYTES = 1_000;
  private static final int MAX_LARGE_VALUE_BYTES = 100_000;

  private final String sessionName;
  private final double recordsPerSecond;
  private @Nullable Holder previousHolder;

  /** {@code sessionName} is empty for anonymous sessions. */
  Producer(String sessionName, double recordsPerSecond) {
    this.sessionName = sessionName;
    this.recordsPerSecond = recordsPerSecond;
  }

  @Override
  public void runStep(RecordingClient client, BooleanSupplier isRunning) throws InterruptedException {
    // Opening a session needs a majority, so during an outage only the previous session can submit an append.
    if (previousHolder != null && !previousHolder.hasFailed) {
      previousHolder.appendRecord();
    }
    Holder holder = new Holder(client);
    Holder replacedHolder = previousHolder;
    previousHolder = holder;
    if (replacedHolder != null) {
      replacedHolder.appendRecord();
      // Closing waits for the session's records, which must not delay the new session.
      Thread.startVirtualThread(replacedHolder::closeSession);
    }
    long startNanos = System.nanoTime();
    long durationNanos = TimeUnit.MILLISECONDS.toNanos(client.random.nextInt(MAX_SESSION_MILLIS));
    while (isRunning.getAsBoolean() && !holder.hasFailed && System.nanoTime() - startNanos < durationNanos) {
      double dueCount = (System.nanoTime() - startNanos) / 1e9 * recordsPerSecond;
      while (holder.nextSequence < dueCount && !holder.hasFailed) {
        holder.appendRecord();
      }
      Thread.sleep(TICK_MILLIS);
    }
    if (holder.hasFailed) {
      Thread.sleep(RecordingClient.POLL_TIMEOUT);
    }
  }

  /** Appends one record in a new session, and throws unless it is acknowledged. */
  void appendOnce(RecordingClient client) {
    Holder holder = new Holder(client);
    holder.appendRecord();
    holder.session.flush();
  }

  /**
   * Opens a session, and appends one record to it once the majority is down. The other producers of a quiet log may
   * then be pausing, or waiting for a new session.
   */
  void appendInNextOutage(RecordingClient client, BooleanSupplier isRunning, BooleanSupplier isMajorityDown)
      throws InterruptedException {
    Holder holder = new Holder(client);
    while (isRunning.getAsBoolean() && !isMajorityDown.getAsBoolean()) {
      Thread.sleep(TICK_MILLIS);
    }
    holder.appendRecord();
    holder.closeSession();
  }

  private final class Holder {
    private final RecordingClient client;
    private final String sessionId;
    private final AppendSession session;
    private long nextSequence;
    private long number;
    private volatile boolean hasFailed;

    Holder(RecordingClient client) {
      this.client = client;
      String id = client.createId();
      sessionId = id;
      session = client.recordResult(
          () -> sessionName.isEmpty()
              ? client.client.openSession(client.logName)
              : client.client.openSession(client.logName, sessionName),
          (time, opened) -> new Event.SessionOpen(time, id, sessionName, opened.getLastNumber()));
      number = session.getLastNumber();
    }

    void appendRecord() {
      long sequence = nextSequence++;
      // The gaps depend on the number alone, so a replay submits the same numbers again.
      number = sessionName.isEmpty() ? -1 : number + (number % 7 == 0 ? 3 : 1);
      long recordNumber = number;
      NewRecord record = createRecord(sequence);
      long digest = Digests.digestRecord(record.timestampMillis(), record.key(), record.value(), record.headers());
      long start = client.history.getTimeMicros();
      (recordNumber < 0 ? session.append(record) : session.append(recordNumber, record))
          .whenComplete(
              (offset, error) -> client.history.writeEvent(new Event.Append(client.history.measureSince(start),
                  sessionId, sequence, recordNumber, digest, classifyOutcome(error), error == null ? offset : -1)));
    }

    void closeSession() {
      try {
        session.close();
      } catch (TidemarkException e) {
        client.recordFailure(e);
      }
    }

    private Event.Outcome classifyOutcome(@Nullable Throwable error) {
      if (error == null) {
        return Event.Outcome.ACKNOWLEDGED;
      }
      Throwable cause = error instanceof CompletionException ? error.getCause() : error;
      if (!(cause instanceof AppendException failure)) {
        client.history.writeEvent(new Event.Defect(client.history.measureInstant(), "an append failed with " + cause));
        return Event.Outcome.UNKNOWN;
      }
      if (!hasFailed) {
        hasFailed = true;
        client.recordFailure(failure);
      }
      return failure.isDefinitelyAbsent() ? Event.Outcome.REFUSED : Event.Outcome.UNKNOWN;
    }

    private NewRecord createRecord(long sequence) {
      byte[] identity = (sessionId + "/" + sequence).getBytes(StandardCharsets.UTF_8);
      int variant = client.random.nextInt(500);
      byte[] value = new byte[client.random.nextInt(variant == 0 ? MAX_LARGE_VALUE_BYTES : MAX_SMALL_VALUE_BYTES)];
      client.random.nextBytes(value);
      return switch (variant % 10) {
        case 1 -> NewRecord.of(identity, null);
        case 2 -> NewRecord.of(null, value).withHeader("identity", identity).withHeader("empty", null);
        default -> NewRecord.of(identity, value);
      };
    }
  }
}
