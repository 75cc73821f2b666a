package io.tidemark.core.retention;

import io.tidemark.core.log.EntryHeader;
import io.tidemark.core.watermark.ArchivedPoint;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.FormatVersion;
import io.tidemark.protocol.message.Command;
import io.tidemark.protocol.message.PolicyCommand;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.ArchiveEndMark;
import io.tidemark.protocol.model.ArchiveRange;
import io.tidemark.protocol.model.ArchiveRef;
import io.tidemark.protocol.model.LogSettings;
import io.tidemark.protocol.model.SnapshotInfo;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Applies the commands that concern the archive. No other code moves the archived point or the local floor. */
record ArchiveCommands(RetentionData data, EntryHeader entry) {
  /** Only a store that never returns keeps its marks, so the oldest are given up beyond these numbers. */
  private static final int MAX_END_MARK_COUNT = 16;
  private static final int MAX_METADATA_END_MARK_COUNT = 16_384;

  Response applyCommand(LeaderCommand.UploadCommand command) {
    return switch (command) {
      case LeaderCommand.CommitArchive commit -> commitArchive(commit);
      case LeaderCommand.RecordArchiveProblem problem -> recordProblem(problem);
      case LeaderCommand.IdentifyArchiveStore identify -> identifyStore(identify);
      case LeaderCommand.ForkArchive fork -> forkArchive(fork);
      case LeaderCommand.SkipDeletedRecords skip -> skipDeletedRecords(skip);
      case LeaderCommand.RemoveEndMark remove -> {
        data.endMarks.remove(remove.mark());
        yield Response.DONE;
      }
      case LeaderCommand.CutMissingRecords _ -> {
        new FloorCommands(data, entry).cutMissingRecords(DecisionWriter.SYSTEM_ACTOR);
        yield Response.DONE;
      }
    };
  }

  private Response commitArchive(LeaderCommand.CommitArchive command) {
    ArchiveState archive = requireEnd(command.epoch(), command.previousIndex());
    List<ArchiveRef> roots =
        Stream.concat(archive.roots().stream().limit(command.keptRootCount()), command.addedRoots().stream()).toList();
    if (!extendsArchive(archive, roots)) {
      throw new RefusedException(ErrorCode.INVALID_ARGUMENT,
          "the uploaded entries do not continue the archive at index " + archive.archived().index());
    }
    ArchiveRange last = roots.getLast().range();
    boolean isFloorArchived = archive.pendingFloor().index() <= last.lastIndex();
    List<SnapshotInfo> snapshots = List.of();
    long coveredOffset = data.floorOffset;
    if (data.formatVersion >= FormatVersion.V4) {
      snapshots = ArchivedSnapshots.mergeSnapshots(data, archive, command.snapshotIds());
      coveredOffset = ArchivedSnapshots.computeCoveredOffset(data, snapshots, archive.pendingFloor().offset());
    }
    data.archive = Optional.of(new ArchiveState(archive.epoch(), new ArchivedPoint(last.lastIndex(), last.endOffset()),
        roots, archive.localFloorOffset(), isFloorArchived ? archive.pendingFloor().offset() : archive.expiredOffset(),
        isFloorArchived ? new ArchivedPoint(entry.index(), coveredOffset) : archive.pendingFloor(),
        command.snapshotIds(), command.nextPageIndex(), "", entry.index(), archive.storeId(), command.closes(),
        archive.pinKey(), archive.missingEndOffset(), snapshots));
    return Response.DONE;
  }

  private Response identifyStore(LeaderCommand.IdentifyArchiveStore command) {
    ArchiveState archive = requireEpoch(command.epoch());
    long storeId = archive.isStoreRevisable(data.formatVersion) ? command.storeId() : archive.storeId();
    data.archive = Optional.of(archive.withStoreId(storeId, entry.index()));
    return Response.DONE;
  }

  private Response forkArchive(LeaderCommand.ForkArchive command) {
    ArchiveState archive = requireEnd(command.epoch(), command.previousIndex());
    data.archive = Optional.of(archive.toFork(command.newEpoch(), command.pinKey(), entry.index()));
    return Response.DONE;
  }

