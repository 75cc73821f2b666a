package io.tidemark.core.state;

import io.tidemark.core.consensus.ActivationPayload;
import io.tidemark.core.consensus.RecoveryTerms;
import io.tidemark.core.consensus.StateMachine;
import io.tidemark.core.log.Entry;
import io.tidemark.core.log.EntryHeader;
import io.tidemark.core.log.EntryType;
import io.tidemark.core.log.LogDescriptor;
import io.tidemark.core.log.SegmentTable;
import io.tidemark.core.retention.ConsumerMemory;
import io.tidemark.core.retention.LogExtent;
import io.tidemark.core.retention.LossCommands;
import io.tidemark.core.retention.PendingLoss;
import io.tidemark.core.retention.PendingRestore;
import io.tidemark.core.retention.Preconditions;
import io.tidemark.core.retention.RetentionState;
import io.tidemark.core.session.SessionTable;
import io.tidemark.core.session.StateCounts;
import io.tidemark.core.watermark.Floor;
import io.tidemark.core.watermark.LocalFloor;
import io.tidemark.protocol.FormatVersion;
import io.tidemark.protocol.MalformedDataException;
import io.tidemark.protocol.codec.Codec;
import io.tidemark.protocol.message.Command;
import io.tidemark.protocol.message.ConsumerResponse;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.PolicyCommand;
import io.tidemark.protocol.message.Query;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.message.SessionCommand;
import io.tidemark.protocol.message.SessionResponse;
import io.tidemark.protocol.model.LeaderEpoch;
import io.tidemark.protocol.model.LogVersion;
import io.tidemark.protocol.model.SequenceRanges;
import io.tidemark.protocol.model.TimelineStart;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The replicated state of a log: its sessions, its retention state, and the responses to recent commands. */
public final class LogState implements StateMachine {
  /** For the payload of {@link EntryType#STATE_LIMITS}. */
  public static final Codec<StateCounts> LIMITS_CODEC = Codec.of(StateCounts.class);
  static final Codec<LogRequest.Control> CONTROL_CODEC = Codec.of(LogRequest.Control.class);

  private static final int REMEMBERED_RESPONSE_COUNT = 512;
  private static final Codec<Image> IMAGE_CODEC = Codec.of(Image.class);

  private record Image(int formatVersion, byte[] sessions, byte[] retention,
      List<CommandDeduplicationTable.Answer> answers,
      List<LeaderEpoch> terms, long forgottenIndex, CommandDeduplicationTable.Image trimsAndSessions,
      List<TimelineStart> timelineStarts, Optional<Long> restoredEndOffset, Preconditions.Image preconditions,
      Optional<LogTimes.Image> times) {}

  private final LogDescriptor descriptor;
  private final BiConsumer<EntryHeader, Response> onApplied;
  /** Also consulted when an entry is applied, so it holds exactly the tokens that release 0.1.0 would. */
  private final CommandDeduplicationTable commands = new CommandDeduplicationTable(REMEMBERED_RESPONSE_COUNT);
  /** Consulted only by the leader. */
  private final CommandDeduplicationTable trimsAndSessions = new CommandDeduplicationTable(REMEMBERED_RESPONSE_COUNT);
  private final List<TimelineStart> timelineStarts = new ArrayList<>();
  private SessionTable sessions = new SessionTable();
  private RetentionState retention;
  private LeaderEpochIndex history = new LeaderEpochIndex(List.of());
  private Preconditions preconditions = new Preconditions(Preconditions.Image.EMPTY);
  private @Nullable LogTimes times;

  public LogState(LogDescriptor descriptor, BiConsumer<EntryHeader, Response> onApplied) {
    this.descriptor = descriptor;
    this.onApplied = onApplied;
    retention = RetentionState.create(descriptor);
  }

  public SessionTable getSessions() {
    return sessions;
  }

  public RetentionState getRetention() {
    return retention;
  }

  public LeaderEpochIndex getHistory() {
    return history;
  }

