package io.tidemark.cli.admin;

import io.tidemark.api.JsonObject;
import io.tidemark.api.Results;
import io.tidemark.archive.ArchiveKeys;
import io.tidemark.archive.ArchiveReader;
import io.tidemark.archive.ArchiveRestore;
import io.tidemark.archive.ArchivedAccess;
import io.tidemark.archive.InstanceSelector;
import io.tidemark.archive.Manifest;
import io.tidemark.archive.SiteCatalog;
import io.tidemark.archive.store.ArchiveException;
import io.tidemark.cli.command.ArchiveOptions;
import io.tidemark.cli.command.ClientCommand;
import io.tidemark.cli.command.CommandFailure;
import io.tidemark.cli.command.Converters;
import io.tidemark.cli.command.DamagedLogs;
import io.tidemark.cli.command.Formats;
import io.tidemark.client.ClientOptions;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.TidemarkException;
import io.tidemark.core.log.LogDescriptor;
import io.tidemark.core.log.OffsetSchedule;
import io.tidemark.core.retention.PendingRestore;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.Names;
import io.tidemark.protocol.Partitions;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.Identity;
import io.tidemark.protocol.model.LogSettings;
import io.tidemark.server.catalog.Catalog;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;

/** {@code tidemark log restore} and {@code tidemark cluster restore}. */
public final class RestoreCommands {
  private static final SecureRandom RANDOM = new SecureRandom();
  private static final Set<ErrorCode> REFUSAL_CODES = Set.of(ErrorCode.INVALID_ARGUMENT, ErrorCode.LOG_EXISTS,
      ErrorCode.DISK_FULL, ErrorCode.LIMIT_EXCEEDED, ErrorCode.ACCESS_DENIED, ErrorCode.UNSUPPORTED_VERSION);

  private RestoreCommands() {}

  /** Returns whether a restore that failed with {@code error} has certainly created no log. */
  static boolean isRefusal(RuntimeException error) {
    return error instanceof TidemarkException failure
        ? REFUSAL_CODES.contains(failure.getCode())
        : error instanceof IllegalArgumentException || error instanceof ArchiveException
            || error instanceof ParameterException;
  }

  private static long getHighestEndOffset(List<Manifest> manifests) {
    return manifests.stream().mapToLong(manifest -> manifest.getRange().endOffset()).max().orElse(0);
  }

  /** Prepares each restore in the archive, and completes it by creating the log. */
  abstract static class RestoreCommand extends ClientCommand {
    @Mixin
    ArchiveOptions archive = new ArchiveOptions();

    @Option(names = "--reason", required = true, paramLabel = "TEXT", converter = Converters.ReasonConverter.class,
        description = "Why, for the decision record.")
    private String reason = "";

    @Option(names = "--set", paramLabel = "KEY=VALUE",
        description = "Replaces an archived log setting, such as max-bytes on smaller disks. Repeatable.")
    private List<String> assignments = new ArrayList<>();

    @Option(names = "--confirm-rights", description = "Also restore the rights of which the archive cannot show that "
        + "they were still valid, and those that earlier restores into this cluster omitted for that reason.")
    boolean confirmsRights;

    /**
     * Returns the location of the log, or of its first partition. Runs {@code beforeRequest} after it has written to
     * the archive, and before it requests the log.
     */
    final Response.LogLocation restoreLog(TidemarkClient client, ArchiveReader reader, List<Manifest> manifests,
        ArchiveRestore.Target target, Runnable beforeRequest) {
      Map<String, String> changes = parseAssignments(assignments);
      if (changes.containsKey("archive-uri") || changes.containsKey("archive-origin")) {
        throw createUsageError("--set cannot change archive-uri or archive-origin of a restored log");
      }
      LogSettings.DEFAULTS.withChanges(changes);
      Identity identity = client.getAccess().listAccess().identity();
      String actor = identity.kind() == Identity.Kind.UNRESTRICTED ? ClientOptions.builder().build().getActor()
          : identity.getActor();
      int partitionCount = manifests.getFirst().descriptor().partitionCount();
      if (partitionCount > 0 && target.toOffset() != Long.MAX_VALUE) {
        throw createUsageError("--to does not apply to a partitioned log");
      }
      List<ArchiveRestore> restores = new ArrayList<>();
      Response.LogLocation log =
          createLog(client, reader, manifests, target, new PendingRestore(actor, reason), changes, restores,
              beforeRequest);
      for (int index = 0; index < restores.size(); index++) {
        printRestore(manifests.get(index).keys(), restores.get(index));
      }
      return log;
    }

