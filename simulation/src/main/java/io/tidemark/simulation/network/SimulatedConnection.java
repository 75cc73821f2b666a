package io.tidemark.simulation.network;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.buffer.UnpooledHeapByteBuf;
import io.netty.util.NetUtil;
import io.tidemark.protocol.frame.ConsensusBatches;
import io.tidemark.protocol.frame.FrameCodec;
import io.tidemark.protocol.message.AppendGroup;
import io.tidemark.protocol.message.Message;
import io.tidemark.protocol.message.PeerMessage;
import io.tidemark.protocol.message.Response;
import io.tidemark.transport.Connection;
import io.tidemark.transport.ConnectionListener;
import io.tidemark.transport.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One end of a simulated TCP connection. Every frame passes through the production codec. */
final class SimulatedConnection implements Connection {
  private static final long CONNECT_TIMEOUT_NANOS = 10_000_000_000L;

  private final SimulatedNetwork network;
  private final ProcessNetwork owner;
  private final EventLoop eventLoop;
  private final int peerHostId;
  private final long connectionId;
  private final PacketStream output;
  private final List<byte[]> framesBeforeConnect = new ArrayList<>();
  private @Nullable ConnectionListener listener;
  private @Nullable SimulatedConnection peer;
  private PeerMessage.@Nullable Hello sentHello;
  private PeerMessage.@Nullable Hello receivedHello;
  private boolean established;
  private boolean isAccepted;
  private boolean reading = true;
  private boolean closed;
  private boolean closedLocally;
  private boolean resetSent;

  SimulatedConnection(SimulatedNetwork network, ProcessNetwork owner, EventLoop eventLoop, int peerHostId,
      long connectionId) {
    this.network = network;
    this.owner = owner;
    this.eventLoop = eventLoop;
    this.peerHostId = peerHostId;
    this.connectionId = connectionId;
    output = new PacketStream(network, owner.getHostId(), peerHostId, () -> peer == null || peer.acceptsData(),
        () -> Objects.requireNonNull(peer).receiveFrameProgress());
  }

  @Override
  public EventLoop getEventLoop() {
    return eventLoop;
  }

  @Override
  public void send(long requestId, Message message, List<ByteBuf> payload) {
    int payloadBytes = 0;
    for (ByteBuf part : payload) {
      payloadBytes += part.readableBytes();
    }
    byte[] frame = encodeFrame(requestId, message, payload, payloadBytes);
    if (closed) {
      return;
    }
    if (message instanceof PeerMessage.Hello hello) {
      sentHello = hello;
    }
    ByteBuf sentPayload = Unpooled.wrappedBuffer(frame, frame.length - payloadBytes, payloadBytes);
    if (message instanceof PeerMessage.ConsensusBatch batch) {
      transmitBatch(requestId, batch, sentPayload);
    } else if (message instanceof AppendGroup group) {
      transmitGroup(requestId, group, sentPayload, frame);
    } else if (routeFrame(requestId, message, sentPayload, frame)) {
      transmitFrame(frame);
    }
  }

  /** Observers, rules and faults apply to each message of a batch by itself. The others continue as one frame. */
  private void transmitBatch(long requestId, PeerMessage.ConsensusBatch batch, ByteBuf payload) {
    network.countConsensusBatch();
    ByteBuf messages = Unpooled.buffer();
    ByteBuf payloads = Unpooled.buffer();
    ConsensusBatches.readMessages(batch, payload, (message, frames) -> {
      if (routeFrame(0, message, frames, encodeFrame(0, message, List.of(frames.copy()), frames.readableBytes()))) {
        ConsensusBatches.writeMessage(messages, message, frames.readableBytes());
        payloads.writeBytes(frames, frames.readerIndex(), frames.readableBytes());
      }
    });
    transmitFrame(encodeFrame(requestId, new PeerMessage.ConsensusBatch(ByteBufUtil.getBytes(messages)),
        List.of(payloads), payloads.readableBytes()));
  }

  /** Observers and rules apply to each part by itself. Once a rule takes one, the others continue as single frames. */
  private void transmitGroup(long requestId, AppendGroup group, ByteBuf payload, byte[] groupFrame) {
    List<byte[]> frames = new ArrayList<>();
    group.splitParts(requestId, payload, (partId, append, batch) -> {
      byte[] frame = encodeFrame(partId, append, List.of(batch.copy()), batch.readableBytes());
      if (routeFrame(partId, append, batch, frame)) {
        frames.add(frame);
      }
    });
    if (frames.size() == group.parts().size()) {
      network.countAppendGroup();
      transmitFrame(groupFrame);
    } else {
      frames.forEach(this::transmitFrame);
    }
  }

  private boolean routeFrame(long requestId, Message message, ByteBuf payload, byte[] frame) {
    Envelope envelope = new Envelope(owner.getHostId(), peerHostId, connectionId, requestId, message,
        payload);
    return network.routeFrame(envelope, frame, () -> deliverOutOfOrder(message, frame));
  }

  @Override
  public long getQueuedBytes() {
    return established
        ? Math.max(0, output.getUndeliveredBytes() - network.getConditions().socketBufferBytes())
        : framesBeforeConnect.stream().mapToLong(frame -> frame.length).sum();
  }

  @Override
  public void setReading(boolean newReading) {
    if (newReading && !reading) {
      network.retransmit();
    }
    reading = newReading;
  }