  public LogVersion getVersion(long endOffset) {
    return new LogVersion(history.findLeaderEpochId(endOffset), preconditions.getSettingsEpoch(),
        history.findRestoredEndOffset(), PendingRestore.listFormerLogIds(retention), retention.getLostRanges());
  }

  /** Answers {@link Query.FindStart}. */
  public Response findStart(String consumerName, LogExtent extent) {
    Response response = retention.findStart(consumerName, extent);
    return response instanceof ConsumerResponse.StartPoint start
        ? start.withRewindEndOffset(preconditions.getRewindEndOffset(consumerName))
        : response;
  }

  public Optional<LogTimes> getTimes() {
    return Optional.ofNullable(times);
  }

  static Optional<LogTimes> decodeTimes(byte[] encoded) {
    return encoded.length == 0 ? Optional.empty() : IMAGE_CODEC.decode(encoded).times().map(LogTimes::restoreImage);
  }

  /** Returns about the heap of the remembered answers. */
  public long getAnswerBytes() {
    return commands.getHeapBytes() + trimsAndSessions.getHeapBytes();
  }

  public StateCounts countExpirable() {
    return sessions.countExpirable();
  }

  public boolean remembersToken(long token) {
    return commands.containsToken(token) || trimsAndSessions.containsToken(token);
  }

  /** Returns the answer to a request that must not be appended, because it has been or may have been. */
  public Optional<Response> findCachedResponse(LogRequest.Control request) {
    return findStoredResponse(request)
        .map(answer -> answer instanceof SessionResponse.SessionOpened opened
            && request.command() instanceof SessionCommand.OpenSession(String name)
                ? repeatOpening(name, opened)
                : answer);
  }

  private Response repeatOpening(String name, SessionResponse.SessionOpened opened) {
    return opened.lastNumber() == LogRequest.NO_NUMBER || sessions.remembersNumber(name, opened.lastNumber())
        ? opened.withNumbers(sessions.getNumbers(name))
        : CommandDeduplicationTable.createExpiry("session '" + name + "' was deleted after this command had opened it");
  }

  private Optional<Response> findStoredResponse(LogRequest.Control request) {
    long token = request.token();
    if (remembersToken(token)) {
      return (commands.containsToken(token) ? commands : trimsAndSessions).findCachedResponse(token, 0);
    }
    return switch (request.command()) {
      case SessionCommand _ -> trimsAndSessions.findCachedResponse(token, request.firstIndex());
      // A trim is stored as a client's command if the leader could not add its facts.
      case PolicyCommand.Trim _ -> trimsAndSessions.findCachedResponse(token, request.firstIndex())
          .or(() -> commands.findCachedResponse(token, request.firstIndex()));
      case Command.RetentionCommand _ -> commands.findCachedResponse(token, request.firstIndex());
    };
  }

  @Override
  public Floor getFloor() {
    return retention.getFloor();
  }

  @Override
  public LocalFloor getLocalFloor() {
    return retention.getLocalFloor();
  }

  @Override
  public long getLastDeletableIndex() {
    return retention.findArchive().map(archive -> archive.archived().index()).orElse(Long.MAX_VALUE);
  }

  @Override
  public List<TimelineStart> getTimelineStarts() {
    return List.copyOf(timelineStarts);
  }

  @Override
  public boolean exceedsBudget(SegmentTable segments, long entryBytes) {
    return retention.exceedsBudget(segments, entryBytes);
  }

  /** Returns the end of the archived records, or 0 if there are none. */
  public long getArchivedOffset() {
    return retention.findArchive().filter(archive -> !archive.roots().isEmpty())
        .map(archive -> archive.archived().offset()).orElse(0L);
  }

  @Override
  public boolean allowsClockStep(long fromMillis, long toMillis) {
    return times != null && times.clockSteps().allowsStep(fromMillis, toMillis);
  }