    /**
     * Adds the restore of each manifest to {@code restores}. Removes its pins if the log was certainly not created,
     * since they would stop deletions for good.
     */
    private static Response.LogLocation createLog(TidemarkClient client, ArchiveReader reader, List<Manifest> manifests,
        ArchiveRestore.Target target, PendingRestore request, Map<String, String> settings,
        List<ArchiveRestore> restores, Runnable beforeRequest) {
      LogDescriptor descriptor = manifests.getFirst().descriptor();
      String logName = Partitions.getLogName(descriptor.name());
      long attemptId = RANDOM.nextLong();
      boolean isRequested = false;
      try {
        ArchiveRestore.requireFormat(client.getAdmin().describeCluster().formatVersion());
        // A later log of this name may have had no archive. The catalog keeps one end for all partitions.
        long nameEndOffset = client.getAdmin().reserveOffsets(logName, 0);
        long archivedEndOffset = getHighestEndOffset(manifests);
        // Only the cluster that deleted the log knows that no such log has continued at its end.
        if (!manifests.getFirst().access().clusterUuid().equals(client.getAccess().listAccess().clusterUuid())) {
          nameEndOffset = Math.max(nameEndOffset, archivedEndOffset + 1);
        }
        var knownTarget = new ArchiveRestore.Target(target.toOffset(), target.evictsProtected(),
            nameEndOffset > archivedEndOffset ? nameEndOffset : 0);
        manifests.forEach(manifest -> restores.add(ArchiveRestore.prepareRestore(reader, manifest.keys(), knownTarget,
            request, settings, attemptId, System.currentTimeMillis())));
        (descriptor.partitionCount() == 0
            ? restores.getFirst().settings()
            : ArchiveRestore.combinePartitions(reader, logName, restores, attemptId)).forEach(settings::putIfAbsent);
        beforeRequest.run();
        isRequested = true;
        return descriptor.partitionCount() == 0
            ? client.getAdmin().createLog(logName, settings, descriptor.firstOffset())
            : client.getAdmin().createPartitionedLog(logName, descriptor.partitionCount(), settings,
                Optional.of(descriptor.firstOffset()));
      } catch (RuntimeException e) {
        if (!isRequested || isRefusal(e)) {
          for (int index = 0; index < restores.size(); index++) {
            restores.get(index).cancelRestore(reader, manifests.get(index).keys().logName(), attemptId);
          }
          if (isRequested) {
            ArchiveRestore.removeOrigin(reader, settings);
          }
        }
        throw e;
      }
    }

    private void printRestore(ArchiveKeys source, ArchiveRestore restore) {
      getOutput().printResult(
          Results.createLogResult(source.logName()).put("restored", true).put("instance", source.instance())
              .put("end_offset", restore.endOffset()).put("next_offset", restore.nextOffset())
              .put("lost_snapshots", restore.lostSnapshots())
              .put("evicted_consumers", restore.evictedConsumers())
              .put("missing_end_offset", restore.missingEndOffset())
              .put("lost_decision_count", restore.lostDecisionCount()),
          "Restored log " + source.logName() + " up to offset " + restore.endOffset() + "."
              + (restore.nextOffset() == restore.endOffset() ? ""
                  : " Any later records are lost, and new ones start at offset " + restore.nextOffset() + ".")
              + restore.lostSnapshots().stream()
                  .map(lost -> "\nThe archive has no intact copy of " + Formats.describeSnapshot(lost) + ".")
                  .collect(Collectors.joining())
              + (restore.lostDecisionCount() == 0 ? ""
                  : "\nOmitted the oldest " + restore.lostDecisionCount()
                      + " decisions, up to a missing or damaged page.")
              + (restore.missingEndOffset() == 0 ? ""
                  : "\nA cut has deleted the records below offset " + restore.missingEndOffset()
                      + "; 'retention explain' shows what keeps the floor from passing them.")
              + restore.evictedConsumers().stream()
                  .map(name -> "\nEvicted consumer " + name + ", whose records a later cut has deleted.")
                  .collect(Collectors.joining()));
      getOutput().flush();
    }

    static Set<String> listExistingNames(TidemarkClient client) {
      return client.getAdmin().listLogs().stream().map(Response.LogLocation::name).map(Partitions::getLogName)
          .collect(Collectors.toSet());
    }
  }

