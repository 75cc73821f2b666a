package io.tidemark.core.replica;

import io.tidemark.core.consensus.StateMachine;
import io.tidemark.core.log.Entry;
import io.tidemark.core.log.EntryHeader;
import io.tidemark.core.log.LogDescriptor;
import io.tidemark.core.log.SegmentTable;
import io.tidemark.core.retention.RetentionState;
import io.tidemark.core.session.SessionTable;
import io.tidemark.core.watermark.Floor;
import io.tidemark.protocol.FormatVersion;
import io.tidemark.protocol.MalformedDataException;
import io.tidemark.protocol.codec.Codec;
import io.tidemark.protocol.message.Command;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.Response;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Supplier;

/** The replicated state of a log: its sessions, its retention state, and the responses to recent commands. */
final class LogState implements StateMachine {
  static final Codec<LogRequest.Control> CONTROL_CODEC = Codec.of(LogRequest.Control.class);

  private static final int REMEMBERED_RESPONSE_COUNT = 512;
  private static final Codec<Image> IMAGE_CODEC = Codec.of(Image.class);

  private record Remembered(long token, Response response) {}

  private record Image(int formatVersion, byte[] sessions, byte[] retention, List<Remembered> responses,
      List<TermHistory.Term> terms) {}

  private final LogDescriptor descriptor;
  private final BiConsumer<EntryHeader, Response> onApplied;
  private final LinkedHashMap<Long, Remembered> responsesByToken = new LinkedHashMap<>();
  private SessionTable sessions = new SessionTable();
  private RetentionState retention;
  private TermHistory history = new TermHistory(List.of());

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

  boolean remembersToken(long token) {
    return responsesByToken.containsKey(token);
  }

  @Override
  public Floor getFloor() {
    return retention.getFloor();
  }

  @Override
  public boolean exceedsBudget(SegmentTable segments, long entryBytes) {
    return retention.exceedsBudget(segments, entryBytes);
  }

  @Override
  public void applyEntry(Entry entry) {
    Response response = switch (entry.header().type()) {
      case DATA -> {
        DataEntries.recordBatches(entry, sessions);
        retention.applyData(entry.header());
        yield Response.DONE;
      }
      case CLIENT_COMMAND -> applyClientCommand(entry.header(), CONTROL_CODEC.decode(entry.slicePayload()));
      case LEADER_COMMAND -> retention.applyLeaderCommand(entry.header(), entry.slicePayload());
      case TERM_START -> {
        history.applyTermStart(entry);
        yield Response.DONE;
      }
      case REJOIN, MEMBERSHIP -> Response.DONE;
    };
    onApplied.accept(entry.header(), response);
  }

  @Override
  public Supplier<byte[]> captureState() {
    Supplier<byte[]> sessionEncoder = sessions.captureState();
    Supplier<byte[]> retentionEncoder = retention.captureState();
    List<Remembered> responses = List.copyOf(responsesByToken.values());
    List<TermHistory.Term> terms = history.listTerms();
    int formatVersion = retention.getFormatVersion();
    return () -> IMAGE_CODEC
        .encode(new Image(formatVersion, sessionEncoder.get(), retentionEncoder.get(), responses, terms));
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
    history = new TermHistory(image.terms());
    responsesByToken.clear();
    image.responses().forEach(remembered -> responsesByToken.put(remembered.token(), remembered));
  }

  private Response applyClientCommand(EntryHeader header, LogRequest.Control request) {
    return switch (request.command()) {
      case Command.SessionCommand command ->
          sessions.applyCommand(header, request.token(), command, retention.getSettings().maxRecordBytes());
      case Command.RetentionCommand command -> {
        Remembered remembered = responsesByToken.get(request.token());
        if (remembered != null) {
          yield remembered.response();
        }
        Response response = retention.applyCommand(header, request.actor(), command);
        rememberResponse(request.token(), response);
        yield response;
      }
    };
  }

  private void rememberResponse(long token, Response response) {
    if (token != 0) {
      responsesByToken.put(token, new Remembered(token, response));
      if (responsesByToken.size() > REMEMBERED_RESPONSE_COUNT) {
        responsesByToken.pollFirstEntry();
      }
    }
  }
}