  @Override
  public void applyEntry(Entry entry) {
    long maxTimestamp = Long.MIN_VALUE;
    Response response = switch (entry.header().type()) {
      case DATA -> {
        maxTimestamp = DataEntries.recordBatches(entry, sessions, retention.getFormatVersion());
        retention.applyData(entry.header());
        if (times != null && retention.getFormatVersion() >= FormatVersion.V4) {
          times.timestamps().addToGaps(entry, maxTimestamp);
        }
        yield Response.DONE;
      }
      case REFUSALS -> {
        DataEntries.recordBatches(entry, sessions, retention.getFormatVersion());
        yield Response.DONE;
      }
      case CLIENT_COMMAND -> applyClientCommand(entry.header(), CONTROL_CODEC.decode(entry.slicePayload()));
      case LEADER_COMMAND -> {
        long archivedOffset = getArchivedOffset();
        int previousFormat = retention.getFormatVersion();
        Response result = retention.applyLeaderCommand(entry.header(), entry.slicePayload());
        preconditions.applyFormatChange(retention, entry.slicePayload(), previousFormat,
            times == null ? Long.MAX_VALUE : times.timestamps().getFirstOffset());
        if (previousFormat < FormatVersion.V4 && retention.getFormatVersion() >= FormatVersion.V4) {
          history.applyUpgrade(entry.header().firstOffset());
        }
        if (getArchivedOffset() > archivedOffset) {
          sessions.sampleNumbers(getArchivedOffset());
        }
        trimsAndSessions.cacheResponse(RetentionState.findRequestToken(entry.slicePayload()), result,
            entry.header().index());
        yield result;
      }
      case TERM_START -> {
        applyTermStart(entry);
        yield Response.DONE;
      }
      case LOST_RANGE -> {
        new LossCommands(retention).applyLostRange(entry.header(),
            history.findRestoredEndOffset().orElse(entry.header().firstOffset()));
        history.applyLostRange(retention.getLostRanges());
        yield Response.DONE;
      }
      case STATE_LIMITS -> {
        sessions.applyLimits(LIMITS_CODEC.decode(entry.slicePayload()));
        yield Response.DONE;
      }
      case REJOIN, MEMBERSHIP -> Response.DONE;
    };
    recordTimes(entry.header(), maxTimestamp);
    onApplied.accept(entry.header(), response);
  }

  @Override
  public Supplier<byte[]> captureState() {
    Supplier<byte[]> sessionEncoder = sessions.captureState();
    Supplier<byte[]> retentionEncoder = retention.captureState();
    List<LeaderEpoch> terms = history.listTerms();
    CommandDeduplicationTable.Image commandImage = commands.createImage();
    CommandDeduplicationTable.Image otherImage = trimsAndSessions.createImage();
    List<TimelineStart> starts = getTimelineStarts();
    Optional<Long> restoredEndOffset = history.findRestoredEndOffset();
    Preconditions.Image preconditionImage = preconditions.createImage();
    int formatVersion = retention.getFormatVersion();
    Optional<LogTimes.Image> timesImage = getTimes().map(LogTimes::createImage);
    return () -> IMAGE_CODEC.encode(new Image(formatVersion, sessionEncoder.get(), retentionEncoder.get(),
        commandImage.answers(), terms, commandImage.forgottenIndex(), otherImage, starts, restoredEndOffset,
        preconditionImage, timesImage));
  }

  @Override
  public long estimateCopyBytes() {
    return sessions.estimateCopyBytes() + ConsumerMemory.estimateUsedBytes(retention);
  }

  @Override
  public void restoreState(byte[] encoded) {
    if (encoded.length == 0) {
      return;
    }
    Image image = IMAGE_CODEC.decode(encoded);
    if (image.formatVersion() > FormatVersion.CURRENT) {
      throw new MalformedDataException("a state checkpoint of log " + descriptor.name() + " has format version "
          + image.formatVersion() + ", expected at most " + FormatVersion.CURRENT
          + "; run the release that wrote it");
    }
    sessions = SessionTable.decode(image.sessions());
    retention = RetentionState.decode(descriptor, image.retention());
    history = new LeaderEpochIndex(image.terms(), image.restoredEndOffset(), retention.getLostRanges());
    preconditions = new Preconditions(image.preconditions());
    commands.restoreImage(new CommandDeduplicationTable.Image(image.answers(), image.forgottenIndex()));
    trimsAndSessions.restoreImage(image.trimsAndSessions());
    times = image.times().map(LogTimes::restoreImage).orElse(null);
    timelineStarts.clear();
    timelineStarts.addAll(image.timelineStarts());
  }