  @Command(name = "restore", description = "Create a log from its archive, with its offsets, sessions, consumers, "
      + "snapshots, decisions, settings and grants. Its records stay in the archive.")
  static final class RestoreLog extends RestoreCommand {
    @Parameters(paramLabel = "LOG", converter = Converters.LogNameConverter.class, description = "The log's name.")
    private String logName = "";

    @Option(names = "--to", paramLabel = "OFFSET", converter = Converters.NonNegativeConverter.class,
        description = "End at the last entry boundary at or before this offset. Default: the archive's end.")
    private long toOffset = Long.MAX_VALUE;

    @Option(names = "--force",
        description = "With --to: evict the protected consumers whose records a later cut has deleted.")
    private boolean force;

    @Override
    protected void run(TidemarkClient client) {
      boolean exists = listExistingNames(client).contains(logName);
      archive.useArchive(reader -> {
        var access = new AccessRestorer(client, reader, getOutput(), confirmsRights);
        if (exists) {
          if (!confirmsRights || !access.confirmLogAccess(logName)) {
            throw new CommandFailure(ErrorCode.LOG_EXISTS.name(),
                "log '" + logName + "' exists; delete it, or restore into another cluster");
          }
          return;
        }
        List<Manifest> manifests =
            archive.createSelector(reader).selectPartitions(Names.requireValidLogName("log name", logName));
        access.restoreLogAccess(manifests.getFirst(),
            addGrants -> restoreLog(client, reader, manifests, new ArchiveRestore.Target(toOffset, force), addGrants));
      });
    }
  }

  /** Can be repeated after a failure. */
  @Command(name = "restore", description = "Restore every log of an archive that the selected, running cluster lacks, "
      + "except deleted ones.")
  public static final class RestoreCluster extends RestoreCommand {
    private static final int MAX_LISTED_LOG_COUNT = 20;

    @Option(names = "--allow-missing", description = "Continue although the lost cluster had logs that this archive "
        + "lacks. A new log of such a name starts above the offsets that the lost one can have used.")
    private boolean allowsMissing;

    @Override
    protected void run(TidemarkClient client) {
      archive.useArchive(reader -> {
        var damagedLogs = new DamagedLogs(getOutput());
        List<List<Manifest>> logs = selectLogs(client, reader, damagedLogs);
        checkMissingLogs(client, listMissingLogs(client, reader, logs, damagedLogs));
        // A repetition skips the logs that exist, so their grants and tokens come first.
        var access = new AccessRestorer(client, reader, getOutput(), confirmsRights);
        ArchivedAccess unconfirmed = access.restoreSiteAccess(logs.stream().map(List::getFirst).toList());
        for (List<Manifest> manifests : logs) {
          damagedLogs.runForLog(Partitions.getLogName(manifests.getFirst().keys().logName()),
              () -> access.recordLogOmission(unconfirmed,
                  restoreLog(client, reader, manifests, ArchiveRestore.Target.END, () -> {})));
        }
        damagedLogs.requireNone();
      });
    }

    /** Returns the logs of the lost clusters that are neither restored, present, damaged nor known to be deleted. */
    private List<SiteCatalog.Log> listMissingLogs(TidemarkClient client, ArchiveReader reader,
        List<List<Manifest>> logs, DamagedLogs damagedLogs) {
      Set<String> handledNames = new HashSet<>(listExistingNames(client));
      logs.forEach(partitions -> handledNames.add(Partitions.getLogName(partitions.getFirst().keys().logName())));
      damagedLogs.getLogNames().forEach(name -> handledNames.add(Partitions.getLogName(name)));
      var selector = new InstanceSelector(reader, List.of());
      List<SiteCatalog.Log> missing = new ArrayList<>();
      logs.stream().flatMap(List::stream)
          .collect(Collectors.groupingBy(manifest -> manifest.keys().getClusterId(), TreeMap::new, Collectors.toList()))
          .forEach((clusterId, manifests) -> {
            List<SiteCatalog> catalogs = SiteCatalog.readLatest(reader, clusterId, manifests);
            if (catalogs.isEmpty()) {
              getOutput().printNotice("The archive has no list of the logs of cluster " + clusterId
                  + ", as before release 0.5.0. Check yourself that none is missing.");
            }
            catalogs.stream().flatMap(catalog -> catalog.logs().stream())
                .filter(log -> !handledNames.contains(log.name()) && !selector.isDeleted(log.name(), log.logId())
                    && handledNames.add(log.name()))
                .forEach(missing::add);
          });
      return missing;
    }

