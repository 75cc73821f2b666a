package io.tidemark.server.peer;

import io.netty.buffer.ByteBuf;
import io.tidemark.protocol.Names;
import io.tidemark.protocol.Units;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.Message;
import io.tidemark.protocol.message.PeerMessage;
import io.tidemark.protocol.model.Address;
import io.tidemark.server.cluster.ClusterClock;
import io.tidemark.server.cluster.ClusterIdentity;
import io.tidemark.server.runtime.LoopLayout;
import io.tidemark.transport.Connection;
import io.tidemark.transport.ConnectionListener;
import io.tidemark.transport.EventLoop;
import io.tidemark.transport.Network;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * The connection on which one event loop sends to another node. It connects on demand, and drops what it cannot send.
 */
public final class PeerLink implements ConnectionListener {
  /** While messages arrive, the receiver confirms that at this interval. */
  public static final long RECEIPT_INTERVAL_NANOS = Duration.ofMillis(900).toNanos();

  private static final Logger LOGGER = LoggerFactory.getLogger(PeerLink.class);
  private static final long RECONNECT_DELAY_NANOS = Duration.ofMillis(50).toNanos();
  /** After a partition, TCP can take minutes to retransmit; a new connection works as soon as the network does. */
  private static final long RECEIPT_TIMEOUT_NANOS = Duration.ofMillis(1500).toNanos();
  private static final long MAX_QUEUED_BYTES = 64 << 20;
  /** A TLS link that sends this much between two receipts is worth a thread handoff per message. */
  private static final long TLS_OFFLOAD_BYTES = 16 << 20;
  /** The same without TLS: 200 MB/s. See journal/decisions/25-append-path.md. */
  private static final long PLAINTEXT_OFFLOAD_BYTES = 180_000_000;

  /** A link that sends this much between two receipts is busy for {@link #BUSY_NANOS}. */
  private static final long BUSY_BYTES = 16 << 10;
  private static final long BUSY_NANOS = Duration.ofSeconds(15).toNanos();

  private final Network network;
  private final EventLoop eventLoop;
  /** Asked before each attempt to connect, because a node may return with another address. */
  private final Supplier<Optional<Address>> addressLookup;
  private final PeerMessage.Hello hello;
  private final ClusterIdentity identity;
  private final ClusterClock clock;
  private final MessageBatcher batcher;
  private final QueueProbe queueProbe = new QueueProbe();

  private @Nullable Connection connection;
  private boolean closed;
  private boolean failureReported;
  private long nextConnectNanos;
  private long lastReceiptNanos;
  private boolean awaitingReceipt;
  private long receiptDeadlineNanos;
  private long bytesSinceReceipt;
  private long busyUntilNanos;
  /** Whether no receipt has shown that the payload which made the link busy has arrived. */
  private boolean mayHaveBacklog;
  private long drainRequestId;
  private boolean awaitingDrain;

  public PeerLink(Network network, EventLoop eventLoop, Supplier<Optional<Address>> addressLookup,
      PeerMessage.Hello hello,
      ClusterIdentity identity, ClusterClock clock) {
    this.clock = clock;
    this.identity = identity;
    this.network = network;
    this.eventLoop = eventLoop;
    this.addressLookup = addressLookup;
    this.hello = hello;
    batcher = new MessageBatcher(eventLoop, network.getAllocator(), this::sendFrame);
    nextConnectNanos = eventLoop.getNanoTime();
    busyUntilNanos = nextConnectNanos;
  }

  /** Takes over one reference to each payload buffer. */
  public void send(PeerMessage message, List<ByteBuf> payload) {
    batcher.sendBatch();
    sendFrame(message, payload);
  }

  /** Like {@link #send}, but a small message shares a frame with the others of this iteration. Needs format 3. */
  void sendInBatch(PeerMessage.Consensus envelope, List<ByteBuf> payload) {
    if (!batcher.tryAddMessage(envelope, payload)) {
      send(envelope, payload);
    }
  }

