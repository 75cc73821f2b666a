package io.tidemark.cli.admin;

import io.tidemark.api.JsonObject;
import io.tidemark.api.Results;
import io.tidemark.cli.command.ClientCommand;
import io.tidemark.cli.command.Converters;
import io.tidemark.cli.command.Formats;
import io.tidemark.cli.command.PartitionOption;
import io.tidemark.cli.command.Table;
import io.tidemark.client.TidemarkAdmin;
import io.tidemark.client.TidemarkClient;
import io.tidemark.protocol.Partitions;
import io.tidemark.protocol.Units;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.RetentionExplanation;
import io.tidemark.protocol.model.RetentionExplanation.Holder;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code tidemark retention explain}. */
@Command(name = "explain", description = "Show what holds a log's floor, when each threshold is reached, what happens "
    + "next, and the commands that release the floor. Without LOG, show one row per log, the fullest first.")
final class RetentionExplainCommand extends ClientCommand {
  private static final int MAX_PRINTED_HOLDERS = 10;
  private static final int MAX_RELEASED_HOLDERS = 3;

  @Parameters(arity = "0..1", paramLabel = "LOG", converter = Converters.LogNameConverter.class,
      description = "The log's name.")
  private @Nullable String logName;
  @Mixin
  private PartitionOption partitionOption = new PartitionOption();

  private record ExplainedLog(String name, RetentionExplanation explanation) {
    JsonObject toJson() {
      return Results.convertLogResult(name, explanation);
    }

    double getUsedFraction() {
      return (double) explanation.usedBytes() / Math.max(1, explanation.budgetBytes());
    }

    String formatUsage() {
      return Units.formatSize(explanation.usedBytes()) + " of " + Units.formatSize(explanation.budgetBytes()) + " ("
          + (int) (100 * getUsedFraction()) + "%)";
    }
  }

  @Override
  protected void runOnSelection(TidemarkClient client) throws IOException, InterruptedException {
    if (logName == null) {
      run(client);
    } else {
      PartitionOption.runForEachPartition(client, getOutput(), partitionOption.qualifyName(logName), name -> {
        logName = name;
        run(client);
      });
    }
  }

  @Override
  protected void run(TidemarkClient client) {
    if (logName == null) {
      explainAllLogs(client.getAdmin());
    } else {
      var log = new ExplainedLog(logName, client.getAdmin().explainRetention(logName));
      getOutput().printResult(log.toJson(), formatDetails(log));
    }
  }