  /** Records that the disks have are not given up: they are uploaded again. */
  private Response skipDeletedRecords(LeaderCommand.SkipDeletedRecords command) {
    ArchiveState archive = requireEpoch(command.epoch());
    long localFloorOffset = data.getLocalFloorOffset();
    data.archive = Optional.of(archive.withDeletedPrefix(data.floorOffset,
        Math.min(command.intactOffset(), localFloorOffset), command.intactOffset() < localFloorOffset, entry.index()));
    new FloorCommands(data, entry).recordMissingRecords(DecisionWriter.SYSTEM_ACTOR);
    return Response.DONE;
  }

  Response advanceLocalFloor(LeaderCommand.AdvanceLocalFloor command) {
    data.archive = data.archive.map(archive -> archive.withProgress(
        Math.clamp(command.toOffset(), archive.localFloorOffset(), archive.archived().offset()), archive.problem(),
        entry.index()));
    return Response.DONE;
  }

  private Response recordProblem(LeaderCommand.RecordArchiveProblem command) {
    ArchiveState archive = requireEpoch(command.epoch());
    data.archive = Optional.of(archive.withProgress(archive.localFloorOffset(), command.problem(), entry.index()));
    return Response.DONE;
  }

  /** A deletion waits for the archive, so a deleted log still accepts the command that gives the archive up. */
  static boolean removesArchive(RetentionData data, Command command) {
    return data.archive.isPresent() && command instanceof PolicyCommand.UpdateSettings update
        && update.changes().equals(Map.of("archive-uri", ""));
  }

  /** Starts, ends or replaces the archive. It throws before any change, and precedes the change of the settings. */
  void applySettings(LogSettings settings) {
    LogSettings previous = data.budget.settings();
    if (!settings.archiveOrigin().equals(previous.archiveOrigin())) {
      throw new RefusedException(ErrorCode.INVALID_ARGUMENT, "only 'tidemark log restore' sets archive-origin");
    }
    if (settings.archiveUri().equals(previous.archiveUri())) {
      return;
    }
    if (!data.deleted && data.getLocalFloorOffset() > data.floorOffset) {
      throw new RefusedException(ErrorCode.INVALID_ARGUMENT,
          "offsets [" + data.floorOffset + ", " + data.getLocalFloorOffset() + ") of log '" + data.getLogName()
              + "' are only in its archive; to change archive-uri, first trim the log to offset "
              + data.getLocalFloorOffset());
    }
    data.findEndMark().ifPresent(this::addEndMark);
    if (data.deleted) {
      data.archive = data.archive.map(ArchiveState::toClosed);
      return;
    }
    data.archive = settings.archiveUri().isEmpty()
        ? Optional.empty()
        : Optional.of(ArchiveState.createEmpty(entry.index(), data.floorOffset));
  }

  void addEndMark(ArchiveEndMark mark) {
    if (data.formatVersion >= FormatVersion.V4) {
      data.endMarks.add(mark);
      if (data.endMarks.size() > (data.isMetadataLog() ? MAX_METADATA_END_MARK_COUNT : MAX_END_MARK_COUNT)) {
        data.endMarks.removeFirst();
      }
    }
  }

  private boolean extendsArchive(ArchiveState archive, List<ArchiveRef> roots) {
    return !roots.isEmpty() && roots.getFirst().range().firstOffset() <= data.getReadableOffset()
        && IntStream.range(1, roots.size())
            .allMatch(index -> roots.get(index - 1).range().isFollowedBy(roots.get(index).range()))
        && roots.getLast().range().lastIndex() > archive.archived().index()
        && roots.getLast().range().endOffset() >= archive.archived().offset()
        && roots.getLast().range().lastIndex() < entry.index();
  }

  private ArchiveState requireEnd(long epoch, long lastIndex) {
    ArchiveState archive = requireEpoch(epoch);
    if (archive.archived().index() != lastIndex) {
      throw new RefusedException(ErrorCode.CONDITION_FAILED,
          "the archive ends at index " + archive.archived().index() + ", not at " + lastIndex);
    }
    return archive;
  }

  private ArchiveState requireEpoch(long epoch) {
    return data.archive.filter(archive -> archive.epoch() == epoch).orElseThrow(
        () -> new RefusedException(ErrorCode.CONDITION_FAILED, "archive-uri has changed since entry " + epoch));
  }
}
