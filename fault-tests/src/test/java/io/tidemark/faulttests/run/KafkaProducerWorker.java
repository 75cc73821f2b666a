package io.tidemark.faulttests.run;

import io.tidemark.client.NewRecord;
import io.tidemark.faulttests.history.Event;
import io.tidemark.faulttests.kafka.ClientProcess;
import io.tidemark.faulttests.kafka.Kcat;
import io.tidemark.faulttests.kafka.RecordLines;
import io.tidemark.faulttests.kafka.StockClient;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Records the appends of one Kafka producer per step. A record that is not acknowledged has an unknown outcome. */
final class KafkaProducerWorker implements Worker {
  private static final long RECORD_INTERVAL_MICROS = 20_000;
  private static final long DRAIN_MICROS = 20_000_000;
  /** What the Python driver prints if librdkafka infers a delivery from the success of a later batch. */
  private static final String NO_OFFSET = "None";

  private record Submitted(long startMicros, long digest) {}

  /** Null stands for kcat. */
  private final @Nullable StockClient stock;
  private final String bootstrap;
  private final Set<Long> digestsWithoutOffset;

  /** Adds the records that are acknowledged without an offset to the thread-safe {@code digestsWithoutOffset}. */
  KafkaProducerWorker(@Nullable StockClient stock, String bootstrap, Set<Long> digestsWithoutOffset) {
    this.digestsWithoutOffset = digestsWithoutOffset;
    this.stock = stock;
    this.bootstrap = bootstrap;
  }

  @Override
  public void runStep(RecordingClient client, BooleanSupplier isRunning) throws InterruptedException {
    String session = client.createId();
    Map<Long, Submitted> unanswered = new TreeMap<>();
    long sequence = 0;
    long nextRecordMicros = client.history.getTimeMicros();
    long deadlineMicros = Long.MAX_VALUE;
    try (ClientProcess producer = stock == null
        ? Kcat.startProducer(bootstrap, client.logName, "-E", "-H", Digests.UNTIMED_HEADER + "=true")
        : stock.startProducer(bootstrap, client.logName)) {
      for (String line = ""; !ClientProcess.END.equals(line) && client.history.getTimeMicros() < deadlineMicros;) {
        if (deadlineMicros == Long.MAX_VALUE && !isRunning.getAsBoolean()) {
          producer.closeInput();
          deadlineMicros = client.history.getTimeMicros() + DRAIN_MICROS;
        } else if (deadlineMicros == Long.MAX_VALUE && client.history.getTimeMicros() >= nextRecordMicros) {
          nextRecordMicros += RECORD_INTERVAL_MICROS;
          unanswered.put(sequence, submitRecord(client, producer, session + "/" + sequence));
          sequence++;
        }
        line = producer.pollLine(Duration.ofMillis(5));
        if (line != null && line.startsWith("acknowledged ")) {
          String[] fields = line.split(" ");
          long index = Long.parseLong(fields[1]);
          Submitted submitted = unanswered.remove(index);
          long offset = fields[2].equals(NO_OFFSET) ? -1 : Long.parseLong(fields[2]);
          if (offset < 0) {
            digestsWithoutOffset.add(submitted.digest());
          }
          recordAppend(client, session, index, submitted, offset);
        } else if (line != null && line.startsWith("error ")) {
          client.history.writeEvent(new Event.Failure(client.history.measureInstant(), client.name, "KAFKA", line));
        }
      }
    }
    unanswered.forEach((index, submitted) -> recordAppend(client, session, index, submitted, -1));
  }

  private Submitted submitRecord(RecordingClient client, ClientProcess producer, String identity) {
    long startMicros = client.history.getTimeMicros();
    String text = identity + " " + "x".repeat(client.random.nextInt(500));
    byte[] value = text.getBytes(StandardCharsets.UTF_8);
    NewRecord record = NewRecord.of(null, value);
    if (stock == null) {
      record = record.withHeader(Digests.UNTIMED_HEADER, "true".getBytes(StandardCharsets.UTF_8));
    }
    producer.sendLine(stock == null ? text : RecordLines.formatRecord(record));
    return new Submitted(startMicros, Digests.digestRecord(record.timestampMillis(), null, value, record.headers()));
  }

  private static void recordAppend(RecordingClient client, String session, long sequence, Submitted submitted,
      long offset) {
    client.history.writeEvent(new Event.Append(client.history.measureSince(submitted.startMicros()), session, sequence,
        -1, submitted.digest(), offset < 0 ? Event.Outcome.UNKNOWN : Event.Outcome.ACKNOWLEDGED, offset));
  }
}
