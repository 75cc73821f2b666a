package io.tidemark.server.replica;

import io.tidemark.protocol.message.NodeRequest;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.ReplicaStatus;
import io.tidemark.server.loop.EventLoopContext;
import io.tidemark.server.metrics.Meters;
import io.tidemark.server.metrics.ReplicaSample;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;

/**
 * Reads a node's replicas and meters on the event loops that own them. Sampling sends no message and wakes no idle log.
 * The methods block, so never call them on an event loop.
 */
public final class NodeSampler {
  /** So many samples delay the appends on one loop by a fraction of a millisecond. */
  private static final int SAMPLES_PER_ROUND = 16;
  private static final long TIMEOUT_SECONDS = 5;

  private final ReplicaManager replicas;
  private final List<EventLoopContext> loops;

  public NodeSampler(ReplicaManager replicas) {
    this.replicas = replicas;
    loops = replicas.getLoopContexts();
  }

  /** Brings the node's list of logs up to date, and returns false if the metadata log does not answer. */
  public boolean readCatalog() {
    return awaitResult(replicas.getServices().serviceLoop().client().callNode(replicas.getConfig().getOwnNode(),
        new NodeRequest.ListLogs(0, 1, 0), Duration.ofSeconds(1))) instanceof Response.LogList;
  }

  /** Runs {@code update} on the loop that owns one set of meters. Unlike the other methods, it does not block. */
  public void updateMeters(Consumer<Meters> update) {
    EventLoopContext loop = replicas.getServices().serviceLoop();
    loop.eventLoop().execute(() -> update.accept(loop.meters()));
  }

  public Meters sumMeters() {
    Meters total = new Meters();
    for (EventLoopContext loop : loops) {
      awaitResult(CompletableFuture.runAsync(() -> total.addAll(loop.meters()), loop.eventLoop()));
    }
    return total;
  }

  public List<ReplicaStatus> listStatuses() {
    return queryReplicas(LogReplica::getStatus);
  }

  public List<ReplicaSample> sampleReplicas() {
    return queryReplicas(LogReplica::takeSample);
  }

  private <T> List<T> queryReplicas(Function<LogReplica, T> query) {
    List<T> results = new ArrayList<>();
    replicas.listReplicas().stream().collect(Collectors.groupingBy(LogReplica::getEventLoop))
        .forEach((eventLoop, members) -> members.stream().gather(Gatherers.windowFixed(SAMPLES_PER_ROUND))
            .forEach(round -> results.addAll(
                awaitResult(CompletableFuture.supplyAsync(() -> round.stream().map(query).toList(), eventLoop)))));
    return results;
  }

  private static <T> T awaitResult(CompletableFuture<T> result) {
    return result.orTimeout(TIMEOUT_SECONDS, TimeUnit.SECONDS).join();
  }
}
