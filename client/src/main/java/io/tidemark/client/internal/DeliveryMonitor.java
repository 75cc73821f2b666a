package io.tidemark.client.internal;

import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.ReadResponse;
import io.tidemark.protocol.model.Address;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Renews a subscription whose log has advanced without a delivery. A source that answers pings but has stopped sending
 * looks like an idle log otherwise. The question for the log's end has no barrier, so an idle log keeps sleeping.
 */
final class DeliveryMonitor {
  private static final Logger LOGGER = LoggerFactory.getLogger(DeliveryMonitor.class);
  private static final long MIN_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(6);
  private static final long MAX_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(48);
  private static final long REQUEST_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** The subscription. */
  interface Owner {
    List<Address> rankReplicas();

    long getNextOffset();

    /** Returns whether it has a source, and its listener has room for records. */
    boolean expectsRecords();

    void resubscribe();
  }

  private final ClientContext context;
  private final long logId;
  private final Owner owner;
  private final Timer timer;
  private @Nullable Exchange exchange;
  private long intervalNanos = MIN_INTERVAL_NANOS;
  private long checkedOffset;
  /** An end of the log that was learned since {@link #checkedOffset} last changed. */
  private long knownEndOffset;

  DeliveryMonitor(ClientContext context, long logId, Owner owner) {
    this.context = context;
    this.logId = logId;
    this.owner = owner;
    timer = new Timer(context.loop, this::checkProgress);
  }

  void start() {
    checkedOffset = owner.getNextOffset();
    timer.scheduleIfIdle(intervalNanos);
  }

  void close() {
    timer.cancel();
    cancelExchange();
  }

  /** Takes note that the source works, although it sends no records. */
  void recordThrottle() {
    knownEndOffset = 0;
    if (timer.isScheduled()) {
      timer.reschedule(intervalNanos);
    }
  }

  private void checkProgress() {
    long nextOffset = owner.getNextOffset();
    if (nextOffset != checkedOffset || !owner.expectsRecords()) {
      intervalNanos = nextOffset != checkedOffset ? MIN_INTERVAL_NANOS : intervalNanos;
      checkedOffset = nextOffset;
      knownEndOffset = 0;
    } else if (knownEndOffset > nextOffset) {
      LOGGER.warn("Subscribing to log {} again, since it has advanced to offset {} and offset {} has not arrived",
          logId, knownEndOffset, nextOffset);
      knownEndOffset = 0;
      // One frame can take this long on a slow link.
      intervalNanos = Math.min(2 * intervalNanos, MAX_INTERVAL_NANOS);
      timer.scheduleIfIdle(intervalNanos);
      owner.resubscribe();
      return;
    } else {
      queryEndOffset();
    }
    timer.scheduleIfIdle(intervalNanos);
  }

  private void queryEndOffset() {
    List<Address> replicas = owner.rankReplicas();
    cancelExchange();
    if (!replicas.isEmpty()) {
      exchange = context.connections.sendWithoutCredit(replicas.get(context.random.nextInt(replicas.size())),
          new LogRequest.Subscribe(logId, LogRequest.FROM_END, true, "", 0), (response, unused) -> {
            cancelExchange();
            knownEndOffset = response instanceof ReadResponse.Subscribed subscribed ? subscribed.endOffset() : 0;
            if (knownEndOffset <= checkedOffset) {
              intervalNanos = Math.min(2 * intervalNanos, MAX_INTERVAL_NANOS);
              timer.reschedule(intervalNanos);
            }
          }).setTimeout(REQUEST_TIMEOUT_NANOS);
    }
  }

  private void cancelExchange() {
    if (exchange != null) {
      exchange.cancel();
      exchange = null;
    }
  }
}