  @Override
  public void close() {
    closedLocally = true;
    if (!closed) {
      sendClose("closed by the peer");
      handleClosed("closed locally");
    }
  }

  @Override
  public String getPeerHost() {
    return NetUtil.intToIpAddress(10 << 24 | getPeerHostId() & 0xFFFFFF);
  }

  int getPeerHostId() {
    return peerHostId;
  }

  boolean hasReceivedHello() {
    return receivedHello != null;
  }

  boolean hasReceived(PeerMessage.Hello hello) {
    // Each connection of a link has its own time.
    return receivedHello != null
        && hello.withSenderState(hello.clusterUuid(), receivedHello.timeMillis(), receivedHello.agreedTimeMillis())
            .equals(receivedHello);
  }

  void startConnecting(ConnectionListener newListener) {
    listener = newListener;
    output.sendPacket(0, () -> {
      ProcessNetwork target = network.findProcess(peerHostId);
      peer = target == null ? null : target.accept(this, owner.getHostId(), connectionId);
      if (peer == null) {
        network.getScheduler().schedule(network.drawLatencyNanos(), () -> handleClosed("connection refused"));
      }
    });
    network.getScheduler().schedule(CONNECT_TIMEOUT_NANOS, () -> {
      if (!established && !closed) {
        sendClose("connection reset");
        handleClosed("connection timed out");
      }
    });
  }

  void startAccepting(SimulatedConnection initiator, Function<Connection, ConnectionListener> acceptor) {
    isAccepted = true;
    peer = initiator;
    established = true;
    output.sendPacket(0, initiator::handleEstablished);
    eventLoop.execute(() -> listener = acceptor.apply(this));
  }

  /** Closes this end because its process ended. The kernel tells the peer only if {@code hostRunning}. */
  void abort(boolean hostRunning) {
    closed = true;
    output.discardSuffix();
    if (hostRunning) {
      sendClose("connection reset");
    }
  }

  void reset() {
    output.discardAfter(0);
    handleClosed("connection reset");
  }

  private boolean acceptsData() {
    return closed || reading && !owner.getProcess().isPaused();
  }

  private static byte[] encodeFrame(long requestId, Message message, List<ByteBuf> payload, int payloadBytes) {
    ByteBuf frame = new UnpooledHeapByteBuf(UnpooledByteBufAllocator.DEFAULT, 128 + payloadBytes, Integer.MAX_VALUE);
    FrameCodec.writeFrameStart(frame, requestId, message, payloadBytes);
    for (ByteBuf part : payload) {
      frame.writeBytes(part, part.readerIndex(), part.readableBytes());
      part.release();
    }
    return ByteBufUtil.getBytes(frame);
  }

  private void transmitFrame(byte[] frame) {
    SimulatedConnection receiver = peer;
    if (established && receiver != null) {
      output.sendPacket(frame.length, () -> receiver.receiveFrame(frame));
    } else {
      framesBeforeConnect.add(frame);
    }
  }

  private void deliverOutOfOrder(Message message, byte[] frame) {
    ProcessNetwork target = network.findProcess(peerHostId);
    if (message instanceof PeerMessage.Consensus && sentHello != null && target != null) {
      target.findPeerConnection(sentHello).ifPresent(receiver -> receiver.receiveFrame(frame));
    } else if (peer != null && !peer.closed) {
      peer.receiveFrame(frame);
    }
  }

  private void sendClose(String reason) {
    resetSent = true;
    output.sendPacket(0, () -> {
      if (peer != null) {
        peer.handleClosed(reason);
      }
    });
  }

  private void handleEstablished() {
    if (closed) {
      answerWithReset();
      return;
    }
    established = true;
    framesBeforeConnect.forEach(this::transmitFrame);
    framesBeforeConnect.clear();
    eventLoop.execute(() -> getListener().onConnected(this));
  }

  private void receiveFrame(byte[] bytes) {
    if (closed) {
      answerWithReset();
      return;
    }
    eventLoop.execute(() -> {
      if (closedLocally) {
        return;
      }
      ByteBuf buffer = owner.getAllocator().buffer(bytes.length).writeBytes(bytes);
      try {
        FrameCodec.Frame frame = isAccepted ? FrameCodec.readRequestFrame(buffer, 0) : FrameCodec.readFrame(buffer, 0);
        if (frame.message() instanceof PeerMessage.Hello hello) {
          receivedHello = hello;
        }
        getListener().onMessage(this, frame.requestId(), frame.message(), frame.payload());
      } finally {
        buffer.release();
      }
    });
  }

  private void receiveFrameProgress() {
    if (!closed && acceptsData()) {
      eventLoop.execute(() -> {
        if (!closed) {
          if (isAccepted && getQueuedBytes() == 0) {
            send(0, Response.DONE);
          }
          getListener().onFrameProgress(this);
        }
      });
    }
  }

  private void answerWithReset() {
    if (!resetSent) {
      sendClose("connection reset");
    }
  }

  private void handleClosed(String reason) {
    if (!closed) {
      closed = true;
      owner.removeConnection(this);
      eventLoop.execute(() -> getListener().onClosed(this, reason));
    }
  }

  private ConnectionListener getListener() {
    return Objects.requireNonNull(listener);
  }
}
