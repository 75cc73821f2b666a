package io.tidemark.server.controller;

import io.tidemark.client.internal.Failures;
import io.tidemark.core.consensus.RaftReplica;
import io.tidemark.core.log.LogDescriptor;
import io.tidemark.core.replica.Replica;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.message.ControllerRequest;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.Response;
import io.tidemark.server.loop.EventLoopContext;
import io.tidemark.server.metadata.MetadataLog;
import io.tidemark.server.replica.LogReplica;
import io.tidemark.server.replica.ReplicaManager;
import io.tidemark.server.runtime.NodeEnvironment;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a controller while this node leads the metadata log. Used only on that log's event loop. */
public final class ControllerHost {
  private static final Logger LOGGER = LoggerFactory.getLogger(ControllerHost.class);

  private record Run(long term, ControllerContext context, CompletableFuture<Controller> started) {
    void runWithController(Consumer<Controller> task) {
      if (started.state() == Future.State.SUCCESS) {
        context.runGuarded(() -> task.accept(started.resultNow()));
      }
    }

    void stopController() {
      context.metadataLog.detach();
      context.eventLoop.execute(() -> {
        context.close();
        started.thenAccept(Controller::close);
      });
    }
  }

  private final ReplicaManager replicas;
  private final MetadataLog metadataLog;
  private final int formatVersion;
  /** Created when this node first leads. */
  private @Nullable EventLoopContext controllerLoop;
  private @Nullable Run run;
  private boolean closed;

  public ControllerHost(ReplicaManager replicas, MetadataLog metadataLog, NodeEnvironment environment) {
    this.replicas = replicas;
    this.metadataLog = metadataLog;
    formatVersion = environment.formatVersion();
  }

  /** Call it a few times a second. */
  public void onTick() {
    updateRun();
    Run current = run;
    if (current != null) {
      current.context().metadataLog.refreshLocation();
      current.context().eventLoop.execute(() -> current.runWithController(Controller::onTick));
    }
  }

  public void onCatalogChanged() {
    Run current = run;
    if (current != null) {
      current.context().metadataLog
          .sendUpdates(changes -> current.runWithController(controller -> controller.onCatalogChanged(changes)));
    }
  }

  public CompletableFuture<Response> handleRequest(ControllerRequest request) {
    updateRun();
    Run current = run;
    if (current == null) {
      return CompletableFuture.completedFuture(findMetadataReplica().map(Replica::createNotLeaderFailure)
          .orElse(Failure.of(ErrorCode.REPLICA_UNAVAILABLE,
              "node " + replicas.getConfig().nodeId() + " does not run the metadata log")));
    }
    return current.started().thenComposeAsync(controller -> controller.handleRequest(request),
        current.context().eventLoop);
  }

  public void close() {
    closed = true;
    updateRun();
    if (controllerLoop != null) {
      controllerLoop.client().close();
    }
  }

  private void updateRun() {
    long term = findMetadataReplica().map(Replica::getRaft).filter(raft -> !closed && raft.getLeader() != null)
        .map(RaftReplica::getTerm).orElse(0L);
    if (run != null && (run.term() != term || run.context().isClosed())) {
      run.stopController();
      run = null;
    }
    if (run == null && term > 0) {
      run = startRun(term);
    }
  }

  private Run startRun(long term) {
    EventLoopContext metadataLoop = replicas.getLoopContext(LogDescriptor.METADATA_LOG_ID);
    if (controllerLoop == null) {
      controllerLoop = metadataLoop.createPrivateContext(replicas.getClock());
    }
    var context = new ControllerContext(replicas,
        new CatalogMirror(metadataLog, metadataLoop, controllerLoop.eventLoop()), controllerLoop, formatVersion);
    CompletableFuture<Controller> started = new CompletableFuture<>();
    context.eventLoop.execute(() -> context.openSession().thenApply(epoch -> Controller.startController(context, epoch))
        .whenComplete((controller, error) -> {
          if (error == null) {
            started.complete(controller);
            return;
          }
          if (Failures.unwrapFailure(error).code() == ErrorCode.INTERNAL_ERROR) {
            LOGGER.error("the controller failed and starts over", error);
          } else if (!context.isClosed()) {
            LOGGER.warn("the controller cannot start, retrying: {}", error.toString());
          }
          context.close();
          started.completeExceptionally(ControllerContext.createClosedException());
        }));
    return new Run(term, context, started);
  }

  private Optional<Replica> findMetadataReplica() {
    return Optional.ofNullable(replicas.findReplica(LogDescriptor.METADATA_LOG_ID))
        .flatMap(LogReplica::getRunningReplica);
  }
}
