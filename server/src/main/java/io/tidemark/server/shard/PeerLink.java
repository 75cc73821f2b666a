package io.tidemark.server.shard;

import io.netty.buffer.ByteBuf;
import io.tidemark.protocol.Names;
import io.tidemark.protocol.Units;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.Message;
import io.tidemark.protocol.message.PeerMessage;
import io.tidemark.protocol.model.Address;
import io.tidemark.transport.Connection;
import io.tidemark.transport.ConnectionListener;
import io.tidemark.transport.EventLoop;
import io.tidemark.transport.Network;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The connection on which one event loop sends to another node. It connects on demand, and drops what it cannot send.
 */
public final class PeerLink implements ConnectionListener {
  /** While messages arrive, the receiver confirms that at this interval. */
  public static final long RECEIPT_INTERVAL_NANOS = Duration.ofMillis(250).toNanos();

  private static final Logger LOGGER = LoggerFactory.getLogger(PeerLink.class);
  private static final long RECONNECT_DELAY_NANOS = Duration.ofMillis(50).toNanos();
  /** After a partition, TCP can take minutes to retransmit; a new connection works as soon as the network does. */
  private static final long RECEIPT_TIMEOUT_NANOS = Duration.ofSeconds(2).toNanos();
  private static final long MAX_QUEUED_BYTES = 64 << 20;

  private final Network network;
  private final EventLoop eventLoop;
  private final Address address;
  private final PeerMessage.Hello hello;

  private @Nullable Connection connection;
  private boolean closed;
  private boolean failureReported;
  private long nextConnectNanos;
  private long lastReceiptNanos;
  private boolean awaitingReceipt;
  private long receiptDeadlineNanos;

  PeerLink(Network network, EventLoop eventLoop, Address address, PeerMessage.Hello hello) {
    this.network = network;
    this.eventLoop = eventLoop;
    this.address = address;
    this.hello = hello;
    nextConnectNanos = eventLoop.getNanoTime();
  }

  /** Takes over one reference to each payload buffer. */
  public void send(PeerMessage message, List<ByteBuf> payload) {
    if (STRIPES == 1) { send(0, message, payload); return; }
    if (stripes == null) { stripes = new PeerLink[STRIPES]; for (int i = 0; i < STRIPES; i++) stripes[i] = new PeerLink(network, eventLoop, address, new PeerMessage.Hello(hello.clusterId(), hello.senderId(), hello.receiverId(), hello.lane() + 100 * i)); }
    if (payload.isEmpty()) { stripes[0].send(0, message, payload); return; }
    ++seq; stripes[(int) (seq % STRIPES)].send(seq, message, payload);
  }
  static final int STRIPES = Integer.getInteger("x.stripes", 1); PeerLink[] stripes; long seq;
  void send(long sequence, PeerMessage message, List<ByteBuf> payload) {
    long now = eventLoop.getNanoTime();
    if (connection != null && awaitingReceipt && now - receiptDeadlineNanos > 0) {
      reportFailure("it has confirmed no message for " + Units.formatDuration(Duration.ofNanos(RECEIPT_TIMEOUT_NANOS)));
      disconnect();
    }
    if (connection == null && !closed && now - nextConnectNanos >= 0) {
      connection = network.connect(address, eventLoop, this);
      connection.send(0, hello);
      awaitingReceipt = false;
      lastReceiptNanos = now - 2 * RECEIPT_INTERVAL_NANOS;
    }
    if (connection == null || connection.getQueuedBytes() > MAX_QUEUED_BYTES) {
      payload.forEach(ByteBuf::release);
      return;
    }
    if (!awaitingReceipt && now - lastReceiptNanos >= 2 * RECEIPT_INTERVAL_NANOS) {
      awaitingReceipt = true;
      receiptDeadlineNanos = now + RECEIPT_TIMEOUT_NANOS;
    }
    connection.send(sequence, message, payload);
  }

  @Override
  public void onMessage(Connection source, long requestId, Message message, ByteBuf payload) {
    if (message instanceof Failure failure) {
      reportFailure(Names.quote(failure.message()));
    } else if (source.equals(connection)) {
      lastReceiptNanos = eventLoop.getNanoTime();
      awaitingReceipt = false;
      if (failureReported) {
        failureReported = false;
        LOGGER.info("connected to node {} at {}", hello.receiverId(), address);
      }
    }
  }

  @Override
  public void onClosed(Connection source, String reason) {
    if (source.equals(connection)) {
      connection = null;
      nextConnectNanos = eventLoop.getNanoTime() + RECONNECT_DELAY_NANOS;
      reportFailure(reason);
    }
  }

  void close() {
    closed = true;
    disconnect();
  }

  private void disconnect() {
    if (connection != null) {
      connection.close();
      connection = null;
    }
  }

  private void reportFailure(String reason) {
    if (!failureReported) {
      failureReported = true;
      LOGGER.warn("cannot reach node {} at {}, retrying: {}", hello.receiverId(), address, reason);
    }
  }
}
