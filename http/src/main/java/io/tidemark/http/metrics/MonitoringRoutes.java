package io.tidemark.http.metrics;

import io.netty.handler.codec.http.HttpResponseStatus;
import io.tidemark.api.JsonObject;
import io.tidemark.http.routing.Call;
import io.tidemark.http.routing.Route;
import io.tidemark.protocol.model.Grant;
import io.tidemark.protocol.model.ReplicaStatus;
import io.tidemark.server.Node;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.metrics.Meters;
import io.tidemark.server.metrics.ReplicaSample;
import io.tidemark.server.security.Permission;
import java.io.IOException;
import java.util.List;

/** {@code /metrics} and {@code /ready}. Both describe this node alone. */
public final class MonitoringRoutes {
  private final NodeConfig config;
  private final Node node;
  private volatile boolean hasCatalog;

  public MonitoringRoutes(NodeConfig config, Node node) {
    this.config = config;
    this.node = node;
  }

  public List<Route> listRoutes() {
    return List.of(Route.of("GET /metrics", this::sendMetrics),
        Route.of("GET /ready", this::sendReadiness).withoutAuthentication());
  }

  private void sendMetrics(Call call) throws IOException {
    call.requirePermission(new Permission.Describe(Grant.WILDCARD));
    Meters meters = node.getSampler().sumMeters();
    List<ReplicaSample> samples = node.getSampler().sampleReplicas();
    NodeMetrics.writeMetrics(call.getExchange().startResponse(HttpResponseStatus.OK, NodeMetrics.CONTENT_TYPE), config,
        meters, node, samples);
  }

  /** It names no log, because it is served without authentication. */
  private void sendReadiness(Call call) {
    // The catalog comes first, since it starts the replicas. Once it has been read, logs do not depend on it.
    if (!hasCatalog && node.getSampler().readCatalog()) {
      hasCatalog = true;
    }
    List<ReplicaStatus> replicas = node.getSampler().listStatuses();
    long waitingCount = replicas.stream()
        .filter(status -> !status.waitingFor().isEmpty()).count();
    boolean ready = hasCatalog && waitingCount == 0;
    call.sendObject(ready ? HttpResponseStatus.OK : HttpResponseStatus.SERVICE_UNAVAILABLE,
        new JsonObject().put("ready", ready).put("node_id", config.nodeId()).put("has_catalog", hasCatalog)
            .put("replica_count", replicas.size()).put("waiting_replica_count", waitingCount));
  }
}
