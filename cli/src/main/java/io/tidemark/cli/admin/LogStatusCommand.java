package io.tidemark.cli.admin;

import io.tidemark.cli.JsonObject;
import io.tidemark.cli.LogCommand;
import io.tidemark.cli.Table;
import io.tidemark.client.LogStatus;
import io.tidemark.client.TidemarkClient;
import io.tidemark.protocol.Units;
import io.tidemark.protocol.model.NodeInfo;
import io.tidemark.protocol.model.ReplicaStatus;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import picocli.CommandLine.Command;

/** {@code tidemark log status}. */
@Command(name = "status", description = "Show a log's leader and the watermarks of each replica. Without a majority, "
    + "show what each replica waits for.")
final class LogStatusCommand extends LogCommand {
  private static final String UNREACHABLE = "unreachable";

  @Override
  protected void run(TidemarkClient client) {
    LogStatus status = client.getAdmin().getLogStatus(logName);
    Optional<Integer> leaderId = Optional.of(status.leaderId()).filter(nodeId -> nodeId != 0);
    Optional<Long> commitOffset = Optional.of(status.commitOffset()).filter(_ -> status.confirmed());
    List<LogStatus.Replica> replicas = status.replicas().stream()
        .sorted(Comparator.comparingInt(replica -> replica.node().nodeId())).toList();
    JsonObject result = createResult().putAll(JsonObject.fromRecord(status)).put("leader_id", leaderId)
        .put("commit_offset", commitOffset)
        .put("replicas", replicas.stream().map(LogStatusCommand::convertReplica).toList());
    String summary = new Table().addRow("log", logName)
        .addRow("leader", leaderId.map(nodeId -> "node " + nodeId).orElse("none"))
        .addRow("term", status.term())
        .addRow("commit offset", commitOffset.map(String::valueOf).orElse("unknown: no majority answered"))
        .addRow("visible offset", status.visibleOffset())
        .addRow("floor offset", status.floorOffset()).formatRows();
    getOutput().printResult(result, summary + "\n\n" + formatReplicas(replicas));
  }

  private static JsonObject convertReplica(LogStatus.Replica replica) {
    Optional<ReplicaStatus> status = replica.status();
    return JsonObject.fromRecord(replica.node())
        .put("state", status.map(report -> JsonObject.formatEnum(report.state())).orElse(UNREACHABLE))
        .put("term", status.map(ReplicaStatus::term))
        .put("durable_offset", status.map(ReplicaStatus::durableOffset))
        .put("commit_offset", status.map(ReplicaStatus::commitOffset))
        .put("visible_offset", status.map(ReplicaStatus::visibleOffset))
        .put("floor_offset", status.map(ReplicaStatus::floorOffset))
        .put("first_stored_offset", status.map(ReplicaStatus::firstStoredOffset))
        .put("used_bytes", status.map(ReplicaStatus::usedBytes))
        .put("waiting_for", status.map(ReplicaStatus::waitingFor).filter(text -> !text.isEmpty()))
        .put("problem", Optional.of(replica.problem()).filter(text -> !text.isEmpty()));
  }

  private static String formatReplicas(List<LogStatus.Replica> replicas) {
    var table = new Table("NODE", "RACK", "STATE", "DURABLE", "VISIBLE", "FLOOR", "SIZE");
    var notes = new StringBuilder();
    for (LogStatus.Replica replica : replicas) {
      NodeInfo node = replica.node();
      replica.status().ifPresentOrElse(
          report -> table.addRow(node.nodeId(), node.rack(), report.state(), report.durableOffset(),
              report.visibleOffset(), report.floorOffset(), Units.formatSize(report.usedBytes())),
          () -> table.addRow(node.nodeId(), node.rack(), UNREACHABLE, null, null, null, null));
      String note = replica.status().map(ReplicaStatus::waitingFor).orElse(replica.problem());
      if (!note.isEmpty()) {
        notes.append("\nnode ").append(node.nodeId()).append(": ").append(note);
      }
    }
    return table.formatRows() + (notes.isEmpty() ? "" : "\n" + notes);
  }
}
