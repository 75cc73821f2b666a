package io.tidemark.simulation.invariant;

import io.netty.buffer.ByteBuf;
import io.tidemark.core.log.Entry;
import io.tidemark.core.log.EntryType;
import io.tidemark.protocol.codec.Codec;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.message.SessionCommand;
import io.tidemark.protocol.message.SessionResponse;
import io.tidemark.protocol.record.RecordCursor;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What producers are told agrees with the log. The records of a session are committed in order, without gaps and at
 * most once; one that is reported as absent never is; and the numbers under a session name only increase until the
 * name is deleted, which fences its sessions.
 */
public final class SessionsAreExactlyOnce extends Invariant {
  private static final long NOT_COMMITTED = -1;

  /** A record that a producer has submitted. Its key identifies it in the log. */
  public static final class Submission {
    private final int submissionId;
    private final String sessionName;
    private final long sessionId;
    private final long number;
    private final @Nullable Submission predecessor;
    private long offset = NOT_COMMITTED;
    private boolean reportedAbsent;

    private Submission(int submissionId, String sessionName, long sessionId, long number,
        @Nullable Submission predecessor) {
      this.submissionId = submissionId;
      this.sessionName = sessionName;
      this.sessionId = sessionId;
      this.number = number;
      this.predecessor = predecessor;
    }

    public byte[] encodeKey() {
      return ByteBuffer.allocate(KEY_BYTES).putInt(KEY_PREFIX).putInt(submissionId).array();
    }

    @Override
    public String toString() {
      return "record " + submissionId + " (session='" + sessionName + "', number=" + number + ", offset=" + offset
          + ")";
    }
  }

  private record SessionName(long logId, String name) {}

  private static final int KEY_BYTES = 2 * Integer.BYTES;
  private static final int KEY_PREFIX = 0xF1ED_5EED;
  private static final Codec<LogRequest.Control> CONTROL_CODEC = Codec.of(LogRequest.Control.class);

  private final List<Submission> submissions = new ArrayList<>();
  private final Map<SessionName, NavigableMap<Long, Long>> lastNumbersByIndex = new HashMap<>();
  private final Map<SessionName, Long> deletionIndexes = new HashMap<>();

  /** Registers a record. {@code predecessor} is the previous one of the same session. */
  public Submission addSubmission(String sessionName, long sessionId, long number, @Nullable Submission predecessor) {
    submissions.add(new Submission(submissions.size(), sessionName, sessionId, number, predecessor));
    return submissions.getLast();
  }

  public void checkAcknowledged(Submission submission, long offset) {
    require(submission.offset == offset, "%s was acknowledged at offset %s", submission, offset);
  }

  public void checkAbsent(Submission submission) {
    submission.reportedAbsent = true;
    require(submission.offset == NOT_COMMITTED, "%s was reported as definitely absent", submission);
  }

  @Override
  void onEntryCommitted(CommittedLog log, Entry entry) {
    if (entry.header().type() == EntryType.CLIENT_COMMAND
        && CONTROL_CODEC.decode(entry.slicePayload()).command() instanceof SessionCommand.DeleteSession delete
        && delete.sessionId() == 0) {
      getLastNumbers(log, delete.name()).put(entry.getIndex(), LogRequest.NO_NUMBER);
      deletionIndexes.put(new SessionName(log.getLogId(), delete.name()), entry.getIndex());
    }
    for (ByteBuf batch : log.getBatches(entry)) {
      for (RecordCursor cursor = new RecordCursor(batch.nioBuffer()); cursor.advance();) {
        if (cursor.getKeyLength() == KEY_BYTES && cursor.getBuffer().getInt(cursor.getKeyIndex()) == KEY_PREFIX) {
          checkCommitted(log, entry, submissions.get(cursor.getBuffer().getInt(cursor.getKeyIndex() + Integer.BYTES)),
              cursor.getOffset());
        }
      }
    }
  }

  @Override
  void onResponse(CommittedLog log, SentRequest request, Response response, ByteBuf payload) {
    if (response instanceof SessionResponse.SessionOpened opened
        && request.message() instanceof LogRequest.Control control
        && control.command() instanceof SessionCommand.OpenSession(String name) && !name.isEmpty()) {
      // A session's id is the index of the entry that opened it.
      long expectedNumber = Objects.requireNonNull(getLastNumbers(log, name).floorEntry(opened.sessionId())).getValue();
      require(opened.lastNumber() >= expectedNumber, "session '%s' got %s, but number %s is committed", name, opened,
          expectedNumber);
    }
  }

  private void checkCommitted(CommittedLog log, Entry entry, Submission submission, long offset) {
    require(submission.offset == NOT_COMMITTED, "%s is committed again at offset %s", submission, offset);
    submission.offset = offset;
    require(!submission.reportedAbsent, "%s is committed after it was reported as definitely absent", submission);
    require(submission.predecessor == null || submission.predecessor.offset != NOT_COMMITTED,
        "%s is committed before its predecessor %s", submission, submission.predecessor);
    long deletionIndex = deletionIndexes.getOrDefault(new SessionName(log.getLogId(), submission.sessionName), 0L);
    require(submission.sessionId > deletionIndex, "%s is committed after the deletion of its session", submission);
    if (submission.number != LogRequest.NO_NUMBER) {
      NavigableMap<Long, Long> lastNumbers = getLastNumbers(log, submission.sessionName);
      require(submission.number > lastNumbers.lastEntry().getValue(), "%s is committed after number %s", submission,
          lastNumbers.lastEntry().getValue());
      lastNumbers.put(entry.getIndex(), submission.number);
    }
  }

  /** Checks that a newly opened named session has skipped no number that the producer still has to send. */
  public void checkLastNumber(long logId, String sessionName, long lastNumber) {
    NavigableMap<Long, Long> lastNumbers = lastNumbersByIndex.get(new SessionName(logId, sessionName));
    require(lastNumber == LogRequest.NO_NUMBER || lastNumbers != null && lastNumbers.containsValue(lastNumber),
        "session '%s' was opened with lastNumber=%s, which is not committed", sessionName, lastNumber);
  }

  private NavigableMap<Long, Long> getLastNumbers(CommittedLog log, String sessionName) {
    return lastNumbersByIndex.computeIfAbsent(new SessionName(log.getLogId(), sessionName),
        _ -> new TreeMap<>(Map.of(0L, LogRequest.NO_NUMBER)));
  }
}
