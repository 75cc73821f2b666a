package io.tidemark.bench.retention;

import io.tidemark.client.AppendSession;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.TidemarkException;
import io.tidemark.protocol.ErrorCode;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicLong;

/** Appends at a fixed rate, and reopens its session after each refusal. Each value begins with its own offset. */
final class DayProducer {
  /** With its framing, a record takes about 1,000 bytes of the log. */
  private static final int VALUE_BYTES = 985;
  private static final long BATCH_INTERVAL_MILLIS = 10;
  private static final long REOPEN_DELAY_MILLIS = 100;

  private final TidemarkClient client;
  private final String logName;
  private final double recordsPerSecond;
  private final AtomicLong refusalCount = new AtomicLong();
  private volatile String lastRefusal = "";
  private volatile boolean stopped;

  DayProducer(TidemarkClient client, String logName, double recordsPerSecond) {
    this.client = client;
    this.logName = logName;
    this.recordsPerSecond = recordsPerSecond;
  }

  long getRefusalCount() {
    return refusalCount.get();
  }

  String getLastRefusal() {
    return lastRefusal;
  }

  void stop() {
    stopped = true;
  }

  /** Returns after {@link #stop}. Any failure other than a refusal for space is thrown. */
  void appendUntilStopped() throws InterruptedException {
    while (!stopped) {
      try (AppendSession session = client.openSession(logName, "day")) {
        appendRecords(session, client.getAdmin().getOffsets(logName).endOffset());
      } catch (CompletionException e) {
        if (!(e.getCause() instanceof TidemarkException failure) || failure.getCode() != ErrorCode.DISK_FULL) {
          throw e;
        }
        lastRefusal = failure.getFailure().message();
        refusalCount.incrementAndGet();
        Thread.sleep(REOPEN_DELAY_MILLIS);
      }
    }
  }

  private void appendRecords(AppendSession session, long firstOffset) throws InterruptedException {
    Deque<CompletableFuture<Long>> acknowledgements = new ArrayDeque<>();
    long startNanos = System.nanoTime();
    for (long count = 0; !stopped; Thread.sleep(BATCH_INTERVAL_MILLIS)) {
      for (long dueCount = (long) ((System.nanoTime() - startNanos) / 1e9 * recordsPerSecond); count < dueCount;) {
        byte[] value = ByteBuffer.allocate(VALUE_BYTES).putLong(firstOffset + count++).array();
        acknowledgements.add(session.append(null, value));
      }
      while (!acknowledgements.isEmpty() && acknowledgements.getFirst().isDone()) {
        acknowledgements.removeFirst().join();
      }
    }
    acknowledgements.forEach(CompletableFuture::join);
  }
}
