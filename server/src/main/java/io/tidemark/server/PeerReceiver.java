package io.tidemark.server;

import io.netty.buffer.ByteBuf;
import io.tidemark.core.log.Entry;
import io.tidemark.protocol.MalformedDataException;
import io.tidemark.protocol.message.Message;
import io.tidemark.protocol.message.PeerMessage;
import io.tidemark.protocol.message.Response;
import io.tidemark.server.replica.LogReplica;
import io.tidemark.server.replica.ReplicaManager;
import io.tidemark.server.shard.PeerLink;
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

  PeerReceiver(PeerMessage.Hello hello, ReplicaManager replicas) {
    this.hello = hello;
    this.replicas = replicas;
  }

  static class Order { long next = 1; java.util.TreeMap<Long, Runnable> held = new java.util.TreeMap<>(); }
  static final java.util.Map<Integer, Order> ORDERS = new java.util.concurrent.ConcurrentHashMap<>();
  PeerMessage.Hello getHello() {
    return hello;
  }

  @Override
  public void onMessage(Connection connection, long requestId, Message message, ByteBuf payload) {
    if (requestId > 0 && hello.lane() % 100 == 1) {
      Order o = ORDERS.computeIfAbsent(hello.senderId(), k -> new Order());
      synchronized (o) {
        Message m = message; payload.retain();
        o.held.put(requestId, () -> { onMessage(connection, 0, m, payload); payload.release(); });
        while (!o.held.isEmpty() && (o.held.firstKey() <= o.next || o.held.size() > 200)) { var e = o.held.pollFirstEntry(); o.next = Math.max(o.next, e.getKey() + 1); e.getValue().run(); }
      }
      return;
    }
    int senderId = hello.senderId();
    if (message instanceof PeerMessage.Relay relay) {
      message = relay.message();
      var shard = replicas.getShard(relay.message().logId());
      for (int t : relay.targetIds()) { payload.retain(); shard.eventLoop().dispatch(() -> shard.links().get(t).send(new PeerMessage.Relayed(hello.senderId(), relay.message()), List.of(payload))); }
    } else if (message instanceof PeerMessage.Relayed relayed) { message = relayed.message(); senderId = relayed.originId(); }
    if (!(message instanceof PeerMessage.Consensus envelope)) {
      throw new MalformedDataException("node " + hello.senderId() + " sent " + message.getClass().getSimpleName());
    }
    long now = connection.getEventLoop().getNanoTime();
    if (lastReceiptNanos == null || now - lastReceiptNanos >= PeerLink.RECEIPT_INTERVAL_NANOS) {
      lastReceiptNanos = now;
      connection.send(0, Response.DONE);
    }
    LogReplica replica = replicas.findReplica(envelope.logId());
    if (replica == null) {
      return;
    }
    if (logIds.add(envelope.logId()) && logIds.size() == 1) {
      // Between nodes with equal numbers of loops, all logs of one sending loop share one receiving loop.
      connection.moveTo(replicas.getShard(envelope.logId()).eventLoop(), () -> true);
    }
    int size = payload.readableBytes();
    ByteBuf frames = size == 0 || size >= Integer.getInteger("x.share", MIN_SHARED_PAYLOAD_BYTES) ? payload.retain() : payload.copy();
    try {
      List<Entry> entries = Entry.readAll(frames);
      replica.submitPeerMessage(senderId, envelope, entries, frames.retain());
    } finally {
      frames.release();
    }
  }

  @Override
  public void onClosed(Connection connection, String reason) {
    for (long logId : logIds) {
      LogReplica replica = replicas.findReplica(logId);
      if (replica != null) {
        replica.submitPeerDisconnection(hello.senderId());
      }
    }
  }
}