  /** A log that cannot answer does not hide the others; the command fails after printing them. */
  private void explainAllLogs(TidemarkAdmin admin) {
    Map<String, CompletableFuture<ExplainedLog>> requests = new TreeMap<>();
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Response.LogLocation log : admin.listLogs()) {
        requests.put(log.name(), CompletableFuture
            .supplyAsync(() -> new ExplainedLog(log.name(), admin.explainRetention(log.name())), executor));
      }
    }
    List<ExplainedLog> logs = requests.values().stream().filter(request -> !request.isCompletedExceptionally())
        .map(CompletableFuture::join).sorted(Comparator.comparingDouble(ExplainedLog::getUsedFraction).reversed())
        .toList();
    getOutput().printList(logs, ExplainedLog::toJson,
        new Table("LOG", "USED", "FIRST HOLDER", "PINNED", "EVICTION", "REFUSAL", "NEXT"),
        RetentionExplainCommand::addSummaryRow);
    requests.values().removeIf(request -> !request.isCompletedExceptionally());
    if (!requests.isEmpty()) {
      getOutput().printNotice("tidemark: no answer for the logs " + requests.keySet());
      requests.values().forEach(CompletableFuture::join);
    }
  }

  private static void addSummaryRow(Table table, ExplainedLog log) {
    RetentionExplanation explanation = log.explanation();
    Optional<Holder> holder = explanation.holders().stream().findFirst();
    table.addRow(log.name(), log.formatUsage(), holder.map(RetentionExplainCommand::describeHolder).orElse(""),
        holder.map(first -> Units.formatSize(first.pinnedBytes())).orElse(""),
        formatTimeUntil(explanation.millisUntilEviction()), formatTimeUntil(explanation.millisUntilRefusal()),
        explanation.nextAction());
  }

  private static String formatDetails(ExplainedLog log) {
    RetentionExplanation explanation = log.explanation();
    List<String> sections = new ArrayList<>();
    sections.add(new Table().addRow("log", log.name())
        .addRow("used",
            log.formatUsage() + ", appending " + Units.formatSize(explanation.appendBytesPerSecond()) + "/s")
        .addRow("offsets", "floor " + explanation.floorOffset() + ", safe limit " + explanation.safeLimitOffset()
            + ", end " + explanation.endOffset())
        .addRow("next", explanation.nextAction()).formatRows());
    explanation.archive().ifPresent(archive -> sections.add(new Table().addRow("archive", archive.uri())
        .addRow("offsets", "local floor " + archive.localFloorOffset() + ", archived " + archive.archivedOffset())
        .addRow("lag", Units.formatSize(archive.lagBytes()) + ", " + Formats.formatMillis(archive.lagMillis()))
        .formatRows()));
    sections.add(new Table("THRESHOLD", "AT", "REACHED")
        .addRow("cut", Units.formatSize(explanation.retainBytes()), formatTimeUntil(explanation.millisUntilCut()))
        .addRow("eviction", Units.formatSize(explanation.evictionBytes()),
            formatTimeUntil(explanation.millisUntilEviction()))
        .addRow("refusal", Units.formatSize(explanation.refusalBytes()),
            formatTimeUntil(explanation.millisUntilRefusal()))
        .formatRows());
    if (!explanation.holders().isEmpty()) {
      sections.add(formatHolders(explanation.holders()));
    }
    sections.add(formatChoices(log));
    return String.join("\n\n", sections);
  }

  /** Lists the first holder, and each other one that would still prevent a cut to retain-bytes without it. */
  private static String formatChoices(ExplainedLog log) {
    List<Holder> holders = log.explanation().holders();
    List<String> lines = new ArrayList<>();
    holders.stream().limit(MAX_RELEASED_HOLDERS).filter(holder -> holder.offset() == holders.getFirst().offset()
        || holder.pinnedBytes() > log.explanation().retainBytes()).forEach(holder -> {
          lines.add(describeChoice(holder));
          holder.commands().forEach(command -> lines.add("  " + command));
        });
    lines.add("To give the log more space, if other logs can release it:");
    lines.add("  tidemark log update " + Partitions.getLogName(log.name()) + " --set max-bytes=SIZE");
    return String.join("\n", lines);
  }

  private static String describeChoice(Holder holder) {
    if (holder.type() == RetentionExplanation.Type.ARCHIVE) {
      return "Uploads resume by themselves once the store is available. " + (holder.commands().isEmpty()
          ? "Archiving cannot be stopped while a consumer or snapshot needs records that only the archive has."
          : "To stop archiving, and delete the records that only the archive has:");
    }
    if (holder.type() != RetentionExplanation.Type.SNAPSHOT) {
      return "To release consumer " + holder.name() + " (evict with --dry-run shows the effect first):";
    }
    if (holder.commands().isEmpty()) {
      return "A cut would delete records that this log must keep, such as the values of a compacted topic's keys.";
    }
    return "To allow cuts "
        + (holder.exists() ? "past offset " + holder.offset() + ", publish a newer" : "at all, publish a")
        + " snapshot"
        + (holder.name().isEmpty() ? ", or declare that readers keep no state:" : " of kind " + holder.name() + ":");
  }

  private static String formatHolders(List<Holder> holders) {
    var table = new Table("HOLDER", "TYPE", "OFFSET", "PINNED", "LAG", "TREND", "OWNER");
    holders.stream().limit(MAX_PRINTED_HOLDERS).forEach(holder -> table.addRow(formatName(holder), holder.type(),
        holder.offset(), Units.formatSize(holder.pinnedBytes()), Formats.formatMillis(holder.lagMillis()),
        holder.trend() == RetentionExplanation.Trend.UNKNOWN ? null : holder.trend(), holder.owner()));
    int omittedCount = holders.size() - MAX_PRINTED_HOLDERS;
    return table.formatRows() + (omittedCount > 0 ? "\n(" + omittedCount + " more; --json lists all)" : "");
  }

  private static String describeHolder(Holder holder) {
    if (holder.type() == RetentionExplanation.Type.ARCHIVE) {
      return holder.name();
    }
    return holder.type() == RetentionExplanation.Type.SNAPSHOT
        ? ((holder.exists() ? "snapshot " : "missing snapshot ") + holder.name()).strip()
        : "consumer " + holder.name();
  }

  private static String formatName(Holder holder) {
    return (holder.name().isEmpty() ? "any kind" : holder.name()) + (holder.exists() ? "" : " (none published)");
  }

  private static String formatTimeUntil(Optional<Long> millis) {
    return millis.map(value -> value == 0 ? "now" : "in " + Formats.formatMillis(value)).orElse("");
  }
}
