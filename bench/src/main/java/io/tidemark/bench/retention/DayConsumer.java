package io.tidemark.bench.retention;

import io.tidemark.client.ConsumerRegistration;
import io.tidemark.client.LogConsumer;
import io.tidemark.client.LogRecord;
import io.tidemark.client.TidemarkClient;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Objects;

/** A registered consumer that checks every record and commits a checkpoint after each batch, unless it is paused. */
final class DayConsumer {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(50);

  private final TidemarkClient client;
  private final String logName;
  private final String name;
  private volatile long nextOffset;
  private volatile boolean paused;
  private volatile boolean stopped;

  DayConsumer(TidemarkClient client, String logName, ConsumerRegistration registration) {
    this.client = client;
    this.logName = logName;
    name = client.getAdmin().registerConsumer(logName, registration).name();
  }

  long getNextOffset() {
    return nextOffset;
  }

  void setPaused(boolean value) {
    paused = value;
  }

  void stop() {
    stopped = true;
  }

  /** Returns after {@link #stop}; throws if a record is missing or wrong. */
  void consumeUntilStopped() throws InterruptedException {
    for (; !stopped; Thread.sleep(POLL_TIMEOUT)) {
      if (!paused) {
        try (LogConsumer consumer = client.openConsumer(logName, name)) {
          while (!paused && !stopped) {
            consumer.poll(POLL_TIMEOUT).forEach(this::verifyRecord);
            consumer.checkpointAsync(nextOffset);
          }
          consumer.checkpoint(nextOffset);
        }
      }
    }
  }

  private void verifyRecord(LogRecord record) {
    long writtenOffset = ByteBuffer.wrap(Objects.requireNonNull(record.value())).getLong();
    if (record.offset() != nextOffset || writtenOffset != nextOffset) {
      throw new IllegalStateException("consumer " + name + " expected offset " + nextOffset + ", but read offset "
          + record.offset() + " with the value of offset " + writtenOffset);
    }
    nextOffset = record.offset() + 1;
  }
}
