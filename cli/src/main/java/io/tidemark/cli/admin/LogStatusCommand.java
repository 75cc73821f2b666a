package io.tidemark.cli.admin;

import io.tidemark.api.Results;
import io.tidemark.cli.command.LogCommand;
import io.tidemark.cli.command.RepeatedPerPartition;
import io.tidemark.cli.command.Table;
import io.tidemark.client.LogStatus;
import io.tidemark.client.TidemarkClient;
import io.tidemark.protocol.Units;
import io.tidemark.protocol.model.Membership;
import io.tidemark.protocol.model.MembershipStatus;
import io.tidemark.protocol.model.NodeInfo;
import io.tidemark.protocol.model.ReplicaStatus;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import picocli.CommandLine.Command;

/** {@code tidemark log status}. */
@Command(name = "status", description = "Show a log's leader and the watermarks of each replica. Without a majority, "
    + "show what each replica waits for.")
final class LogStatusCommand extends LogCommand implements RepeatedPerPartition {
  @Override
  protected void run(TidemarkClient client) {
    LogStatus status = client.getAdmin().getLogStatus(logName);
    Optional<Integer> leaderId = Optional.of(status.leaderId()).filter(nodeId -> nodeId != 0);
    Optional<Long> commitOffset = Optional.of(status.commitOffset()).filter(_ -> status.confirmed());
    List<LogStatus.Replica> replicas = status.replicas().stream()
        .sorted(Comparator.comparingInt(replica -> replica.node().nodeId())).toList();
    Table summary = new Table().addRow("log", logName)
        .addRow("leader", leaderId.map(nodeId -> "node " + nodeId).orElse("none"))
        .addRow("term", status.term())
        .addRow("commit offset", commitOffset.map(String::valueOf).orElse("unknown: no majority answered"))
        .addRow("visible offset", status.visibleOffset())
        .addRow("floor offset", status.floorOffset());
    status.findArchivedOffset().ifPresent(
        offset -> summary.addRow("local floor offset", status.getLocalFloorOffset()).addRow("archived offset", offset));
    status.getLostRanges().ranges().forEach(range -> summary.addRow("lost offsets",
        "[" + range.fromOffset() + ", " + range.toOffset() + "), by decision " + range.decisionId()));
    status.findMembership().filter(membership -> membership.membership().isChanging())
        .ifPresent(membership -> summary.addRow("moving to", describeChange(membership)));
    getOutput().printResult(Results.convertLogStatus(status),
        summary.formatRows() + "\n\n" + formatReplicas(status, replicas));
  }

  private static String describeChange(MembershipStatus status) {
    return "voters " + status.membership().targetVoters() + ", " + Units.formatSize(status.remainingBytes())
        + " left to copy" + (status.waitingFor().isEmpty() ? "" : "; " + status.waitingFor());
  }

  private static String formatReplicas(LogStatus status, List<LogStatus.Replica> replicas) {
    var table = new Table("NODE", "RACK", "ROLE", "STATE", "DURABLE", "VISIBLE", "FLOOR", "SIZE");
    var notes = new StringBuilder();
    for (LogStatus.Replica replica : replicas) {
      NodeInfo node = replica.node();
      Membership.Role role = status.findRole(node.nodeId()).orElse(null);
      replica.status().ifPresentOrElse(
          report -> table.addRow(node.nodeId(), node.rack(), role, report.state(), report.durableOffset(),
              report.visibleOffset(), report.floorOffset(), Units.formatSize(report.usedBytes())),
          () -> table.addRow(node.nodeId(), node.rack(), role, Results.UNREACHABLE, null, null, null, null));
      String note = replica.status().map(ReplicaStatus::waitingFor).orElse(replica.problem());
      if (!note.isEmpty()) {
        notes.append("\nnode ").append(node.nodeId()).append(": ").append(note);
      }
    }
    return table.formatRows() + (notes.isEmpty() ? "" : "\n" + notes);
  }
}
