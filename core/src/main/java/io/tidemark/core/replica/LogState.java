package io.tidemark.core.replica;

import io.tidemark.core.consensus.NonceList;
import io.tidemark.core.consensus.RecoveryTerms;
import io.tidemark.core.consensus.StateMachine;
import io.tidemark.core.log.Entry;
import io.tidemark.core.log.EntryHeader;
import io.tidemark.core.log.LogDescriptor;
import io.tidemark.core.log.SegmentTable;
import io.tidemark.core.retention.Preconditions;
import io.tidemark.core.retention.RetentionState;
import io.tidemark.core.session.SessionTable;
import io.tidemark.core.watermark.Floor;
import io.tidemark.protocol.FormatVersion;
import io.tidemark.protocol.MalformedDataException;
import io.tidemark.protocol.codec.Codec;
import io.tidemark.protocol.message.Command;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.HistoryStart;
import io.tidemark.protocol.model.LogVersion;
import io.tidemark.protocol.model.NumberHistory;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The replicated state of a log: its sessions, its retention state, and the responses to recent commands. */
final class LogState implements StateMachine {
  static final Codec<LogRequest.Control> CONTROL_CODEC = Codec.of(LogRequest.Control.class);

  private static final int REMEMBERED_RESPONSE_COUNT = 512;
  private static final Codec<Image> IMAGE_CODEC = Codec.of(Image.class);

  private record Image(int formatVersion, byte[] sessions, byte[] retention, List<CommandHistory.Answer> answers,
      List<TermHistory.Term> terms, long forgottenIndex, CommandHistory.Image trimsAndSessions,
      List<HistoryStart> historyStarts, Optional<Long> restoredEndOffset, Preconditions.Image preconditions,
      Optional<LogTimes.Image> times) {}

  private final LogDescriptor descriptor;
  private final BiConsumer<EntryHeader, Response> onApplied;
  /** Also consulted when an entry is applied, so it holds exactly the tokens that release 0.1.0 would. */
  private final CommandHistory commands = new CommandHistory(REMEMBERED_RESPONSE_COUNT);
  /** Consulted only by the leader. */
  private final CommandHistory trimsAndSessions = new CommandHistory(REMEMBERED_RESPONSE_COUNT);
  private final List<HistoryStart> historyStarts = new ArrayList<>();
  private SessionTable sessions = new SessionTable();
  private RetentionState retention;
  private TermHistory history = new TermHistory(List.of());
  private Preconditions preconditions = new Preconditions(Preconditions.Image.EMPTY);
  private @Nullable LogTimes times;

  LogState(LogDescriptor descriptor, BiConsumer<EntryHeader, Response> onApplied) {
    this.descriptor = descriptor;
    this.onApplied = onApplied;
    retention = RetentionState.create(descriptor);
  }

  SessionTable getSessions() {
    return sessions;
  }

  RetentionState getRetention() {
    return retention;
  }

  TermHistory getHistory() {
    return history;
  }

  LogVersion getVersion(long endOffset) {
    return new LogVersion(history.findHistoryId(endOffset), preconditions.getSettingsEpoch(),
        history.findRestoredEndOffset());
  }

  Optional<LogTimes> getTimes() {
    return Optional.ofNullable(times);
  }

  static Optional<LogTimes> decodeTimes(byte[] encoded) {
    return encoded.length == 0 ? Optional.empty() : IMAGE_CODEC.decode(encoded).times().map(LogTimes::restoreImage);
  }

  boolean remembersToken(long token) {
    return commands.containsToken(token) || trimsAndSessions.containsToken(token);
  }

  /** Returns the answer to a request that must not be appended, because it has been or may have been. */
  Optional<Response> findAnswer(LogRequest.Control request) {
    return findStoredAnswer(request)
        .map(answer -> answer instanceof Response.SessionOpened opened
            && request.command() instanceof Command.OpenSession(String name)
                ? repeatOpening(name, opened)
                : answer);
  }

  private Response repeatOpening(String name, Response.SessionOpened opened) {
    return opened.lastNumber() == LogRequest.NO_NUMBER || sessions.remembersNumber(name, opened.lastNumber())
        ? opened.withNumbers(sessions.getNumbers(name))
        : CommandHistory.createExpiry("session '" + name + "' was deleted after this command had opened it");
  }

