package io.tidemark.faulttests.run;

import io.tidemark.client.ConsumerRegistration;
import io.tidemark.client.LogRecord;
import io.tidemark.faulttests.history.Event;
import io.tidemark.faulttests.kafka.ClientProcess;
import io.tidemark.faulttests.kafka.Kcat;
import io.tidemark.faulttests.kafka.RecordLines;
import io.tidemark.faulttests.kafka.StockClient;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Records one Kafka consumer. Each assignment is a new instance, whose first record shows the checkpoint that it was
 * given. The group is registered, so any error is a defect. kcat reads without a group, and may fall below the floor.
 */
final class KafkaConsumerWorker implements Worker {
  private static final long COMMIT_INTERVAL_MICROS = 200_000;

  /** Null stands for kcat. */
  private final @Nullable StockClient stock;
  private final String bootstrap;
  private final String rack;
  private boolean isRegistered;
  private long epoch;
  private long assignedMicros;
  private @Nullable String readerId;
  private long nextOffset;
  private long attemptedOffset;
  /** Commits never go back. A failed one is repeated, since a full log gets no newer record until then. */
  private long minCommitOffset = 1;
  /** When the last commit was requested; -1 once it is answered. */
  private long commitMicros = -1;
  private long nextCommitMicros;

  KafkaConsumerWorker(@Nullable StockClient stock, String bootstrap, String rack) {
    this.stock = stock;
    this.bootstrap = bootstrap;
    this.rack = rack;
  }

  @Override
  public void runStep(RecordingClient client, BooleanSupplier isRunning) throws InterruptedException {
    try (ClientProcess consumer = startConsumer(client)) {
      while (isRunning.getAsBoolean()) {
        String line = Objects.requireNonNullElse(consumer.pollLine(RecordingClient.POLL_TIMEOUT), "");
        if (line.equals(ClientProcess.END)) {
          if (stock != null) {
            client.history.writeEvent(new Event.Defect(client.history.measureInstant(), "exit of " + consumer));
          }
          break;
        }
        handleLine(client, line);
        if (stock != null && commitMicros < 0 && readerId != null && nextOffset >= minCommitOffset
            && client.history.getTimeMicros() > nextCommitMicros) {
          commitMicros = client.history.getTimeMicros();
          attemptedOffset = nextOffset;
          consumer.sendLine(Long.toString(attemptedOffset));
        }
      }
    }
    if (commitMicros >= 0) {
      recordCommit(client, Event.Outcome.UNKNOWN);
    }
  }

  private ClientProcess startConsumer(RecordingClient client) {
    if (stock == null) {
      long startOffset = client.queryOffsets().endOffset();
      openReader(client, startOffset);
      return Kcat.startReader(bootstrap, client.logName, startOffset, "-X", "client.rack=" + rack);
    }
    if (!isRegistered) {
      client.registerConsumer(ConsumerRegistration.fromFloor(client.name));
      isRegistered = true;
    }
    return stock.startConsumer(bootstrap, client.logName, client.name,
        stock == StockClient.KAFKAJS ? "rackId=\"" + rack + "\"" : "client.rack=" + rack);
  }

  private void handleLine(RecordingClient client, String line) {
    switch (line.split(" ", 2)[0]) {
      case "assigned" -> {
        epoch++;
        assignedMicros = client.history.getTimeMicros();
        readerId = null;
      }
      case "record" -> recordRead(client, RecordLines.parseRecord(line));
      case "committed" -> recordCommit(client, Event.Outcome.ACKNOWLEDGED);
      case "uncommitted" -> recordCommit(client, Event.Outcome.UNKNOWN);
      default -> {
        // The client's own log.
      }
    }
  }

  private void recordRead(RecordingClient client, LogRecord record) {
    if (readerId == null) {
      client.history.writeEvent(
          new Event.ConsumerOpen(client.history.measureSince(assignedMicros), client.name, epoch, record.offset()));
      openReader(client, record.offset());
    }
    nextOffset = record.offset() + 1;
    client.history.writeEvent(new Event.Read(client.history.measureInstant(), readerId, record.offset(),
        new long[]{Digests.digestRecord(record.timestampMillis(), record.key(), record.value(), record.headers())}));
  }

  private void openReader(RecordingClient client, long startOffset) {
    readerId = client.createId();
    client.history.writeEvent(
        new Event.ReaderOpen(client.history.measureInstant(), readerId, 0, true, startOffset, startOffset, 0));
  }

  private void recordCommit(RecordingClient client, Event.Outcome outcome) {
    client.history.writeEvent(
        new Event.Checkpoint(client.history.measureSince(commitMicros), client.name, epoch, attemptedOffset, outcome));
    minCommitOffset = outcome == Event.Outcome.ACKNOWLEDGED ? attemptedOffset + 1 : attemptedOffset;
    commitMicros = -1;
    nextCommitMicros = client.history.getTimeMicros() + COMMIT_INTERVAL_MICROS;
  }
}
