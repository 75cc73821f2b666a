package io.tidemark.cli.stream;

import io.tidemark.api.JsonObject;
import io.tidemark.api.Results;
import io.tidemark.archive.ArchiveAudit;
import io.tidemark.archive.ArchiveKeys;
import io.tidemark.archive.ArchiveReader;
import io.tidemark.archive.ArchiveVerifier;
import io.tidemark.archive.InstanceSelector;
import io.tidemark.archive.Manifest;
import io.tidemark.archive.Retirement;
import io.tidemark.archive.Succession;
import io.tidemark.archive.store.ArchiveException;
import io.tidemark.cli.command.ArchiveOptions;
import io.tidemark.cli.command.BaseCommand;
import io.tidemark.cli.command.CommandFailure;
import io.tidemark.cli.command.Converters;
import io.tidemark.cli.command.DamagedLogs;
import io.tidemark.cli.command.FilterOptions;
import io.tidemark.cli.command.PartitionOption;
import io.tidemark.client.LogRecord;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.Names;
import io.tidemark.protocol.Partitions;
import io.tidemark.protocol.Units;
import io.tidemark.protocol.record.RecordMatcher;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code tidemark archive}. */
@Command(name = "archive", description = "Verify, read and maintain an archive, without a cluster.",
    subcommands = {ArchiveCommands.Verify.class, ArchiveCommands.Read.class, ArchiveCommands.Retire.class})
public final class ArchiveCommands {
  private ArchiveCommands() {}

  @Command(name = "verify", description = "Read every entry, state checkpoint, stored snapshot and decision that a "
      + "reader or a restore needs, and check them. Fails at the end if any object is missing or damaged.")
  static final class Verify extends BaseCommand implements ArchiveAudit.Listener {
    @Parameters(arity = "0..1", paramLabel = "LOG", converter = Converters.LogNameConverter.class,
        description = "The log's name. Default: all.")
    private @Nullable String logName;

    @Mixin
    private ArchiveOptions archive = new ArchiveOptions();

    private @Nullable DamagedLogs damagedLogs;
    private int instanceCount;

    @Override
    protected void run() {
      var damaged = new DamagedLogs(getOutput());
      damagedLogs = damaged;
      archive.useArchive(reader -> new ArchiveAudit(reader, archive.createSelector(reader), this)
          .verifyLogs(Optional.ofNullable(logName)));
      damaged.requireNone();
      if (instanceCount == 0) {
        throw archive.createNoMatchFailure();
      }
    }

    @Override
    public void onVerified(ArchiveVerifier.Report report) {
      printInstance(JsonObject.fromRecord(report).put("valid", true),
          "Verified " + report.log() + " (instance " + report.instance() + "): offsets [" + report.floorOffset() + ", "
              + report.endOffset() + "), " + Units.formatSize(report.entryBytes()) + ", " + report.snapshotCount()
              + " stored snapshot(s), " + report.decisionCount() + " decision(s).");
    }

    @Override
    public void onAbandoned(ArchiveKeys keys) {
      printInstance(Results.createLogResult(keys.logName()).put("instance", keys.instance()).put("valid", false),
          "Skipped " + keys.logName() + " (instance " + keys.instance() + "), which cannot be restored: its pin was "
              + "removed, as after a drill, and its source has been cut.");
    }

    @Override
    public void onDamaged(String damagedName, ArchiveException damage) {
      Objects.requireNonNull(damagedLogs).recordDamage(damagedName, damage);
    }

    private void printInstance(JsonObject result, String text) {
      instanceCount++;
      getOutput().printResult(result, text);
      getOutput().flush();
    }
  }

  @Command(name = "read", description = "Print archived records, in the format of 'tidemark read'.")
  static final class Read extends BaseCommand {
    @Parameters(paramLabel = "LOG", converter = Converters.LogNameConverter.class, description = "The log's name.")
    private String logName = "";

    @Mixin
    private ArchiveOptions archive = new ArchiveOptions();

    @Option(names = "--from", paramLabel = "OFFSET", converter = Converters.NonNegativeConverter.class,
        description = "The first offset. Default: the floor.")
    private @Nullable Long fromOffset;

    @Option(names = "--limit", paramLabel = "COUNT", converter = Converters.NonNegativeConverter.class,
        description = "Stop after this many records.")
    private long remainingCount = Long.MAX_VALUE;

    @Option(names = "--base64", description = "Print keys and values in Base64.")
    private boolean base64;

    @Option(names = "--values-only", description = "Without --json: print only the values.")
    private boolean valuesOnly;

    @Mixin
    private FilterOptions filter = new FilterOptions();

    @Mixin
    private PartitionOption partition = new PartitionOption();

    private long nextOffset;

    @Override
    protected void run() {
      archive.useArchive(reader -> {
        Manifest manifest = selectManifest(archive.createSelector(reader));
        nextOffset = Objects.requireNonNullElse(fromOffset, manifest.floorOffset());
        try {
          printRecords(reader, manifest);
        } catch (ArchiveException e) {
          if (e.getKind() == ArchiveException.Kind.MISSING) {
            // A cut of the running log may have overtaken this read.
            reader.findManifest(manifest.keys()).ifPresent(this::requireArchivedOffset);
          }
          throw e;
        }
      });
    }

    private Manifest selectManifest(InstanceSelector selector) {
      String name = partition.qualifyName(logName);
      if (Partitions.findIndex(name).isEmpty() && selector.listManifests(name).isEmpty()) {
        selector.listManifests(Partitions.formatName(name, 0)).stream().findFirst().ifPresent(first -> {
          throw new IllegalArgumentException("log " + Names.quote(name) + " has " + first.descriptor().partitionCount()
              + " partitions; pass --partition");
        });
      }
      return selector.selectManifest(name);
    }

