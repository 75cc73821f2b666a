package io.tidemark.server.request;

import io.netty.buffer.ByteBuf;
import io.tidemark.core.log.Entry;
import io.tidemark.protocol.MalformedDataException;
import io.tidemark.protocol.frame.ConsensusBatches;
import io.tidemark.protocol.message.Message;
import io.tidemark.protocol.message.PeerMessage;
import io.tidemark.protocol.message.Response;
import io.tidemark.server.loop.EventLoopContext;
import io.tidemark.server.peer.PeerLink;
import io.tidemark.server.replica.LogReplica;
import io.tidemark.server.replica.ReplicaManager;
import io.tidemark.transport.Connection;
import io.tidemark.transport.ConnectionListener;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Verifies the messages of one connection from another node, and passes them to their replicas. */
final class PeerReceiver implements ConnectionListener {
  /** Smaller payloads are copied, because a cached entry would keep the whole read buffer allocated. */
  private static final int MIN_SHARED_PAYLOAD_BYTES = 128 << 10;

  private final PeerMessage.Hello hello;
  private final ReplicaManager replicas;
  private final Set<Long> logIds = new LinkedHashSet<>();
  private @Nullable Long lastReceiptNanos;
  /** The first report of progress for the frame that is arriving. */
  private @Nullable Long frameStartNanos;
  private boolean carriesHeartbeats;

  PeerReceiver(PeerMessage.Hello hello, ReplicaManager replicas) {
    this.hello = hello;
    this.replicas = replicas;
    replicas.getClock().recordPeerTime(hello.senderId(), hello.timeMillis(), hello.agreedTimeMillis());
  }

  PeerMessage.Hello getHello() {
    return hello;
  }

  @Override
  public void onMessage(Connection connection, long requestId, Message message, ByteBuf payload) {
    long now = connection.getEventLoop().getNanoTime();
    frameStartNanos = null;
    replicas.getPeerHealth().getActivity().recordFrame(hello.senderId(), now);
    if (lastReceiptNanos == null || (now - lastReceiptNanos >= PeerLink.RECEIPT_INTERVAL_NANOS
        && message instanceof PeerMessage peerMessage && peerMessage.requiresReceipt())) {
      lastReceiptNanos = now;
      connection.send(0, Response.DONE);
    }
    switch (message) {
      case PeerMessage.Consensus envelope -> submitToReplica(connection, hello.senderId(), envelope, payload);
      case PeerMessage.ConsensusBatch batch -> {
        if (requestId != 0) {
          connection.send(requestId, Response.DONE);
        }
        ConsensusBatches.readMessages(batch, payload,
            (envelope, frames) -> submitToReplica(connection, hello.senderId(), envelope, frames));
      }
      case PeerMessage.Relay relay -> {
        forwardToTargets(relay, payload);
        submitToReplica(connection, hello.senderId(), relay.message(), payload);
      }
      case PeerMessage.Relayed relayed -> {
        replicas.getLoopContext(relayed.message().logId()).meters().countRelayedBytes(payload.readableBytes());
        submitToReplica(connection, relayed.originId(), relayed.message(), payload);
      }
      case PeerMessage.NodeHeartbeat heartbeat -> submitToMonitor(connection, heartbeat);
      default ->
          throw new MalformedDataException("node " + hello.senderId() + " sent " + message.getClass().getSimpleName());
    }
  }

  private void submitToMonitor(Connection connection, PeerMessage.NodeHeartbeat heartbeat) {
    if (!carriesHeartbeats && logIds.isEmpty()) {
      connection.moveTo(replicas.getServices().serviceLoop().eventLoop(), () -> true);
    }
    carriesHeartbeats = true;
    replicas.getClock().recordPeerTime(hello.senderId(), heartbeat.timeMillis(), heartbeat.agreedTimeMillis());
    replicas.getPeerHealth().submitHeartbeat(hello.senderId(), heartbeat);
  }

  private void forwardToTargets(PeerMessage.Relay relay, ByteBuf payload) {
    EventLoopContext loop = replicas.getLoopContext(relay.message().logId());
    var relayed = new PeerMessage.Relayed(hello.senderId(), relay.message());
    for (int targetId : relay.targetIds()) {
      ByteBuf frames = payload.retainedSlice();
      loop.eventLoop().dispatch(() -> loop.peerLinks().sendToPeer(targetId, relayed, List.of(frames)));
    }
  }

  private void submitToReplica(Connection connection, int senderId, PeerMessage.Consensus envelope, ByteBuf payload) {
    LogReplica replica = replicas.findReplica(envelope.logId());
    if (replica == null) {
      return;
    }
    if (logIds.add(envelope.logId()) && logIds.size() == 1) {
      // Between nodes with equal numbers of loops, all logs of one sending loop share one receiving loop.
      connection.moveTo(replicas.getLoopContext(envelope.logId()).eventLoop(), () -> true);
    }
    int size = payload.readableBytes();
    ByteBuf frames = size == 0 || size >= MIN_SHARED_PAYLOAD_BYTES ? payload.retain() : payload.copy();
    try {
      List<Entry> entries = Entry.readAll(frames);
      replica.submitPeerMessage(senderId, envelope, entries, frames.retain());
    } finally {
      frames.release();
    }
  }

  @Override
  public void onFrameProgress(Connection connection) {
    long now = connection.getEventLoop().getNanoTime();
    frameStartNanos = frameStartNanos == null ? now : frameStartNanos;
    long frameAgeNanos = now - frameStartNanos;
    if (carriesHeartbeats) {
      replicas.getPeerHealth().submitFrameProgress(hello.senderId());
    }
    for (long logId : logIds) {
      LogReplica replica = replicas.findReplica(logId);
      if (replica != null) {
        replica.submitFrameProgress(hello.senderId(), frameAgeNanos);
      }
    }
  }

  @Override
  public void onClosed(Connection connection, String reason) {
    if (hello.isControl()) {
      // The end of the sender's process also closes its data connection.
      return;
    }
    if (carriesHeartbeats) {
      replicas.getPeerHealth().submitDisconnection(hello.senderId());
    }
    for (long logId : logIds) {
      LogReplica replica = replicas.findReplica(logId);
      if (replica != null) {
        replica.submitPeerDisconnection(hello.senderId());
      }
    }
  }
}
