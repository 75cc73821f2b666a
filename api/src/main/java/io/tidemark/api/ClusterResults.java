package io.tidemark.api;

import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.Address;
import io.tidemark.protocol.model.NodeState;
import io.tidemark.protocol.model.NodeSummary;
import io.tidemark.protocol.model.ProxyInfo;

/** The JSON form of nodes and moves. */
public final class ClusterResults {
  private ClusterResults() {}

  /** {@code controllerId} is 0 if no controller answered; the figures that only it has are then null. */
  public static JsonObject convertNode(NodeSummary summary, int controllerId) {
    boolean confirmed = controllerId != 0;
    return JsonObject.fromRecord(summary.node()).put("state", summary.state())
        .put("up", summary.state() == NodeState.REMOVED ? null : summary.isUp())
        .put("down_since_millis", summary.isUp() ? null : summary.downSinceMillis())
        .put("repair_at_millis", summary.repairAtMillis() == 0 ? null : summary.repairAtMillis())
        .put("capacity_bytes", summary.capacityBytes()).put("used_bytes", confirmed ? summary.usedBytes() : null)
        .put("replica_count", summary.replicaCount()).put("leader_count", confirmed ? summary.leaderCount() : null)
        .put("leader_bytes_per_second", confirmed ? summary.leaderBytesPerSecond() : null)
        .put("metadata_voter", summary.metadataVoter()).put("controller", summary.node().nodeId() == controllerId)
        .put("confirmed", confirmed);
  }

  public static JsonObject convertMoves(Response.MoveList list) {
    return JsonObject.fromRecord(list).put("blocked_by", list.blockedBy().isEmpty() ? null : list.blockedBy());
  }

  /** Returns where a log is or is moving to. */
  public static JsonObject convertPlacement(Response.LogLocation location, boolean finished) {
    return Results.convertLocation(location).put("read_replica_ids", location.readReplicaIds()).put("finished",
        finished);
  }

  /** Returns one line of {@code proxy list}. */
  public static JsonObject convertProxy(ProxyInfo proxy) {
    return new JsonObject().put("address", proxy.address().toString()).put("rack", proxy.rack())
        .put("state", proxy.getState()).put("silent_millis", proxy.silentMillis())
        .put("reader_count", proxy.readerCount()).put("lag_records", proxy.lagRecords())
        .put("staleness_millis", proxy.stalenessMillis())
        .put("cache_bytes", proxy.usage().memoryBytes() + proxy.usage().diskBytes())
        .put("cache_disk_bytes", proxy.usage().diskBytes())
        .put("readers", proxy.usage().readers().stream()
            .map(reader -> new JsonObject().put("log", reader.logName())
                .put("consumer", reader.consumerName().isEmpty() ? null : reader.consumerName())
                .put("reader_count", reader.readerCount()).put("lag_records", reader.lagRecords()))
            .toList())
        .put("http_address", proxy.httpAddress().map(Address::toString).orElse(null))
        .put("kafka_address", proxy.kafkaAddress().map(Address::toString).orElse(null));
  }
}
