package io.tidemark.bench.load;

import io.tidemark.bench.verify.FilterVerifier;
import io.tidemark.bench.verify.LogVerifier;
import io.tidemark.bench.verify.RecordLayout;
import io.tidemark.client.AppendCondition;
import io.tidemark.client.AppendSession;
import io.tidemark.client.NewRecord;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.TidemarkException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/** One service: a client with a session for each log. One thread appends. */
final class Producer {
  private static final Duration REOPEN_DELAY = Duration.ofMillis(100);

  private final RunContext context;
  private final int producerIndex;
  private final TidemarkClient client;
  private final boolean notesKeys;
  private final int[] nextSequences;
  /** Null while the session is being reopened after a failure. */
  private final AtomicReferenceArray<@Nullable AppendSession> sessions;

  Producer(RunContext context, int producerIndex) {
    this.context = context;
    this.producerIndex = producerIndex;
    client = context.createClient("");
    notesKeys = context.workload.hasFilters();
    nextSequences = new int[context.logs.size()];
    sessions = new AtomicReferenceArray<>(context.logs.size());
  }

  void openSessions() {
    for (int logIndex = 0; logIndex < sessions.length(); logIndex++) {
      openSession(logIndex);
    }
  }

  /** Completes the record's header and submits it. An interrupted thread only counts the record as failed. */
  void appendRecord(int logIndex, byte[] key, byte[] value, long intendedNanos) {
    context.appends.recordSend(intendedNanos, context.clock.getNanos());
    AppendSession session = sessions.get(logIndex);
    if (session == null || Thread.currentThread().isInterrupted()) {
      context.appends.recordFailure();
      return;
    }
    BenchLog log = context.logs.get(logIndex);
    LogVerifier history = log.history();
    long recordId = RecordLayout.createRecordId(producerIndex, nextSequences[logIndex]++);
    if (context.workload.keyConditions()) {
      ByteBuffer.wrap(key).putLong(recordId);
    }
    RecordLayout.writeHeader(key, value, history.getLogTag(), recordId, intendedNanos);
    long keyHash = notesKeys ? FilterVerifier.hashKey(key, key.length) : 0;
    try {
      submitRecord(session, key, value, history).whenComplete((offset, error) -> {
        if (error == null) {
          long nowNanos = context.clock.getNanos();
          history.checkAcknowledgement(offset, recordId);
          if (notesKeys) {
            log.filters().noteAcknowledgement(offset, keyHash);
          }
          context.appends.recordAcknowledgement(logIndex, intendedNanos, nowNanos);
        } else {
          handleFailure(logIndex, session, error);
        }
      });
    } catch (CancellationException _) {
      context.appends.recordFailure();
    }
  }

  private CompletableFuture<Long> submitRecord(AppendSession session, byte[] key, byte[] value, LogVerifier history) {
    return context.workload.keyConditions()
        ? session.appendAll(List.of(NewRecord.of(key, value)),
            AppendCondition.ifKeyUnchangedSince(history.getAcknowledgedEndOffset()))
        : session.append(key, value);
  }

  /** The name fences the failed session, so none of its records can follow a record of the new one. */
  private void openSession(int logIndex) {
    sessions.set(logIndex, client.openSession(context.logs.get(logIndex).name(), "producer-" + producerIndex));
  }

  private void handleFailure(int logIndex, AppendSession session, Throwable error) {
    context.recordClientError(error);
    context.appends.recordFailure();
    if (sessions.compareAndSet(logIndex, session, null)) {
      TaskGroup.ofVirtualThreads("reopen", context::recordFailure).start(() -> reopenSession(logIndex));
    }
  }

  private void reopenSession(int logIndex) throws InterruptedException {
    while (context.clock.waitUntil(context.clock.getNanos() + REOPEN_DELAY.toNanos())) {
      try {
        openSession(logIndex);
        return;
      } catch (TidemarkException e) {
        context.recordClientError(e);
      }
    }
  }
}
