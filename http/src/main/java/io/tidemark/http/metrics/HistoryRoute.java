package io.tidemark.http.metrics;

import io.tidemark.api.JsonObject;
import io.tidemark.api.Results;
import io.tidemark.api.TextArguments;
import io.tidemark.client.TidemarkException;
import io.tidemark.http.routing.Call;
import io.tidemark.http.routing.Route;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.FormatVersion;
import io.tidemark.protocol.message.NodeRequest;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.message.StatusResponse;
import io.tidemark.protocol.model.HistoryPoint;
import io.tidemark.protocol.model.NodeInfo;
import io.tidemark.server.Node;
import io.tidemark.server.metrics.HistoryPoints;
import io.tidemark.server.security.Permission;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** A log's last hour, combined from those of its replicas that answer. It needs no majority. */
public record HistoryRoute(Node node) {
  private static final Duration REPLICA_TIMEOUT = Duration.ofSeconds(1);

  public Route getRoute() {
    return Route.of("GET /api/v1/logs/{log}/history", this::sendHistory).withQuery("from_time");
  }

  private void sendHistory(Call call) {
    call.requirePermission(new Permission.Describe(call.getLogName()));
    long nowMillis = System.currentTimeMillis();
    long fromMillis = Math.max(nowMillis - HistoryPoints.RETENTION_MILLIS,
        call.getArguments().findValue("from_time", TextArguments::parseTime).map(Instant::toEpochMilli).orElse(0L));
    Response.LogLocation location = call.getAdmin().resolveLog(call.getLogName());
    if (node.getNodeDirectory().getClusterFormat() < FormatVersion.V3) {
      throw TidemarkException.of(ErrorCode.UNSUPPORTED_VERSION,
          "the history of a log needs format 3; upgrade every node");
    }
    Map<Integer, CompletableFuture<Response>> responses = new TreeMap<>();
    for (NodeInfo replica : location.replicas()) {
      responses.put(replica.nodeId(), node.getClient().callNode(replica,
          new NodeRequest.GetHistory(location.logId(), fromMillis), REPLICA_TIMEOUT));
    }
    List<HistoryPoint> points = new ArrayList<>();
    List<Integer> unreachableIds = new ArrayList<>();
    responses.forEach((nodeId, response) -> {
      if (response.join() instanceof StatusResponse.History history) {
        points.addAll(history.points());
      } else {
        unreachableIds.add(nodeId);
      }
    });
    call.sendObject(Results.createLogResult(call.getLogName()).put("log_id", location.logId())
        .put("from_millis", fromMillis).put("to_millis", nowMillis)
        .put("node_ids", responses.keySet().stream().filter(id -> !location.readReplicaIds().contains(id)).toList())
        .put("unreachable_node_ids", unreachableIds)
        .put("points",
            HistoryTimeline.combinePoints(points, fromMillis).stream().map(HistoryRoute::convertSpan).toList()));
  }

  private static JsonObject convertSpan(HistoryTimeline.Span span) {
    HistoryPoint point = span.point();
    double seconds = (point.endMillis() - point.startMillis()) / 1e3;
    return new JsonObject().put("start_millis", span.startMillis()).put("end_millis", span.endMillis())
        .put("leader_id", point.leaderId() == 0 ? null : point.leaderId())
        .put("records_per_second", Math.round(1e3 * point.recordCount() / seconds) / 1e3)
        .put("bytes_per_second", Math.round(point.byteCount() / seconds)).put("latency", point.latency())
        .put("replica_lags", point.replicaLags()).put("consumer_lags", point.consumerLags());
  }
}
