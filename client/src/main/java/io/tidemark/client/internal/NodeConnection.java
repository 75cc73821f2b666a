package io.tidemark.client.internal;

import io.netty.buffer.ByteBuf;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.Handshake;
import io.tidemark.protocol.message.Message;
import io.tidemark.protocol.message.NodeRequest;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.message.SessionResponse;
import io.tidemark.protocol.message.ThrottleNotices;
import io.tidemark.protocol.model.Address;
import io.tidemark.transport.Connection;
import io.tidemark.transport.ConnectionListener;
import io.tidemark.transport.EventLoop;
import io.tidemark.transport.Network;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A connection to one node: matches responses to requests, and detects a node that is paused or cut off. A connection
 * without outstanding requests sends nothing and has no timer.
 */
final class NodeConnection implements ConnectionListener {
  private static final Logger LOGGER = LoggerFactory.getLogger(NodeConnection.class);
  static final long DEFAULT_SILENCE_LIMIT_NANOS = TimeUnit.SECONDS.toNanos(2);
  /** The silence after which work that any node can do moves to another node. */
  static final long FAILOVER_SILENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(750);

  private static final long PING_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(350);
  private static final long CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final ConnectionPool pool;
  private final EventLoop loop;
  private final Address address;
  private final Map<Long, Exchange> exchanges = new LinkedHashMap<>();
  private final Timer silenceCheck;
  private final Connection connection;
  private final AppendGrouper grouper;
  private long lastRequestId;
  private long checkedRequestId;
  private long lastActivityNanos;
  private long lastAppendedNanos;
  private long lastReceivedNanos;
  /** Counted in checks rather than read from the clock, so that a pause of this process is not blamed on the node. */
  private long silenceNanos;
  private long lastQueuedBytes;
  /** Whether the pending check is later than a new exchange allows. */
  private boolean checkDeferred;
  /** The node that has accepted the connection, or 0 if it does not tell. */
  private int nodeId;
  private boolean throttleLogged;
  private boolean connected;
  private boolean closed;

  NodeConnection(ConnectionPool pool, Network network, EventLoop loop, Address address) {
    this.pool = pool;
    this.loop = loop;
    this.address = address;
    silenceCheck = new Timer(loop, this::checkSilence);
    lastAppendedNanos = loop.getNanoTime() - DEFAULT_SILENCE_LIMIT_NANOS;
    lastReceivedNanos = loop.getNanoTime();
    connection = network.connect(address, loop, this);
    grouper = new AppendGrouper(loop, connection, pool.getAppendPacer()::isGrouping);
  }

  EventLoop getEventLoop() {
    return loop;
  }

  Address getAddress() {
    return address;
  }

  int getNodeId() {
    return nodeId;
  }

  boolean isClosed() {
    return closed;
  }

  boolean isSilentFor(long durationNanos) {
    return loop.getNanoTime() - lastReceivedNanos >= durationNanos;
  }

  boolean hasAcknowledgedAppendWithin(long durationNanos) {
    return !closed && loop.getNanoTime() - lastAppendedNanos < durationNanos;
  }

  /** Requests are held until the connection is established, so a refused connection proves that none was sent. */
  Exchange startExchange(int expectedNodeId, Message request, List<ByteBuf> payload, ResponseHandler handler) {
    if (exchanges.isEmpty()) {
      lastActivityNanos = loop.getNanoTime();
    }
    Exchange exchange = new Exchange(this, ++lastRequestId, expectedNodeId, request, payload, handler);
    exchanges.put(lastRequestId, exchange);
    if (connected) {
      exchange.transmit();
    }
    if (checkDeferred) {
      checkDeferred = false;
      lastActivityNanos = loop.getNanoTime();
      silenceCheck.cancel();
    }
    silenceCheck.scheduleIfIdle(PING_DELAY_NANOS);
    return exchange;
  }

  void sendFrame(long requestId, Message message, List<ByteBuf> payload) {
    grouper.sendFrame(requestId, message, payload);
  }

  void removeExchange(long requestId) {
    exchanges.remove(requestId);
  }

  /** Closes the connection if no request has used it since the previous call, and returns whether it is closed. */
  boolean closeIfUnused() {
    boolean isUnused = lastRequestId == checkedRequestId;
    checkedRequestId = lastRequestId;
    return isUnused ? closeIfIdle() : closed;
  }

  /** Closes the connection if it has no open request, and returns whether it is closed. */
  boolean closeIfIdle() {
    if (!closed && exchanges.isEmpty()) {
      closed = true;
      silenceCheck.cancel();
      connection.close();
    }
    return closed;
  }

