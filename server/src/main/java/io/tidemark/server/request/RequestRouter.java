package io.tidemark.server.request;

import io.netty.buffer.ByteBuf;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.Message;
import io.tidemark.protocol.message.PeerMessage;
import io.tidemark.server.replica.ReplicaManager;
import io.tidemark.server.security.MetadataPort;
import io.tidemark.transport.Connection;
import io.tidemark.transport.ConnectionListener;
import io.tidemark.transport.MemoryQuota;
import io.tidemark.transport.ResponseBudget;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Accepts connections, and knows where each of their messages goes. */
public final class RequestRouter {
  private record Lane(int senderId, int index, boolean isControl) {
    static Lane of(PeerMessage.Hello hello) {
      return new Lane(hello.senderId(), hello.eventLoopIndex(), hello.isControl());
    }
  }
  private final ReplicaManager replicas;
  private final MetadataService metadata;
  private final RequestTable requests;
  private final Map<Lane, Connection> peerConnections = new ConcurrentHashMap<>();

  public RequestRouter(ReplicaManager replicas, MetadataService metadata) {
    this.replicas = replicas;
    this.metadata = metadata;
    var table = new RequestTable.Builder();
    metadata.registerHandlers(table);
    AppendHandlers.registerHandlers(table);
    ReplicaHandlers.registerHandlers(table);
    new LeaderListHandlers(replicas).registerHandlers(table);
    new HistoryHandlers(replicas).registerHandlers(table);
    new SubscriptionHandlers(replicas, metadata).registerHandlers(table);
    new SnapshotHandlers(replicas.getResources()).registerHandlers(table);
    new ProxyHandlers(replicas.getServices().proxies()).registerHandlers(table);
    requests = table.build();
  }

  /** Returns a listener for one client's requests, which checks no rights. */
  public ConnectionListener createClientListener() {
    return new ClientConnection(requests, replicas, metadata);
  }

  public MetadataPort createMetadataPort() {
    return new SecurityPort(metadata, metadata.getMetadataLog(), replicas, requests);
  }

  /** Returns a listener that lets the first message decide whether a client or a node has connected. */
  public ConnectionListener acceptConnection(Connection accepted) {
    return new ConnectionListener() {
      private @Nullable ConnectionListener delegate;

      @Override
      public void onMessage(Connection connection, long requestId, Message message, ByteBuf payload) {
        if (delegate == null && message instanceof PeerMessage.Hello hello) {
          delegate = acceptPeer(connection, hello);
          return;
        }
        if (delegate == null) {
          delegate = createClientListener();
        }
        delegate.onMessage(connection, requestId, message, payload);
      }

      @Override
      public void onFrameProgress(Connection connection) {
        if (delegate != null) {
          delegate.onFrameProgress(connection);
        }
      }

      @Override
      public @Nullable MemoryQuota getFrameQuota() {
        return delegate instanceof PeerReceiver ? null : replicas.getResources().getRequestQuota();
      }

      @Override
      public ResponseBudget getResponseBudget() {
        return replicas.getResources().getResponseBudget();
      }

      @Override
      public void onClosed(Connection connection, String reason) {
        if (delegate instanceof PeerReceiver receiver) {
          peerConnections.remove(Lane.of(receiver.getHello()), connection);
        }
        if (delegate != null) {
          delegate.onClosed(connection, reason);
        }
      }
    };
  }

  private @Nullable ConnectionListener acceptPeer(Connection connection, PeerMessage.Hello hello) {
    Optional<String> mismatch = replicas.getNodeDirectory().getIdentity().checkPeer(hello);
    if (mismatch.isPresent()) {
      connection.send(0, Failure.of(ErrorCode.INVALID_ARGUMENT, mismatch.get()));
      connection.close();
      return null;
    }
    // The peer has given up on its previous connection, possibly without this side being told.
    Connection previous = peerConnections.put(Lane.of(hello), connection);
    if (previous != null) {
      previous.close();
    }
    hello.sender().filter(sender -> sender.nodeId() == hello.senderId()).ifPresent(metadata::submitPeerAddress);
    return new PeerReceiver(hello, replicas);
  }
}
