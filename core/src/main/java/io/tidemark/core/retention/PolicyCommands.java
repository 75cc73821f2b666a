package io.tidemark.core.retention;

import static io.tidemark.core.retention.RefusedException.validateInput;
import static io.tidemark.core.retention.RefusedException.validateText;

import io.tidemark.core.log.EntryHeader;
import io.tidemark.core.space.Budget;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.FormatVersion;
import io.tidemark.protocol.MalformedDataException;
import io.tidemark.protocol.message.PolicyCommand;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.Decision;
import io.tidemark.protocol.model.LogSettings;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/** Applies the commands that concern a log as a whole: settings, budget, refusal, pages and deletion. */
record PolicyCommands(RetentionData data, EntryHeader entry, String actor) {
  private static final int MAX_LISTED_CONSUMERS = 5;

  /** Lowering {@code max-bytes} takes effect at once; raising it does when the controller has made room. */
  Response updateSettings(PolicyCommand.UpdateSettings command) {
    LogSettings previous = data.budget.settings();
    LogSettings settings = validateInput(() -> previous.withChanges(command.changes(), data.formatVersion));
    settings.snapshotKinds().stream().filter(kind -> !previous.snapshotKinds().contains(kind))
        .forEach(SnapshotCommands::validateKind);
    if (settings.snapshotPolicy() == LogSettings.SnapshotPolicy.NONE
        && !(data.snapshots.listSnapshots().isEmpty() && data.snapshots.listUploads().isEmpty())) {
      throw new RefusedException(ErrorCode.INVALID_ARGUMENT,
          "log '" + data.getLogName() + "' has a snapshot, which snapshot-policy=none excludes");
    }
    if (!settings.equals(previous)) {
      Map<String, String> previousValues = previous.toMap();
      String changes = settings.toMap().entrySet().stream()
          .filter(setting -> !setting.getValue().equals(previousValues.get(setting.getKey())))
          .map(setting -> setting.getKey() + " changed from '" + previousValues.get(setting.getKey()) + "' to '"
              + setting.getValue() + "'")
          .collect(Collectors.joining("; "));
      new ArchiveCommands(data, entry).applySettings(settings);
      changeBudget(data.budget.totalBytes(), settings);
      addDecision(Decision.Type.POLICY_CHANGE, data.getLogName(), changes);
    }
    return new Response.Settings(settings, data.budget.totalBytes());
  }

  Response inheritPolicy(LeaderCommand.InheritPolicy command) {
    if (data.budget.settings().equals(command.previousSettings())) {
      Map<String, String> changes = new LinkedHashMap<>(command.policy().settings().toMap());
      // The archive can change only after a cut, which a refusal here would prevent.
      if (data.formatVersion >= FormatVersion.V4 && data.getLocalFloorOffset() > data.floorOffset) {
        changes.put("archive-uri", data.budget.settings().archiveUri());
      }
      updateSettings(new PolicyCommand.UpdateSettings(changes));
    }
    data.declarations.replaceDeclarations(command.policy().declarations());
    return Response.DONE;
  }

  Response setBudget(PolicyCommand.SetBudget command) {
    if (command.budgetBytes() < Budget.MIN_BYTES || command.budgetBytes() > Budget.MAX_BYTES) {
      throw new RefusedException(ErrorCode.INVALID_ARGUMENT, "budgetBytes=" + command.budgetBytes() + " is outside ["
          + Budget.MIN_BYTES + ", " + Budget.MAX_BYTES + "]");
    }
    if (command.fencingToken() < data.fencingToken) {
      throw new RefusedException(ErrorCode.INVALID_ARGUMENT, "fencingToken=" + command.fencingToken()
          + " is below " + data.fencingToken + ", with which the budget was last set");
    }
    data.fencingToken = command.fencingToken();
    data.canGrow = command.canGrow();
    changeBudget(command.budgetBytes(), data.budget.settings());
    if (data.formatVersion >= FormatVersion.V2) {
      data.extraUploadBytes = command.budgetBytes() - data.budget.totalBytes();

    }
    return new Response.Settings(data.budget.settings(), data.budget.totalBytes());
  }

  Response markDeleted() {
    List<String> names = data.consumers.values().stream().filter(ConsumerRecord::isRegistered)
        .map(ConsumerRecord::name).toList();
    if (!names.isEmpty()) {
      throw new RefusedException(ErrorCode.LOG_IN_USE, "log '" + data.getLogName() + "' has " + names.size()
          + " registered consumer(s), including "
          + String.join(", ", names.subList(0, Math.min(names.size(), MAX_LISTED_CONSUMERS)))
          + "; unregister or evict them first");
    }
    if (!data.deleted) {
      data.deleted = true;
      addDecision(Decision.Type.LOG_DELETION, data.getLogName(), "deleted at end offset " + entry.firstOffset());
    }
    return Response.DONE;
  }

  Response recordLogDeletion(PolicyCommand.RecordLogDeletion command) {
    if (!data.isMetadataLog()) {
      throw new RefusedException(ErrorCode.INVALID_ARGUMENT, "only the metadata log records the deletion of others");
    }
    if (data.formatVersion < FormatVersion.V4 || !command.logName().isEmpty()) {
      new DecisionWriter(data, entry, validateText("actor", command.actor())).addDecision(Decision.Type.LOG_DELETION,
          validateText("log name", command.logName()), validateText("reason", command.reason()));
    }
    command.endMarks().forEach(new ArchiveCommands(data, entry)::addEndMark);
    return Response.DONE;
  }