  void close(String reason) {
    if (!closed) {
      closed = true;
      silenceCheck.cancel();
      connection.close();
      pool.recordFailure(address);
      List.copyOf(exchanges.values()).forEach(exchange -> exchange.fail(reason));
    }
  }

  @Override
  public void onAccepted(Connection accepting, Handshake.Accepted accepted) {
    nodeId = accepted.nodeId();
    recordActivity();
    pool.checkNode(address, accepted).thenAccept(mismatch -> {
      if (!closed) {
        mismatch.ifPresentOrElse(this::close, () -> onConnected(accepting));
      }
    });
  }

  @Override
  public void onConnected(Connection unused) {
    connected = true;
    exchanges.values().forEach(Exchange::transmit);
    if (silenceNanos > 0) {
      sendPing();
    }
  }

  @Override
  public void onMessage(Connection unused, long requestId, Message message, ByteBuf payload) {
    recordActivity();
    pool.recordFrame(address);
    if (message instanceof SessionResponse.Appended) {
      lastAppendedNanos = lastActivityNanos;
    }
    Exchange exchange = exchanges.get(requestId);
    if (exchange != null && message instanceof Response response) {
      exchange.deliverResponse(response, payload);
    } else if (message instanceof Failure notice && exchanges.containsKey(ThrottleNotices.convertId(requestId))) {
      if (!throttleLogged) {
        throttleLogged = true;
        LOGGER.info("The node at {} delays requests: {}", address, notice.message());
      }
      Objects.requireNonNull(exchanges.get(ThrottleNotices.convertId(requestId))).deliverThrottleNotice();
    } else if (requestId == 0 && message instanceof Failure failure) {
      if (!connected && !Failures.isTransient(failure)) {
        pool.recordRefusal(address, failure);
      }
      close(failure.message());
    }
  }

  @Override
  public void onFrameProgress(Connection unused) {
    recordActivity();
  }

  @Override
  public void onClosed(Connection unused, String reason) {
    close(reason);
  }

  private void recordActivity() {
    lastActivityNanos = loop.getNanoTime();
    lastReceivedNanos = lastActivityNanos;
    silenceNanos = 0;
  }

  private void checkSilence() {
    // A ping waits behind large frames, so a draining send queue also shows that the node is alive.
    long queuedBytes = connection.getQueuedBytes();
    if (queuedBytes > 0 && queuedBytes < lastQueuedBytes) {
      recordActivity();
    }
    lastQueuedBytes = queuedBytes;
    checkDeferred = false;
    if (silenceNanos > 0) {
      silenceNanos += CHECK_INTERVAL_NANOS;
      silenceCheck.scheduleIfIdle(CHECK_INTERVAL_NANOS);
      failSilentExchanges();
    } else if (!exchanges.isEmpty()) {
      long remainingNanos = lastActivityNanos + PING_DELAY_NANOS + computeQuietNanos() - loop.getNanoTime();
      checkDeferred = remainingNanos > PING_DELAY_NANOS;
      if (remainingNanos <= 0) {
        silenceNanos = PING_DELAY_NANOS;
        sendPing();
      }
      silenceCheck.scheduleIfIdle(remainingNanos > 0 ? remainingNanos : CHECK_INTERVAL_NANOS);
    }
  }

  private long computeQuietNanos() {
    long quietNanos = Long.MAX_VALUE;
    for (Exchange exchange : exchanges.values()) {
      quietNanos = Math.min(quietNanos, exchange.getQuietNanos());
      if (quietNanos == 0) {
        break;
      }
    }
    return quietNanos;
  }

  private void sendPing() {
    if (connected) {
      connection.send(++lastRequestId, new NodeRequest.Ping());
    }
  }

  private void failSilentExchanges() {
    String reason = "silent for " + TimeUnit.NANOSECONDS.toMillis(silenceNanos) + " ms";
    if (silenceNanos >= DEFAULT_SILENCE_LIMIT_NANOS
        && exchanges.values().stream().allMatch(exchange -> silenceNanos >= exchange.getSilenceLimitNanos())) {
      close(reason);
      return;
    }
    if (silenceNanos >= FAILOVER_SILENCE_NANOS) {
      pool.recordFailure(address);
    }
    exchanges.values().stream().filter(exchange -> silenceNanos >= exchange.getSilenceLimitNanos()).toList()
        .forEach(exchange -> exchange.fail(reason));
  }
}
