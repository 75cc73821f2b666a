package io.tidemark.cli.admin;

import io.tidemark.api.JsonObject;
import io.tidemark.api.Results;
import io.tidemark.cli.command.ClientCommand;
import io.tidemark.cli.command.Converters;
import io.tidemark.cli.command.LogCommand;
import io.tidemark.cli.command.Output;
import io.tidemark.cli.command.PositionOptions;
import io.tidemark.cli.command.Table;
import io.tidemark.client.TidemarkClient;
import io.tidemark.protocol.Units;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.LogSettings;
import io.tidemark.protocol.model.NodeInfo;
import io.tidemark.protocol.model.ReplicaStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code tidemark log}. */
@Command(name = "log", description = "Create, inspect, change and delete logs.",
    subcommands = {LogCommands.Create.class, LogCommands.ListLogs.class, LogStatusCommand.class,
        LogCommands.ShowSettings.class, LogCommands.Update.class, LogCommands.Delete.class,
        RestoreCommands.RestoreLog.class,
        LogCommands.TransferLeadership.class, LogCommands.TrustDisks.class, ReplicaCommands.Move.class,
        ReplicaCommands.AddReadReplica.class, ReplicaCommands.RemoveReadReplica.class})
public final class LogCommands {
  private static final String SET_DESCRIPTION = "A log setting: max-bytes, retain-bytes, segment-bytes, "
      + "max-record-bytes, snapshot-policy (required or position), snapshot-kinds, snapshots-per-kind, "
      + "snapshot-bytes, archive-uri, archive-interval, archive-retain, key-conditions or "
      + "allow-non-idempotent. Repeatable.";

  private LogCommands() {}

  @Command(name = "create", description = "Create a log, and return once it accepts appends.")
  static final class Create extends LogCommand {
    @Option(names = "--set", paramLabel = "KEY=VALUE", description = SET_DESCRIPTION)
    private List<String> assignments = new ArrayList<>();

    @Option(names = "--first-offset", paramLabel = "OFFSET", converter = Converters.NonNegativeConverter.class,
        description = "The offset of the first record. Default: the end of the deleted log of that name, or else 0. "
            + "With a lower one, a reader of the deleted log can skip records.")
    private @Nullable Long firstOffset;

    @Option(names = "--partitions", paramLabel = "N",
        description = "Create 1 to 4096 partitions, which each have these settings. The count never changes.")
    private @Nullable Integer partitionCount;

    @Override
    protected void run(TidemarkClient client) {
      Map<String, String> changes = parseAssignments(assignments);
      LogSettings settings = LogSettings.DEFAULTS.withChanges(changes);
      Response.LogLocation location;
      if (partitionCount != null) {
        location =
            client.getAdmin().createPartitionedLog(logName, partitionCount, changes, Optional.ofNullable(firstOffset));
      } else {
        location = firstOffset == null
            ? client.getAdmin().createLog(logName, changes)
            : client.getAdmin().createLog(logName, changes, firstOffset);
      }
      Optional<String> notice = Results.findCreationNotice(logName, settings);
      getOutput().printResult(Results.convertCreatedLog(location, settings),
          "Created log " + logName
              + (partitionCount == null ? " on nodes " + formatReplicas(location)
                  : " with " + partitionCount + " partition(s)")
              + "."
              + (location.firstOffset() == 0 ? "" : " Its first offset is " + location.firstOffset() + ".")
              + notice.map(text -> "\n" + text).orElse(""));
    }
  }

  @Command(name = "list", description = "List the logs.")
  static final class ListLogs extends ClientCommand {
    @Override
    protected void run(TidemarkClient client) {
      getOutput().printList(client.getAdmin().listLogs(), Results::convertLocation,
          new Table("LOG", "ID", "REPLICAS"),
          (table, log) -> table.addRow(log.name(), log.logId(), formatReplicas(log)));
    }
  }

  @Command(name = "settings", description = "Show a log's settings and byte budget.")
  static final class ShowSettings extends LogCommand {
    @Override
    protected void run(TidemarkClient client) {
      printSettings(getOutput(), createResult(), client.getAdmin().getSettings(logName));
    }
  }

  @Command(name = "update", description = "Change a log's settings.")
  static final class Update extends LogCommand {
    @Option(names = "--set", required = true, paramLabel = "KEY=VALUE", description = SET_DESCRIPTION)
    private List<String> assignments;

    @Mixin
    private PositionOptions position = new PositionOptions();

    @Override
    protected void run(TidemarkClient client) {
      Map<String, String> changes = parseAssignments(assignments);
      LogSettings.DEFAULTS.withChanges(changes);
      printSettings(getOutput(), createResult(), position.getAdmin(client).updateSettings(logName, changes));
    }
  }

  @Command(name = "delete", description = "Delete a log and its records. Refused while consumers are registered.")
  static final class Delete extends LogCommand {
    @Mixin
    private PositionOptions position = new PositionOptions();

    @Override
    protected void run(TidemarkClient client) {
      position.getAdmin(client).deleteLog(logName);
      getOutput().printResult(Results.convertDeletedLog(logName), "Deleted log " + logName + ".");
    }
  }

  @Command(name = "transfer-leadership", description = "Start to hand a log's leadership to another replica.")
  static final class TransferLeadership extends LogCommand {
    @Option(names = "--node", paramLabel = "N", converter = Converters.NodeIdConverter.class,
        description = "The new leader. Default: the most current follower.")
    private int nodeId;

    @Override
    protected void run(TidemarkClient client) {
      client.getAdmin().transferLeadership(logName, nodeId);
      getOutput().printResult(Results.convertStartedTransfer(logName),
          "Started the transfer; 'tidemark log status " + logName + "' shows the result.");
    }
  }

  @Command(name = "trust-disks", description = "Make recovering replicas active without proof that their disks are "
      + "current, and record that decision. The log continues from the most complete reachable copy, and loses the "
      + "acknowledged records which that lacks.")
  static final class TrustDisks extends LogCommand {
    @Option(names = "--reason", required = true, paramLabel = "TEXT", converter = Converters.ReasonConverter.class,
        description = "Why, for the decision record.")
    private String reason;

    @Option(names = "--node", paramLabel = "N", split = ",", converter = Converters.NodeIdConverter.class,
        description = "The replicas to trust. Default: all that are reachable, if one of them has its data.")
    private List<Integer> nodeIds = new ArrayList<>();

    @Override
    protected void run(TidemarkClient client) {
      List<ReplicaStatus> trusted = client.getAdmin().trustDisks(logName, nodeIds, reason);
      List<Integer> trustedIds = trusted.stream().map(ReplicaStatus::nodeId).toList();
      getOutput().printResult(createResult().put("trusted_node_ids", trustedIds), trusted.isEmpty()
          ? "The log has a leader; no further disk was trusted."
          : "Trusted the disks of nodes " + trustedIds + ".");
    }
  }

  private static String formatReplicas(Response.LogLocation location) {
    return location.replicas().stream().map(NodeInfo::nodeId).sorted().map(String::valueOf)
        .collect(Collectors.joining(","));
  }

  private static void printSettings(Output output, JsonObject result, Response.Settings response) {
    var table = new Table();
    response.settings().toMap().forEach((key, value) -> table.addRow(key,
        key.endsWith("-bytes") && value.matches("\\d+") ? Units.formatSize(Long.parseLong(value)) : value));
    table.addRow("budget", Units.formatSize(response.budgetBytes()));
    output.printResult(result.putAll(JsonObject.fromRecord(response)), table.formatRows());
  }
}