  private void applyTermStart(Entry entry) {
    EntryHeader header = entry.header();
    ActivationPayload payload = ActivationPayload.decode(entry);
    recordTimelineStart(header);
    Optional<PendingRestore> restore = PendingRestore.completeRestore(retention, header);
    boolean losesArchiveTail =
        restore.isPresent() && !restore.get().nextOffset().equals(Optional.of(header.firstOffset()));
    if (losesArchiveTail) {
      history.recordRestore(header.firstOffset());
    }
    long leaderEpochId = history.applyTermStart(entry, times == null ? 0 : times.clockSteps().getMaxFromMillis(),
        retention.getFormatVersion());
    // Releases before 0.4.0 mark no restore, so one that they led is ignored.
    if ((losesArchiveTail || payload.followsRestore())
        && (payload.suspendsReaders() || retention.getFormatVersion() >= FormatVersion.V4)) {
      retention.applyKnownRestore(payload.restoredEndOffset().orElse(header.firstOffset()), leaderEpochId);
    }
    if (restore.isPresent() || payload.mayFollowRestore()) {
      retention.applyPossibleRestore(header, leaderEpochId);
    }
    LossCommands losses = new LossCommands(retention);
    if (losesArchiveTail && payload.commitsLostRanges()) {
      losses.announceLoss(new PendingLoss(0, restore.orElseThrow().nextOffset().orElse(0L)));
    }
    payload.discardedEndOffset().ifPresent(endOffset -> losses.announceLoss(new PendingLoss(endOffset, 0)));
  }

  private void recordTimes(EntryHeader header, long maxTimestamp) {
    if (times != null) {
      times.clockSteps().addEntry(header, times.timestamps().getMaxTimestamp());
      times.timestamps().addEntry(header, maxTimestamp);
      if (header.recordCount() == 0) {
        times.clockSteps().mergeStepsBelow(getFloor().offset());
      }
    } else if (retention.getFormatVersion() >= FormatVersion.V3) {
      times = LogTimes.createAfter(header);
    }
  }

  private void recordTimelineStart(EntryHeader header) {
    long previousTerm = header.getTailBefore().position().term();
    if (RecoveryTerms.isOfLaterHistory(header.term(), previousTerm)) {
      timelineStarts.add(new TimelineStart(previousTerm, header.term()));
      if (timelineStarts.size() > RecoveryTerms.MAX_HISTORY_COUNT) {
        timelineStarts.removeFirst();
      }
    }
  }

  private Response applyClientCommand(EntryHeader header, LogRequest.Control request) {
    return switch (request.command()) {
      case SessionCommand command -> {
        Response response =
            sessions.applyCommand(header, request.token(), request.actor(), command,
                retention.getSettings().maxRecordBytes(), retention.getFormatVersion());
        if (command instanceof SessionCommand.DeleteSession delete
            && response instanceof Response.SessionDeleted deleted) {
          response = new Response.SessionDeleted(deleted.session(),
              retention.recordSessionDeletion(header, request.actor(), deleted.session(), delete.reason()));
        }
        if (command instanceof SessionCommand.DeleteSession
            || command instanceof SessionCommand.OpenSession open && !open.name().isEmpty()) {
          // A copy of the numbers in every answer would multiply the size of a state checkpoint.
          trimsAndSessions.cacheResponse(request.token(),
              response instanceof SessionResponse.SessionOpened opened ? opened.withNumbers(SequenceRanges.EMPTY)
                  : response,
              header.index());
        }
        yield response;
      }
      case Command.RetentionCommand _ -> commands.findCachedResponse(request.token(), 0)
          .or(() -> retention.checkDeclarers(request)).orElseGet(() -> {
            Response response = preconditions.applyCommand(retention, header, request);
            commands.cacheResponse(request.token(), response, header.index());
            return response;
          });
    };
  }
}
