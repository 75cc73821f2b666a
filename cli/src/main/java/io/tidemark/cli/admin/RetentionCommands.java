package io.tidemark.cli.admin;

import io.tidemark.api.DecisionLookup;
import io.tidemark.api.JsonObject;
import io.tidemark.api.Results;
import io.tidemark.cli.command.BaseCommand;
import io.tidemark.cli.command.CommandFailure;
import io.tidemark.cli.command.Converters;
import io.tidemark.cli.command.Formats;
import io.tidemark.cli.command.LogCommand;
import io.tidemark.cli.command.PositionOptions;
import io.tidemark.cli.command.RepeatedPerPartition;
import io.tidemark.cli.command.Table;
import io.tidemark.client.PositionToken;
import io.tidemark.client.TidemarkClient;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.Names;
import io.tidemark.protocol.Units;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.Decision;
import io.tidemark.protocol.model.DecisionChain;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code tidemark retention}. */
@Command(name = "retention", description = "Cut logs, and see what holds their floors and why records were deleted.",
    subcommands = {RetentionCommands.Trim.class, RetentionExplainCommand.class, RetentionCommands.ListDecisions.class,
        RetentionCommands.Why.class, RetentionCommands.Export.class, RetentionCommands.Verify.class})
public final class RetentionCommands {
  private RetentionCommands() {}

  @Command(name = "trim", description = "Cut a log to its safe limit now.")
  static final class Trim extends LogCommand implements RepeatedPerPartition {
    @Option(names = "--to", paramLabel = "OFFSET", converter = Converters.NonNegativeConverter.class,
        description = "Cut no further than this offset.")
    private long toOffset = Long.MAX_VALUE;

    @Mixin
    private PositionOptions position = new PositionOptions();

    @Override
    public boolean changesLog() {
      return true;
    }

    @Override
    public Optional<PositionToken> findToken() {
      return position.findToken();
    }

    @Override
    protected void run(TidemarkClient client) {
      Response.Trimmed trimmed = position.getAdmin(client).trimLog(logName, toOffset);
      String change = trimmed.floorOffset() == trimmed.previousFloorOffset()
          ? "The floor stays at offset " + trimmed.floorOffset()
          : "Moved the floor from offset " + trimmed.previousFloorOffset() + " to " + trimmed.floorOffset();
      getOutput().printResult(Results.convertLogResult(logName, trimmed),
          change + (trimmed.limitedBy().isEmpty() ? "." : ", limited by " + trimmed.limitedBy() + "."));
    }
  }

  @Command(name = "decisions", description = "List a log's decision records, oldest first.")
  static final class ListDecisions extends LogCommand implements RepeatedPerPartition {
    @Override
    protected void run(TidemarkClient client) {
      getOutput().printList(client.getAdmin().listDecisions(logName), JsonObject::fromRecord,
          new Table("ID", "TIME", "TYPE", "SUBJECT", "FLOOR", "FREED", "ACTOR", "REASON"),
          (table, decision) -> table.addRow(decision.decisionId(), Formats.formatTime(decision.timeMillis()),
              decision.type(), decision.subject(), decision.floorOffset(), Units.formatSize(decision.freedBytes()),
              decision.actor(), decision.reason()));
    }
  }

  @Command(name = "why", description = "Show the decision that deleted an offset, with its evidence.")
  static final class Why extends LogCommand {
    @Option(names = "--offset", required = true, paramLabel = "OFFSET",
        converter = Converters.NonNegativeConverter.class, description = "A deleted offset.")
    private long offset;

    @Override
    protected void run(TidemarkClient client) {
      Decision decision = DecisionLookup.requireDecision(client.getAdmin(), logName, offset);
      getOutput().printResult(JsonObject.fromRecord(decision),
          "Offset " + offset + " was deleted by decision " + decision.decisionId() + ".\n" + formatEvidence(decision));
    }

    private static String formatEvidence(Decision decision) {
      var table = new Table().addRow("time", Formats.formatTime(decision.timeMillis()))
          .addRow("actor", decision.actor()).addRow("reason", decision.reason())
          .addRow("floor", decision.previousFloorOffset() + " to " + decision.floorOffset())
          .addRow("freed", Units.formatSize(decision.freedBytes()));
      decision.checkpoints().forEach((name, offset) -> table.addRow("checkpoint", name + " at offset " + offset));
      decision.snapshots().forEach(snapshot -> table.addRow("covered by", Formats.describeSnapshot(snapshot)));
      decision.replicasLeftBehind().forEach(nodeId -> table.addRow("left behind", "the replica on node " + nodeId));
      return table.addRow("hash", decision.hash()).formatRows();
    }
  }

  @Command(name = "export", description = "Print a log's decision records as JSON lines, for 'retention verify'.")
  static final class Export extends LogCommand {
    @Override
    protected void run(TidemarkClient client) {
      client.getAdmin().forEachDecision(logName, 1, decision -> getOutput().printJson(JsonObject.fromRecord(decision)));
    }
  }

  @Command(name = "verify", description = "Check the hash chain of exported decision records, without a cluster.")
  static final class Verify extends BaseCommand {
    @Parameters(paramLabel = "FILE", description = "The output of 'retention export'.")
    private Path file;

    @Option(names = "--last-hash", paramLabel = "HEX", description = "The hash that the last record must have. Only "
        + "this detects an export that was cut short or rewritten as a whole.")
    private @Nullable String expectedLastHash;

    @Override
    protected void run() throws IOException {
      List<Decision> decisions = DecisionFile.readDecisions(file);
      Decision last = decisions.getLast();
      Optional<String> defect = DecisionChain.findDefect(decisions).or(() -> DecisionChain.findMissingStart(decisions));
      if (defect.isEmpty() && expectedLastHash != null && !expectedLastHash.equalsIgnoreCase(last.hash())) {
        defect = Optional.of("the last record, decision " + last.decisionId() + ", has the hash " + last.hash()
            + ", not " + Names.quote(expectedLastHash));
      }
      if (defect.isPresent()) {
        throw new CommandFailure(ErrorCode.CORRUPT_DATA.name(), file + ": " + defect.get());
      }
      long firstId = decisions.getFirst().decisionId();
      getOutput().printResult(
          new JsonObject().put("valid", true).put("first_decision_id", firstId)
              .put("last_decision_id", last.decisionId()).put("last_hash", last.hash()),
          "Decisions " + firstId + " to " + last.decisionId() + " form an intact chain that ends in " + last.hash()
              + ".");
    }
  }
}