  private void sendFrame(PeerMessage message, List<ByteBuf> payload) {
    long now = eventLoop.getNanoTime();
    if (connection != null && awaitingReceipt && now - receiptDeadlineNanos > 0) {
      reportFailure("it has confirmed no message for " + Units.formatDuration(Duration.ofNanos(RECEIPT_TIMEOUT_NANOS)));
      disconnect();
    }
    if (connection == null && !closed && now - nextConnectNanos >= 0) {
      addressLookup.get().ifPresent(address -> {
        connection = network.connect(address, eventLoop, this);
        connection.send(0,
            hello.withSenderState(identity.getUuid(), eventLoop.getTimeMillis(), clock.getAgreedTimeMillis()));
      });
      awaitingReceipt = false;
      bytesSinceReceipt = 0;
      busyUntilNanos = now;
      mayHaveBacklog = false;
      queueProbe.resetSamples(now);
      lastReceiptNanos = now - RECEIPT_INTERVAL_NANOS;
    }
    if (connection == null || connection.getQueuedBytes() > MAX_QUEUED_BYTES) {
      payload.forEach(ByteBuf::release);
      return;
    }
    if (!awaitingReceipt && now - lastReceiptNanos >= RECEIPT_INTERVAL_NANOS && message.requiresReceipt()) {
      awaitingReceipt = true;
      receiptDeadlineNanos = now + RECEIPT_TIMEOUT_NANOS;
    }
    for (ByteBuf buffer : payload) {
      bytesSinceReceipt += buffer.readableBytes();
    }
    if (bytesSinceReceipt >= BUSY_BYTES) {
      busyUntilNanos = now + BUSY_NANOS;
      mayHaveBacklog = true;
      awaitingDrain = false;
    }
    boolean isProbed = message instanceof PeerMessage.ConsensusBatch && now - busyUntilNanos < 0;
    connection.send(isProbed ? queueProbe.chooseRequestId(now) : 0, message, payload);
  }

  /**
   * Returns whether the link has recently been given so much payload that a message could wait behind it, and no
   * receipt of a batch shows otherwise. A slow link can need any time for its backlog, so once the payload is no longer
   * recent, this asks for a receipt behind it. Needs format 3.
   */
  boolean isBusy() {
    long now = eventLoop.getNanoTime();
    if (connection == null || !mayHaveBacklog) {
      return false;
    }
    if (now - busyUntilNanos >= 0 && !awaitingDrain) {
      awaitingDrain = true;
      connection.send(--drainRequestId, new PeerMessage.ConsensusBatch(new byte[0]));
    }
    return !queueProbe.isPrompt(now);
  }

  @Override
  public void onMessage(Connection source, long requestId, Message message, ByteBuf payload) {
    eventLoop.dispatch(() -> handleMessage(source, requestId, message));
  }

  @Override
  public void onClosed(Connection source, String reason) {
    eventLoop.dispatch(() -> handleClose(source, reason));
  }

  private void handleMessage(Connection source, long requestId, Message message) {
    if (message instanceof Failure failure) {
      reportFailure(Names.quote(failure.message()));
    } else if (source.equals(connection) && requestId < 0) {
      mayHaveBacklog &= !awaitingDrain || requestId != drainRequestId;
    } else if (source.equals(connection) && requestId != 0) {
      queueProbe.onReceipt(requestId, eventLoop.getNanoTime());
    } else if (source.equals(connection)) {
      lastReceiptNanos = eventLoop.getNanoTime();
      awaitingReceipt = false;
      chooseSocketLoop(source);
      if (failureReported) {
        failureReported = false;
        LOGGER.atLevel(selectLevel(Level.INFO)).log("connected to node {} at {}", hello.receiverId(),
            describeAddress());
      }
    }
  }

  /**
   * Keeps a busy connection on another event loop, so that a leader's loop does not copy or encrypt every entry once
   * per follower.
   */
  private void chooseSocketLoop(Connection source) {
    long offloadBytes = network.getCredentials().tls().isPresent() ? TLS_OFFLOAD_BYTES : PLAINTEXT_OFFLOAD_BYTES;
    List<EventLoop> loops = network.getEventLoops();
    EventLoop target = bytesSinceReceipt < offloadBytes
        ? eventLoop
        : loops.get(new LoopLayout(loops.size()).getOffloadLoopIndex(hello.eventLoopIndex(), hello.receiverId()));
    if (!target.equals(source.getEventLoop())) {
      source.getEventLoop().dispatch(() -> source.moveTo(target, () -> true));
    }
    bytesSinceReceipt = 0;
  }

  private void handleClose(Connection source, String reason) {
    if (source.equals(connection)) {
      connection = null;
      nextConnectNanos = eventLoop.getNanoTime() + RECONNECT_DELAY_NANOS;
      reportFailure(reason);
    }
  }

  public void close() {
    batcher.sendBatch();
    closed = true;
    disconnect();
  }

  private void disconnect() {
    if (connection != null) {
      connection.close();
      connection = null;
    }
  }

  /** Every event loop has a link to the node, and they fail together. The first also carries the heartbeats. */
  private Level selectLevel(Level level) {
    return hello.eventLoopIndex() == 0 && !hello.isControl() ? level : Level.DEBUG;
  }

  private String describeAddress() {
    return addressLookup.get().map(Address::toString).orElse("an unknown address");
  }

  private void reportFailure(String reason) {
    if (!failureReported) {
      failureReported = true;
      LOGGER.atLevel(selectLevel(Level.WARN)).log(
          "cannot reach node {} at {}, retrying: {}. Check its process and the network", hello.receiverId(),
          describeAddress(), reason);
    }
  }
}
