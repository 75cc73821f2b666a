package io.tidemark.server.controller;

import io.tidemark.client.internal.Failures;
import io.tidemark.core.consensus.RaftReplica;
import io.tidemark.core.log.LogDescriptor;
import io.tidemark.core.replica.Replica;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.message.ControllerRequest;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.Response;
import io.tidemark.server.catalog.Catalog;
import io.tidemark.server.metadata.MetadataLog;
import io.tidemark.server.replica.LogReplica;
import io.tidemark.server.replica.ReplicaManager;
import io.tidemark.server.runtime.NodeEnvironment;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a controller while this node leads the metadata log. Used only on that log's event loop. */
public final class ControllerHost {
  private static final Logger LOGGER = LoggerFactory.getLogger(ControllerHost.class);

  private record Run(long term, ControllerContext context, CompletableFuture<Controller> started) {}

  private final ReplicaManager replicas;
  private final MetadataLog metadataLog;
  private final Executor computeExecutor;
  private final int formatVersion;
  private @Nullable Run run;
  private boolean closed;

  public ControllerHost(ReplicaManager replicas, MetadataLog metadataLog, NodeEnvironment environment) {
    this.replicas = replicas;
    this.metadataLog = metadataLog;
    computeExecutor = environment.computeExecutor();
    formatVersion = environment.formatVersion();
  }

  /** Call it a few times a second. */
  public void onTick() {
    updateRun();
    withController(Controller::onTick);
  }

  public void onCatalogChanged(Catalog.Changes changes) {
    withController(controller -> controller.onCatalogChanged(changes));
  }

  public CompletableFuture<Response> handleRequest(ControllerRequest request) {
    updateRun();
    Run current = run;
    if (current == null) {
      return CompletableFuture.completedFuture(findMetadataReplica().map(Replica::createNotLeaderFailure)
          .orElse(Failure.of(ErrorCode.REPLICA_UNAVAILABLE,
              "node " + replicas.getConfig().nodeId() + " does not run the metadata log")));
    }
    return current.started().thenCompose(controller -> controller.handleRequest(request));
  }

  public void close() {
    closed = true;
    updateRun();
  }

  private void updateRun() {
    long term = findMetadataReplica().map(Replica::getRaft).filter(raft -> !closed && raft.getLeader() != null)
        .map(RaftReplica::getTerm).orElse(0L);
    if (run != null && (run.term() != term || run.context().isClosed())) {
      run.context().close();
      run.started().thenAccept(Controller::close);
      run = null;
    }
    if (run == null && term > 0) {
      ControllerContext context = new ControllerContext(replicas, metadataLog, formatVersion);
      run = new Run(term, context, context.openSession()
          .thenCompose(epoch -> Controller.startController(context, epoch, computeExecutor))
          .exceptionally(error -> {
            if (Failures.unwrapFailure(error).code() == ErrorCode.INTERNAL_ERROR) {
              LOGGER.error("the controller failed and starts over", error);
            } else if (!context.isClosed()) {
              LOGGER.warn("the controller cannot start, retrying: {}", error.toString());
            }
            context.close();
            throw ControllerContext.createClosedException();
          }));
    }
  }

  private void withController(Consumer<Controller> task) {
    Run current = run;
    if (current != null && current.started().state() == Future.State.SUCCESS) {
      current.context().runGuarded(() -> task.accept(current.started().resultNow()));
    }
  }

  private Optional<Replica> findMetadataReplica() {
    return Optional.ofNullable(replicas.findReplica(LogDescriptor.METADATA_LOG_ID))
        .flatMap(LogReplica::getRunningReplica);
  }
}
