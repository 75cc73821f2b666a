package io.tidemark.server;

import io.netty.buffer.ByteBuf;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.Names;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.Message;
import io.tidemark.protocol.message.PeerMessage;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.metadata.MetadataService;
import io.tidemark.server.replica.ReplicaManager;
import io.tidemark.transport.Connection;
import io.tidemark.transport.ConnectionListener;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Accepts connections, and knows where each of their messages goes. */
final class RequestRouter {
  private final NodeConfig config;
  private final ReplicaManager replicas;
  private final MetadataService metadata;
  private final Map<PeerMessage.Hello, Connection> peerConnections = new ConcurrentHashMap<>();

  RequestRouter(NodeConfig config, ReplicaManager replicas, MetadataService metadata) {
    this.config = config;
    this.replicas = replicas;
    this.metadata = metadata;
  }

  /** Returns a listener that lets the first message decide whether a client or a node has connected. */
  ConnectionListener acceptConnection(Connection accepted) {
    return new ConnectionListener() {
      private @Nullable ConnectionListener delegate;

      @Override
      public void onMessage(Connection connection, long requestId, Message message, ByteBuf payload) {
        if (delegate == null && message instanceof PeerMessage.Hello hello) {
          delegate = acceptPeer(connection, hello);
          return;
        }
        if (delegate == null) {
          delegate = new ClientConnection(replicas, metadata);
        }
        delegate.onMessage(connection, requestId, message, payload);
      }

      @Override
      public void onClosed(Connection connection, String reason) {
        if (delegate instanceof PeerReceiver receiver) {
          peerConnections.remove(receiver.getHello(), connection);
        }
        if (delegate != null) {
          delegate.onClosed(connection, reason);
        }
      }
    };
  }

  private @Nullable ConnectionListener acceptPeer(Connection connection, PeerMessage.Hello hello) {
    if (!hello.clusterId().equals(config.clusterId()) || hello.receiverId() != config.nodeId()) {
      connection.send(0, Failure.of(ErrorCode.INVALID_ARGUMENT,
          "this is node " + config.nodeId() + " of cluster " + config.clusterId() + ", not node " + hello.receiverId()
              + " of cluster " + Names.quote(hello.clusterId()) + "; check the setting 'nodes'"));
      connection.close();
      return null;
    }
    // The peer has given up on its previous connection, possibly without this side being told.
    Connection previous = peerConnections.put(hello, connection);
    if (previous != null) {
      previous.close();
    }
    return new PeerReceiver(hello, replicas);
  }
}
