package io.tidemark.server.runtime;

import io.tidemark.transport.EventLoop;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;

/**
 * Gives replication priority over readers on a node's network. It feeds a {@link ReaderRateController}, and while that
 * sets a limit, divides that rate among the readers' hosts by start-time fair queueing. A host that needs little, such
 * as a proxy that is current, is then not delayed by those that are behind. Thread-safe.
 */
public final class ReaderEgress {
  private static final long SAMPLE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  /** Outlasts an election, after which the appends need the network most. */
  private static final long IDLE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);
  /** Unused rate accumulates for this long, which makes up for late timers. */
  private static final long BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
  private static final int MIN_BACKLOG_BYTES = 256 << 10;
  /** A round trip includes a queue if it exceeds twice the lowest one by this much. */
  private static final long MIN_QUEUE_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
  /** A smaller part of the readers' bytes may meet a queue on the readers' own links. */
  private static final double MIN_QUEUED_FRACTION = 0.25;

  /** Turns are granted in the order of {@code startBytes}, which is a position in the bytes sent to one host. */
  private record Turn(long startBytes, long sizeBytes, BooleanSupplier send) {}

  private final EventLoop timerLoop;
  private final LongAdder sentBytes = new LongAdder();
  private final LongAdder queuedSentBytes = new LongAdder();
  private final LongAccumulator minRoundTripNanos = new LongAccumulator(Math::min, Long.MAX_VALUE);
  private final Queue<Turn> turns = new PriorityQueue<>(Comparator.comparingLong(Turn::startBytes));
  /** Where the last turn of each host ends, while any turn waits. */
  private final Map<String, Long> endBytesByHost = new HashMap<>();
  private final ReaderRateController controller = new ReaderRateController();
  private final StandingDelay delay = new StandingDelay();
  private volatile double limit = ReaderRateController.UNLIMITED;
  /** When the turns granted so far will have been paid for. */
  private long paidNanos;
  /** The start of the latest granted turn. */
  private long grantedStartBytes;
  private volatile boolean hasBacklog;
  private boolean sampling;
  private long sampleStartNanos;
  private long entryBytes;

  public ReaderEgress(EventLoop timerLoop) {
    this.timerLoop = timerLoop;
    paidNanos = timerLoop.getNanoTime();
  }

  /** Returns the limit in bytes per second, if there is one. */
  public OptionalDouble findLimit() {
    double current = limit;
    return current == ReaderRateController.UNLIMITED ? OptionalDouble.empty() : OptionalDouble.of(current);
  }

  /** Notes that a replica has applied an entry {@code ageMillis} after the time that its leader gave it. */
  public synchronized void recordAppliedEntry(long sizeBytes, long ageMillis) {
    if (!sampling) {
      sampling = true;
      sampleStartNanos = timerLoop.getNanoTime();
      sentBytes.reset();
      queuedSentBytes.reset();
      timerLoop.schedule(SAMPLE_INTERVAL_NANOS, this::takeSample);
    }
    entryBytes += sizeBytes;
    delay.addEntry(sizeBytes, ageMillis, timerLoop.getNanoTime());
  }

  /** Counts bytes that were passed to a reader's connection, on which {@code queuedBytes} were still waiting. */
  public void recordSentBytes(long sizeBytes, long queuedBytes, long roundTripNanos) {
    minRoundTripNanos.accumulate(roundTripNanos);
    if (roundTripNanos == Long.MAX_VALUE || roundTripNanos > 2 * minRoundTripNanos.get() + MIN_QUEUE_NANOS) {
      queuedSentBytes.add(sizeBytes);
    }
    if (queuedBytes > MIN_BACKLOG_BYTES) {
      hasBacklog = true;
    }
    sentBytes.add(sizeBytes);
  }

  /**
   * Calls {@code send} in a later task, on any thread, once {@code host} may get {@code sizeBytes} more. It returns
   * false if the bytes are no longer needed.
   */
  public void requestTurn(String host, long sizeBytes, BooleanSupplier send) {
    timerLoop.execute(() -> {
      long startBytes = Math.max(grantedStartBytes, endBytesByHost.getOrDefault(host, 0L));
      endBytesByHost.put(host, startBytes + sizeBytes);
      turns.add(new Turn(startBytes, sizeBytes, send));
      if (turns.size() == 1) {
        grantTurns();
      }
    });
  }

  private void grantTurns() {
    long nowNanos = timerLoop.getNanoTime();
    long debtNanos = Math.max(paidNanos - nowNanos, -BURST_NANOS);
    while (!turns.isEmpty() && (debtNanos <= 0 || findLimit().isEmpty())) {
      Turn turn = turns.remove();
      grantedStartBytes = turn.startBytes();
      if (turn.send().getAsBoolean()) {
        debtNanos = Math.min(debtNanos, 0) + Math.round(turn.sizeBytes() * 1e9 / limit);
      }
    }
    paidNanos = nowNanos + debtNanos;
    if (turns.isEmpty()) {
      endBytesByHost.clear();
    } else {
      timerLoop.schedule(Math.min(debtNanos, SAMPLE_INTERVAL_NANOS), this::grantTurns);
    }
  }

  private synchronized void takeSample() {
    long elapsedNanos = timerLoop.getNanoTime() - sampleStartNanos;
    if (entryBytes > 0) {
      long readerBytes = sentBytes.sumThenReset();
      boolean hasNetworkQueue = queuedSentBytes.sumThenReset() >= MIN_QUEUED_FRACTION * readerBytes;
      limit = controller.addSample(delay.takeDelayMillis(), readerBytes * 1e9 / elapsedNanos,
          entryBytes * 1e9 / elapsedNanos, hasBacklog, hasNetworkQueue);
      hasBacklog = false;
      sampleStartNanos += elapsedNanos;
      entryBytes = 0;
    } else if (elapsedNanos > IDLE_TIMEOUT_NANOS) {
      controller.removeLimit();
      limit = ReaderRateController.UNLIMITED;
      sampling = false;
      return;
    }
    timerLoop.schedule(SAMPLE_INTERVAL_NANOS, this::takeSample);
  }
}