    private void checkMissingLogs(TidemarkClient client, List<SiteCatalog.Log> missing) {
      List<String> names = missing.stream().map(SiteCatalog.Log::name).sorted().toList();
      if (!names.isEmpty() && !allowsMissing) {
        throw new CommandFailure(ErrorCode.INVALID_ARGUMENT.name(), "the lost cluster had " + names.size()
            + " log(s) without a current archive here, or that --instance does not select: "
            + String.join(", ", names.stream().limit(MAX_LISTED_LOG_COUNT).toList())
            + (names.size() > MAX_LISTED_LOG_COUNT ? " and others, which --json lists" : "")
            + ". Nothing was restored; restore them from their own archives first, or pass --allow-missing",
            new JsonObject().put("missing_logs", names));
      }
      for (SiteCatalog.Log log : missing) {
        long nextOffset = client.getAdmin().reserveOffsets(log.name(),
            OffsetSchedule.chooseStartOffset(log.firstOffset(), log.firstOffset(), System.currentTimeMillis()));
        getOutput().printResult(
            Results.createLogResult(log.name()).put("restored", false).put("missing", true).put("next_offset",
                nextOffset),
            "Log " + log.name() + " is missing, and other logs may hold the effects of its records. If it is created "
                + "again, it starts at offset " + nextOffset + ".");
      }
    }

    /** Returns the manifests of each log's partitions. It prints the logs that it omits, and reserves their offsets. */
    private List<List<Manifest>> selectLogs(TidemarkClient client, ArchiveReader reader, DamagedLogs damagedLogs) {
      Set<String> existingNames = listExistingNames(client);
      InstanceSelector selector = archive.createSelector(reader);
      selector.requireWholeSites();
      Set<String> names = new LinkedHashSet<>();
      for (String storedName : reader.listLogNames()) {
        damagedLogs.runForLog(storedName,
            () -> {
              if (!selector.listManifests(storedName).isEmpty()) {
                names.add(Partitions.getLogName(storedName));
              } else if (archive.hasSelectors() && Partitions.findIndex(storedName).orElse(0) == 0) {
                getOutput().printNotice("Skipped " + storedName + ", which --instance does not select.");
              }
            });
      }
      if (names.isEmpty() && damagedLogs.isEmpty()) {
        throw archive.createNoMatchFailure();
      }
      // The selected site may have been restored from one that had deleted a log.
      reader.listLogNames().stream().flatMap(name -> selector.listOtherClosed(name).stream())
          .collect(Collectors.groupingBy(manifest -> Partitions.getLogName(manifest.keys().logName())))
          .forEach((name, closed) -> {
            if (!existingNames.contains(name) && !names.contains(name)) {
              client.getAdmin().reserveOffsets(name, computeEndOffset(closed));
            }
          });
      List<List<Manifest>> logs = new ArrayList<>();
      names.forEach(name -> damagedLogs.runForLog(name, () -> {
        List<Manifest> candidates = selector.listCandidates(name);
        if (existingNames.contains(name)) {
          getOutput().printResult(Results.createLogResult(name).put("restored", false),
              "Skipped log " + name + ", which exists.");
        } else if (!candidates.isEmpty()
            && candidates.stream().allMatch(manifest -> reader.isClosed(manifest) && !selector.isNamed(manifest))) {
          client.getAdmin().reserveOffsets(name,
              computeEndOffset(candidates.stream().flatMap(selector::streamPartitions).toList()));
          printClosedLog(name, candidates.stream().allMatch(Manifest::deleted));
        } else {
          logs.add(selector.selectPartitions(name));
        }
      }));
      return logs;
    }

    /** The end of a log that went on without its archive is unknown, like that of one whose replicas are all lost. */
    private static long computeEndOffset(List<Manifest> closed) {
      return getHighestEndOffset(closed)
          + (closed.stream().allMatch(Manifest::deleted) ? 0 : Catalog.LOST_RECORD_COUNT);
    }

    private void printClosedLog(String name, boolean isDeleted) {
      getOutput().printResult(
          Results.createLogResult(name).put("restored", false).put(isDeleted ? "deleted" : "archive_removed", true),
          "Skipped log " + name + (isDeleted
              ? ", which was deleted; 'log restore' brings it back."
              : ", whose archive-uri was removed or changed; 'log restore' restores the records before that."));
    }
  }
}
