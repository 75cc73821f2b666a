package io.tidemark.server.request;

import io.tidemark.server.replica.ReplicaManager;
import io.tidemark.transport.Connection;

/** The state that handlers keep for one connection, owned by its event loop. */
final class ClientState {
  private final ReplicaManager replicas;
  private final ClientSubscriptions subscriptions = new ClientSubscriptions();
  private final ValidationQueue validationQueue;
  private final ReplicaRouter router;
  private boolean moveRequested;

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

  /** A subscription belongs to the loop on which it was opened, so a connection that has one stays there. */
  void moveToIngestLoop(Connection connection, long logId) {
    if (!moveRequested) {
      moveRequested = true;
      connection.moveTo(replicas.chooseIngestLoop(logId), () -> !subscriptions.hasLocalSubscriptions());
    }
  }

  void close() {
    subscriptions.close();
    validationQueue.close();
  }
}