  private Optional<Response> findStoredAnswer(LogRequest.Control request) {
    long token = request.token();
    if (remembersToken(token)) {
      return (commands.containsToken(token) ? commands : trimsAndSessions).findAnswer(token, 0);
    }
    return switch (request.command()) {
      case Command.SessionCommand _ -> trimsAndSessions.findAnswer(token, request.firstIndex());
      // A trim is stored as a client's command if the leader could not add its facts.
      case Command.Trim _ -> trimsAndSessions.findAnswer(token, request.firstIndex())
          .or(() -> commands.findAnswer(token, request.firstIndex()));
      case Command.RetentionCommand _ -> commands.findAnswer(token, request.firstIndex());
    };
  }

  @Override
  public Floor getFloor() {
    return retention.getFloor();
  }

  @Override
  public List<HistoryStart> getHistoryStarts() {
    return List.copyOf(historyStarts);
  }

  @Override
  public boolean exceedsBudget(SegmentTable segments, long entryBytes) {
    return retention.exceedsBudget(segments, entryBytes);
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
        yield Response.DONE;
      }
      case CLIENT_COMMAND -> applyClientCommand(entry.header(), CONTROL_CODEC.decode(entry.slicePayload()));
      case LEADER_COMMAND -> {
        Response result = retention.applyLeaderCommand(entry.header(), entry.slicePayload());
        trimsAndSessions.addAnswer(RetentionState.findRequestToken(entry.slicePayload()), result,
            entry.header().index());
        yield result;
      }
      case TERM_START -> {
        recordHistoryStart(entry.header());
        long historyId = history.applyTermStart(entry, times == null ? 0 : times.clockSteps().getMaxFromMillis());
        if (NonceList.decode(entry).mayFollowRestore()) {
          retention.applyPossibleRestore(entry.header(), historyId);
        }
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
    List<TermHistory.Term> terms = history.listTerms();
    CommandHistory.Image commandImage = commands.createImage();
    CommandHistory.Image otherImage = trimsAndSessions.createImage();
    List<HistoryStart> starts = getHistoryStarts();
    Optional<Long> restoredEndOffset = history.findRestoredEndOffset();
    Preconditions.Image preconditionImage = preconditions.createImage();
    int formatVersion = retention.getFormatVersion();
    Optional<LogTimes.Image> timesImage = getTimes().map(LogTimes::createImage);
    return () -> IMAGE_CODEC.encode(new Image(formatVersion, sessionEncoder.get(), retentionEncoder.get(),
        commandImage.answers(), terms, commandImage.forgottenIndex(), otherImage, starts, restoredEndOffset,
        preconditionImage, timesImage));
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
    history = new TermHistory(image.terms(), image.restoredEndOffset());
    preconditions = new Preconditions(image.preconditions());
    commands.restoreImage(new CommandHistory.Image(image.answers(), image.forgottenIndex()));
    trimsAndSessions.restoreImage(image.trimsAndSessions());
    times = image.times().map(LogTimes::restoreImage).orElse(null);
    historyStarts.clear();
    historyStarts.addAll(image.historyStarts());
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

  private void recordHistoryStart(EntryHeader header) {
    long previousTerm = header.getTailBefore().position().term();
    if (RecoveryTerms.isOfLaterHistory(header.term(), previousTerm)) {
      historyStarts.add(new HistoryStart(previousTerm, header.term()));
      if (historyStarts.size() > RecoveryTerms.MAX_HISTORY_COUNT) {
        historyStarts.removeFirst();
      }
    }
  }

  private Response applyClientCommand(EntryHeader header, LogRequest.Control request) {
    return switch (request.command()) {
      case Command.SessionCommand command -> {
        Response response =
            sessions.applyCommand(header, request.token(), request.actor(), command,
                retention.getSettings().maxRecordBytes(), retention.getFormatVersion());
        if (command instanceof Command.DeleteSession delete && response instanceof Response.SessionDeleted deleted) {
          response = new Response.SessionDeleted(deleted.session(),
              retention.recordSessionDeletion(header, request.actor(), deleted.session(), delete.reason()));
        }
        if (command instanceof Command.DeleteSession
            || command instanceof Command.OpenSession open && !open.name().isEmpty()) {
          // A copy of the numbers in every answer would multiply the size of a state checkpoint.
          trimsAndSessions.addAnswer(request.token(),
              response instanceof Response.SessionOpened opened ? opened.withNumbers(NumberHistory.EMPTY) : response,
              header.index());
        }
        yield response;
      }
      case Command.RetentionCommand _ -> commands.findAnswer(request.token(), 0)
          .or(() -> retention.checkDeclarers(request)).orElseGet(() -> {
            Response response = preconditions.applyCommand(retention, header, request);
            commands.addAnswer(request.token(), response, header.index());
            return response;
          });
    };
  }
}
