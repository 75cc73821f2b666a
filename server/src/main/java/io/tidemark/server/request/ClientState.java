package io.tidemark.server.request;

import io.tidemark.server.replica.ReplicaManager;
import io.tidemark.transport.Connection;
import io.tidemark.transport.EventLoop;
import org.jspecify.annotations.Nullable;

/** The state that handlers keep for one connection, owned by its event loop. */
final class ClientState {
  private final ReplicaManager replicas;
  private final ClientSubscriptions subscriptions = new ClientSubscriptions();
  private final ValidationQueue validationQueue;
  private final ReplicaRouter router;
  private @Nullable IngestPlacement placement;

  ClientState(ReplicaManager replicas, MetadataService metadata) {
    this.replicas = replicas;
    validationQueue = new ValidationQueue(replicas.getResources());
    router = new ReplicaRouter(replicas, metadata);
  }

  ClientSubscriptions getSubscriptions() {
    return subscriptions;
  }

  ValidationQueue getValidationQueue() {
    return validationQueue;
  }

  ReplicaRouter getRouter() {
    return router;
  }

  /**
   * Moves the connection to the best loop for the first log that it has appended to. A subscription belongs to the loop
   * on which it was opened, so a connection that has one stays there.
   */
  void placeProducer(Connection connection, long logId, boolean isCompressed) {
    if (placement == null) {
      placement = new IngestPlacement(replicas.getLoopContext(logId).eventLoop(), replicas.chooseIngestLoop(logId));
    }
    EventLoop target = placement.chooseLoop(isCompressed);
    if (!target.equals(connection.getEventLoop()) && subscriptions.isEmpty()) {
      connection.moveTo(target, subscriptions::isEmpty);
    }
  }

  void close() {
    subscriptions.close();
    validationQueue.close();
  }
}
