package io.tidemark.faulttests.run;

import io.tidemark.client.AppendCondition;
import io.tidemark.client.AppendException;
import io.tidemark.client.AppendSession;
import io.tidemark.client.LogReader;
import io.tidemark.client.NewRecord;
import io.tidemark.client.PositionToken;
import io.tidemark.client.ReadOptions;
import io.tidemark.faulttests.history.Event;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.model.RecordFilter;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * Reads one key with a filter, and races with others of its kind to append under the condition that it is unchanged.
 */
final class ConditionalProducer implements Worker {
  private static final int ROUND_COUNT = 10;
  /** Workers with a similar position choose the same key. */
  private static final int OFFSETS_PER_KEY = 500;

  @Override
  public void runStep(RecordingClient client, BooleanSupplier isRunning) throws InterruptedException {
    try (AppendSession session = client.client.openSession(client.logName)) {
      for (int round = 0; round < ROUND_COUNT && isRunning.getAsBoolean() && !session.hasEnded(); round++) {
        String key = "refund-" + client.queryOffsets().endOffset() / OFFSETS_PER_KEY;
        long keyOffset = readKey(client, key);
        Thread.sleep(client.random.nextInt(200));
        appendRecords(client, session, key, keyOffset);
      }
    }
  }

  /** Returns the end of the read. */
  private static long readKey(RecordingClient client, String key) {
    long start = client.history.getTimeMicros();
    try (LogReader reader = client.client.openReader(client.logName,
        ReadOptions.fromFloor().filter(RecordFilter.ALL.withKey(encodeText(key))))) {
      long firstOffset = reader.getNextOffset();
      List<Long> digests = new ArrayList<>();
      while (!reader.isAtEnd()) {
        reader.poll(RecordingClient.POLL_TIMEOUT).forEach(record -> digests
            .add(Digests.digestRecord(record.timestampMillis(), record.key(), record.value(), record.headers())));
      }
      client.history.writeEvent(new Event.FilteredRead(client.history.measureSince(start), key, firstOffset,
          reader.getNextOffset(), digests));
      return reader.getNextOffset();
    }
  }

  private static void appendRecords(RecordingClient client, AppendSession session, String key, long keyOffset) {
    // The session continues after a refusal, so each append counts as a session of its own in the history.
    String appendId = client.createId();
    List<NewRecord> records =
        List.of(NewRecord.of(encodeText(key), encodeText(appendId)), NewRecord.of(null, encodeText(appendId)));
    List<Long> digests = records.stream()
        .map(record -> Digests.digestRecord(record.timestampMillis(), record.key(), record.value(), record.headers()))
        .toList();
    long start = client.history.getTimeMicros();
    CompletableFuture<Long> result =
        session.appendAll(records, AppendCondition.ifKeyUnchangedSince(keyOffset).withPositionToken(PositionToken.ANY));
    Optional<ErrorCode> code = result
        .handle((_, error) -> Optional.ofNullable(error).map(cause -> ((AppendException) cause).getCode())).join();
    Event.Interval time = client.history.measureSince(start);
    Event.Outcome outcome =
        code.map(found -> found == ErrorCode.OUTCOME_UNKNOWN ? Event.Outcome.UNKNOWN : Event.Outcome.REFUSED)
            .orElse(Event.Outcome.ACKNOWLEDGED);
    for (int index = 0; index < digests.size(); index++) {
      client.history.writeEvent(new Event.Append(time, appendId, index, -1, digests.get(index), outcome,
          code.isEmpty() ? result.join() + index : -1));
    }
    client.history.writeEvent(new Event.ConditionalAppend(time, key, keyOffset, digests,
        code.equals(Optional.of(ErrorCode.CONDITION_FAILED))));
  }

  private static byte[] encodeText(String text) {
    return text.getBytes(StandardCharsets.UTF_8);
  }
}