  Response recordTrustedDisk(PolicyCommand.RecordTrustedDisk command) {
    addDecision(Decision.Type.DISK_TRUSTED, "node " + command.nodeId(), validateText("reason", command.reason()));
    if (data.formatVersion >= FormatVersion.V4 && data.archive.isPresent()) {
      data.lastTrustIndex = entry.index();
    }
    return Response.DONE;
  }

  Response resumeKafkaReads(PolicyCommand.ResumeKafkaReads command) {
    data.restoreMark.ifPresent(reads -> {
      reads.requireId(command.suspensionId(), data.getLogName());
      data.restoreMark = Optional.empty();
      addDecision(Decision.Type.POLICY_CHANGE, data.getLogName(),
          "Kafka reads above the restored offset " + reads.suspension().restoredEndOffset() + " resumed");
    });
    return Response.DONE;
  }

  Response startRefusal(LeaderCommand.StartRefusal command) {
    if (data.refusal.isEmpty()) {
      String subject = command.subject();
      String cause = command.cause();
      if (data.formatVersion < FormatVersion.V2 || subject.isEmpty()) {
        subject = data.findRefusalHolder().filter(FloorLimit::isConsumer).map(FloorLimit::name)
            .orElse(data.getLogName());
        cause = "the floor is held by " + data.describeRefusalHolder();
      }
      long decisionId = addDecision(Decision.Type.REFUSAL_START, subject, command.reason() + "; " + cause);
      data.refusal = Optional.of(
          new RetentionData.Refusal(decisionId, command.headroomBytes(), entry.bytePosition(), entry.firstOffset()));
    }
    return Response.DONE;
  }

  Response endRefusal(LeaderCommand.EndRefusal command) {
    if (data.refusal.isPresent()) {
      data.refusal = Optional.empty();
      addDecision(Decision.Type.REFUSAL_END, data.getLogName(), command.reason());
    }
    return Response.DONE;
  }

  Response sealPage(LeaderCommand.SealDecisionPage command) {
    DecisionLog decisions = data.decisions;
    if (decisions.isPageDue() && command.pageIndex() == decisions.getNextPageIndex()) {
      decisions.sealNextPage(data.formatVersion);
      if (decisions.expirePages(data.budget)) {
        // The reason is part of the hash chain, so older formats keep their wording.
        String subject = data.formatVersion < FormatVersion.V3 ? "the archives" : "the decision pages";
        addDecision(Decision.Type.DECISION_EXPIRY, data.getLogName(), subject + " reached their limit; decisions up "
            + "to " + decisions.getFirstPageIndex() * DecisionLog.DECISIONS_PER_PAGE + " are removed");
      }
    }
    return Response.DONE;
  }

  Response raiseFormat(LeaderCommand.RaiseFormat command) {
    if (command.formatVersion() > FormatVersion.CURRENT) {
      throw new MalformedDataException("log " + data.getLogName() + " has format version " + command.formatVersion()
          + ", but this release reads up to version " + FormatVersion.CURRENT + "; upgrade this node");
    }
    if (data.formatVersion < FormatVersion.V2 && command.formatVersion() >= FormatVersion.V2) {
      // A backup of format 1 passes this point again after each restore, at another time.
      data.generationId = entry.timeMillis();
      data.epochBase = TimeUnit.MILLISECONDS.toMicros(entry.timeMillis());
      data.updateOwnerships(ownership -> ownership.withHolder(Ownership.Holder.UNKNOWN));
      command.restore().ifPresent(this::recordRestore);
    }
    if (data.formatVersion < FormatVersion.V3 && command.formatVersion() >= FormatVersion.V3) {
      new KafkaCommits(data, entry).suspendAfterUpgrade();
    }
    if (data.formatVersion < FormatVersion.V4 && command.formatVersion() >= FormatVersion.V4) {
      data.restoreMark = command.kafkaReadSuspension().map(RestoreMark::new);
    }
    if (data.restoreMark.isPresent() && command.formatVersion() >= FormatVersion.V5 && !data.isMetadataLog()) {
      // Readers of the discarded history may still run. The range refuses those that are beyond the present end.
      data.restoreMark = Optional.empty();
      data.pendingLoss = data.pendingLoss.or(() -> Optional.of(PendingLoss.UNKNOWN));
    }
    data.formatVersion = Math.max(data.formatVersion, command.formatVersion());
    return Response.DONE;
  }

  /** A consumer that has been opened or has passed the restored end since may hold records of the new history. */
  private void recordRestore(LeaderCommand.PossibleRestore restore) {
    data.consumers.replaceAll((_, consumer) -> consumer.epoch() < restore.index()
        && consumer.getCheckpointOffset() <= restore.endOffset()
            ? consumer.withOwnership(consumer.getOwnership().withPossibleRestore(restore.endOffset()))
            : consumer);
  }

  private void changeBudget(long budgetBytes, LogSettings settings) {
    data.budget = new Budget(settings.maxBytes() > 0 ? Math.min(budgetBytes, settings.maxBytes()) : budgetBytes,
        settings);
    data.extraUploadBytes = 0;
    data.removeObsoleteSnapshots();
  }

  private long addDecision(Decision.Type type, String subject, String reason) {
    return new DecisionWriter(data, entry, actor).addDecision(type, subject, reason);
  }
}
