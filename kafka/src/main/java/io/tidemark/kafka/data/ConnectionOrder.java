package io.tidemark.kafka.data;

import io.tidemark.kafka.access.Caller;
import io.tidemark.kafka.access.OpenBatches;
import io.tidemark.protocol.FormatVersion;
import io.tidemark.protocol.message.Response;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Orders one connection's batches with acks=0 for one log behind those of the client's other connections; see
 * {@link OpenBatches}. Used on the connection's loop.
 */
final class ConnectionOrder {
  /** After a longer interval without a batch, the client may have used another connection. */
  private static final long MAX_IDLE_NANOS = Duration.ofSeconds(1).toNanos();
  /** Replaces that interval while nodes may still name different leaders. */
  private static final long MAX_UNSTABLE_IDLE_NANOS = Duration.ofMillis(20).toNanos();
  private static final long UNSTABLE_PERIOD_NANOS = Duration.ofSeconds(10).toNanos();
  /** A waiting batch counts as this much younger, or two that arrive together would wait for each other. */
  private static final long WAITING_OFFSET_NANOS = Duration.ofMillis(50).toNanos();
  /** With this many open batches, the connection may soon leave further ones in its socket. */
  private static final int MIN_BACKLOG_COUNT = 32;
  /** So may a batch that has waited this long for another node, since a request can keep the next from starting. */
  private static final long MIN_BACKLOG_DELAY_NANOS = Duration.ofMillis(200).toNanos();
  /** Within this time the connection reads from its socket again. */
  private static final long BACKLOG_NANOS = Duration.ofMillis(500).toNanos();
  /** A producer that always has many open batches must not delay the other ones for ever. */
  private static final long MAX_BACKLOG_NANOS = Duration.ofSeconds(30).toNanos();

  /**
   * @param receiptNanos the earliest time at which the batch may have reached the socket
   * @param permit completes with whether the batch may be sent
   */
  private record Batch(long arrivalNanos, long receiptNanos, CompletableFuture<Boolean> permit) {}

  private final Caller caller;
  private final OpenBatches.Key key;
  private final long token = ThreadLocalRandom.current().nextLong();
  private final SequencedMap<Long, Batch> batchesByIndex = new LinkedHashMap<>();
  private CompletableFuture<Boolean> permit = CompletableFuture.completedFuture(true);
  private long term = -1;
  private long unstableEndNanos;
  private long lastArrivalNanos;
  /** Until {@link #backlogEndNanos}, a batch may have waited in the socket since this time. */
  private long backlogStartNanos;
  private long backlogEndNanos;
  /** The last batch that has waited for another connection for so long that a backlog may follow it. */
  private long lastDelayedIndex = -1;

  ConnectionOrder(Caller caller, OpenBatches.Key key) {
    this.caller = caller;
    this.key = key;
    unstableEndNanos = getNanoTime();
    backlogEndNanos = unstableEndNanos;
  }

  /** Completes on the loop, in the order of the calls, with whether the batch may be sent. */
  CompletableFuture<Boolean> addBatch(Response.LogLocation location, long batchIndex) {
    long nowNanos = getNanoTime();
    long receiptNanos = hasBacklog() ? backlogStartNanos : nowNanos;
    long currentTerm = caller.getLocalTerm(key.logId());
    if (term >= 0 && currentTerm != term) {
      unstableEndNanos = nowNanos + UNSTABLE_PERIOD_NANOS;
    }
    long maxIdleNanos = nowNanos - unstableEndNanos < 0 ? MAX_UNSTABLE_IDLE_NANOS : MAX_IDLE_NANOS;
    if (caller.getClusterFormat() >= FormatVersion.V4
        && (currentTerm != term || nowNanos - lastArrivalNanos > maxIdleNanos && !hasBacklog())) {
      permit = permit.thenCombineAsync(caller.awaitEarlierBatches(location, key, token, receiptNanos),
          Boolean::logicalAnd, caller.getChannel());
    }
    term = currentTerm;
    lastArrivalNanos = nowNanos;
    var batchPermit = new CompletableFuture<Boolean>();
    batchesByIndex.put(batchIndex, new Batch(nowNanos, receiptNanos, batchPermit));
    // Each stage has one dependent, since several would run in reverse order.
    permit = permit.thenApply(isPermitted -> {
      if (getNanoTime() - nowNanos > MIN_BACKLOG_DELAY_NANOS) {
        lastDelayedIndex = batchIndex;
      }
      batchPermit.complete(isPermitted);
      publishReceipt();
      return isPermitted;
    });
    publishReceipt();
    return batchPermit;
  }

  void removeBatch(long batchIndex) {
    long nowNanos = getNanoTime();
    Batch oldest = batchesByIndex.firstEntry().getValue();
    boolean startsBacklog = batchIndex <= lastDelayedIndex
        || nowNanos - oldest.arrivalNanos() > MIN_BACKLOG_DELAY_NANOS && caller.forwardsBatches(key.logId());
    boolean continuesBacklog =
        oldest.receiptNanos() == backlogStartNanos && batchesByIndex.size() >= MIN_BACKLOG_COUNT;
    if ((startsBacklog || continuesBacklog) && nowNanos - oldest.receiptNanos() < MAX_BACKLOG_NANOS) {
      backlogStartNanos = oldest.receiptNanos();
      backlogEndNanos = nowNanos + BACKLOG_NANOS;
    }
    batchesByIndex.remove(batchIndex);
    publishReceipt();
  }

  private void publishReceipt() {
    OpenBatches openBatches = caller.getOpenBatches();
    if (!batchesByIndex.isEmpty()) {
      Batch oldest = batchesByIndex.firstEntry().getValue();
      openBatches.putReceipt(key, token,
          oldest.receiptNanos() + (oldest.permit().isDone() ? 0 : WAITING_OFFSET_NANOS));
    } else if (hasBacklog()) {
      caller.getChannel().schedule(BACKLOG_NANOS, this::publishReceipt);
    } else {
      openBatches.removeReceipt(key, token);
    }
  }

  private boolean hasBacklog() {
    return getNanoTime() - backlogEndNanos < 0;
  }

  private long getNanoTime() {
    return caller.getChannel().getEventLoop().getNanoTime();
  }
}