    private void printRecords(ArchiveReader reader, Manifest manifest) {
      var printer = new RecordPrinter(getOutput(), base64, valuesOnly);
      var matcher = new RecordMatcher(filter.getFilter());
      requireArchivedOffset(manifest);
      reader.findLostRange(manifest, nextOffset).ifPresent(range -> {
        throw new CommandFailure(ErrorCode.HISTORY_DIVERGED.name(), "offset " + nextOffset + " follows records that a "
            + "restore has lost: offsets [" + range.firstOffset() + ", " + range.getEndOffset() + ")");
      });
      reader.visitRecords(manifest, nextOffset, cursor -> {
        if (remainingCount > 0 && matcher.test(cursor)) {
          printer.printRecord(new LogRecord(cursor.getOffset(), cursor.getTimestamp(), cursor.copyKey(),
              cursor.copyValue(), cursor.copyHeaders()), "");
          remainingCount--;
        }
        nextOffset = cursor.getOffset() + 1;
        return remainingCount > 0;
      });
    }

    private void requireArchivedOffset(Manifest manifest) {
      long endOffset = manifest.getRange().endOffset();
      if (nextOffset < manifest.floorOffset() || nextOffset > endOffset) {
        throw new CommandFailure(
            (nextOffset > endOffset ? ErrorCode.OFFSET_OUT_OF_RANGE : ErrorCode.BELOW_FLOOR).name(),
            "offset " + nextOffset + " is outside the archived offsets [" + manifest.floorOffset() + ", " + endOffset
                + "]");
      }
    }
  }

  @Command(name = "retire", description = "Declare that a lost cluster will never run again. The logs that were "
      + "restored from it then also delete its objects when their floors pass them. This cannot be undone.")
  static final class Retire extends BaseCommand {
    @Parameters(paramLabel = "CLUSTER_ID", description = "The lost cluster's id, with which its instances begin.")
    private String clusterId = "";

    @Option(names = "--successor", paramLabel = "NAME", description = "The cluster that has replaced it: a cluster id, "
        + "a site or an instance, as for --instance. Repeatable. Required, except for --instance with --force.")
    private List<String> successorNames = new ArrayList<>();

    @Option(names = "--force", description = "Also retire an instance whose last records the successor lacks, and "
        + "with --instance one without any successor, such as a drill. Its other records can never be read again.")
    private boolean force;

    @Mixin
    private ArchiveOptions archive = new ArchiveOptions();

    @Override
    protected void run() {
      boolean needsSuccessor = !(archive.hasSelectors() && force);
      if (needsSuccessor && successorNames.isEmpty()) {
        throw createUsageError("Missing required option: '--successor=NAME'. Name the cluster that has replaced "
            + Names.quote(clusterId) + ", since the archive cannot tell it from a drill. To retire a drill, pass "
            + "--instance and --force");
      }
      archive.useArchive(reader -> {
        boolean hasRetiredDamaged = force && retireDamagedInstances(reader);
        InstanceSelector selector = archive.createSelector(reader);
        // A damaged manifest of another cluster must not prevent the retirement.
        InstanceSelector listing = archive.hasSelectors() ? selector : new InstanceSelector(reader, List.of(clusterId));
        var succession = new Succession(reader, successorNames);
        List<Manifest> sources = reader.listLogNames().stream().flatMap(name -> listing.listManifests(name).stream())
            .filter(source -> source.keys().isOfCluster(clusterId)
                && (!needsSuccessor || selector.isNamed(source)
                    || (force ? succession.isAncestor(source) : succession.isRestored(source))))
            .toList();
        if (sources.isEmpty() && !hasRetiredDamaged) {
          throw new CommandFailure(ErrorCode.UNKNOWN_LOG.name(), "the archive has no instance of cluster "
              + Names.quote(clusterId) + " from which a log was restored; 'archive verify' lists the instances");
        }
        selector.requireOneSite(sources);
        if (!force) {
          try {
            succession.requireComplete(sources);
          } catch (IllegalArgumentException e) {
            throw new CommandFailure(ErrorCode.INVALID_ARGUMENT.name(), String.valueOf(e.getMessage()));
          }
        }
        for (Manifest source : sources) {
          Retirement.retireInstance(reader, source);
          List<String> pinKeys = Retirement.listPinKeys(reader, source.keys());
          getOutput().printResult(
              Results.createLogResult(source.keys().logName()).put("instance", source.keys().instance()).put("pins",
                  pinKeys),
              "Retired instance " + source.keys().instance() + " of log " + source.keys().logName() + "."
                  + (pinKeys.size() > 1
                      ? " Its objects stay until only one of these pins is left: " + String.join(", ", pinKeys)
                      : ""));
        }
      });
    }

    private boolean retireDamagedInstances(ArchiveReader reader) {
      List<ArchiveKeys> damaged =
          archive.createSelector(reader).listNamedDamaged().stream().filter(keys -> keys.isOfCluster(clusterId))
              .toList();
      for (ArchiveKeys keys : damaged) {
        Retirement.retireDamagedInstance(reader, keys);
        getOutput().printResult(
            Results.createLogResult(keys.logName()).put("instance", keys.instance()).put("pins",
                Retirement.listPinKeys(reader, keys)),
            "Retired instance " + keys.instance() + " of log " + keys.logName() + ". Its manifest was damaged, so a "
                + "pin that it has on another instance stays.");
      }
      return !damaged.isEmpty();
    }
  }
}
