package io.tidemark.core.session;

import io.tidemark.core.log.EntryHeader;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.FormatVersion;
import io.tidemark.protocol.Limits;
import io.tidemark.protocol.Names;
import io.tidemark.protocol.codec.Codec;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.message.SessionCommand;
import io.tidemark.protocol.message.SessionResponse;
import io.tidemark.protocol.model.SequenceRanges;
import io.tidemark.protocol.model.SessionInfo;
import io.tidemark.protocol.record.ProducerHeader;
import io.tidemark.protocol.record.RecordDigests;
import java.nio.charset.StandardCharsets;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The sessions of a log. A session's id is the index of the entry that opened it, so only a restore reuses an id, and
 * an unknown one is refused. The current session of each name is kept until the name is deleted. Anonymous and
 * replaced sessions expire by count, least recently used first, and never by time. Negative ids belong to
 * {@link ProducerTable}.
 */
public final class SessionTable {
  static final int MAX_EXPIRABLE_SESSIONS = 4096;
  static final int MAX_NAMED_SESSIONS = 16_384;
  private static final int MAX_LISTED_SESSIONS = 1024;
  private static final int IMAGE_BYTES_PER_SESSION = 1 << 10;

  private static final Codec<Image> CODEC = Codec.of(Image.class);
  private static final Comparator<Session> EXPIRY_ORDER =
      Comparator.comparingLong(Session::getLastUseOffset).thenComparingLong(Session::getSessionId);

  private record Image(List<Session.Image> sessions, ProducerTable.Image producers) {}

  /** In the order of opening, which makes the encoding the same on every replica. */
  private final Map<Long, Session> sessionsById = new LinkedHashMap<>();
  private final Map<Long, Session> sessionsByToken = new HashMap<>();
  private final NavigableMap<String, Session> sessionsByName = new TreeMap<>();
  /** With {@link #replacedSessions}, the sessions that are not in {@link #sessionsByName}. Only these can expire. */
  private final Set<Session> anonymousSessions = new LinkedHashSet<>();
  /** Includes the sessions of deleted names. */
  private final Set<Session> replacedSessions = new LinkedHashSet<>();
  private final ProducerTable producers = new ProducerTable();

  public static SessionTable decode(byte[] encoded) {
    return restoreImage(CODEC.decode(encoded));
  }

  /** Returns an independent table with the same content. It shares the immutable refusals and numbers. */
  public SessionTable copyTable() {
    return restoreImage(createImage());
  }

  private Image createImage() {
    return new Image(sessionsById.values().stream().map(Session::toImage).toList(), producers.toImage());
  }

  private static SessionTable restoreImage(Image image) {
    SessionTable table = new SessionTable();
    image.sessions().forEach(session -> table.addSession(new Session(session)));
    table.producers.restoreImage(image.producers());
    return table;
  }

  /** Returns an encoder of the present table, which later batches and commands do not affect. */
  public Supplier<byte[]> captureState() {
    Image image = createImage();
    return () -> CODEC.encode(image);
  }

  public StateCounts countExpirable() {
    return new StateCounts(countRefusals(), replacedSessions.size(), producers.getProducerCount(),
        anonymousSessions.size());
  }

  /** Returns about the heap of the sessions, without their refused conditions and the Kafka producers. */
  public long estimateSessionBytes() {
    return sessionsById.values().stream().mapToLong(Session::estimateHeapBytes).sum();
  }

  /** Returns about the heap of an image, which boxes each offset. It shares the refusals with the table. */
  public long estimateCopyBytes() {
    return IMAGE_BYTES_PER_SESSION * (sessionsById.size() + (long) producers.getProducerCount());
  }

  /** Returns about the heap that opening {@code name} adds until the name is deleted, or an anonymous one closed. */
  public long estimateNameBytes(String name, String actor) {
    return (name.isEmpty() ? anonymousSessions.size() >= MAX_EXPIRABLE_SESSIONS : sessionsByName.containsKey(name))
        ? 0
        : Session.FIXED_HEAP_BYTES + 2L * (name.length() + actor.length());
  }

  /** Expires what exceeds {@code limits}, least recently used first. Call it between entries. */
  public void applyLimits(StateCounts limits) {
    expireSessions(replacedSessions, limits.replacedSessionCount());
    expireSessions(anonymousSessions, limits.anonymousSessionCount());
    producers.expireProducers(limits.producerCount());
    int excessCount = countRefusals() - limits.refusalCount();
    // The holder of an open session is the likeliest to retry.
    for (Session session : sessionsById.values().stream().filter(candidate -> candidate.countRefusals() > 0)
        .sorted(Comparator.comparing((Session candidate) -> !candidate.isFenced()).thenComparing(EXPIRY_ORDER))
        .toList()) {
      excessCount -= session.forgetRefusals(excessCount);
    }
  }

  private int countRefusals() {
    return sessionsById.values().stream().mapToInt(Session::countRefusals).sum();
  }

  private void expireSessions(Set<Session> candidates, int maxCount) {
    if (candidates.size() > maxCount) {
      candidates.stream().sorted(EXPIRY_ORDER).limit(candidates.size() - maxCount).toList()
          .forEach(this::removeSession);
    }
  }

  /** Applies the command of {@code entry}. {@code maxRecordBytes} only goes into the response. */
  public Response applyCommand(EntryHeader entry, long token, String actor, SessionCommand command,
      int maxRecordBytes, int formatVersion) {
    return switch (command) {
      case SessionCommand.OpenSession open ->
          openSession(entry, token, actor, open.name(), maxRecordBytes, formatVersion);
      case SessionCommand.CloseSession close -> closeSession(close.sessionId());
      case SessionCommand.DeleteSession delete -> deleteSession(delete);
    };
  }

  /** Refuses an opening if another has taken its name since the index in its precondition. Only the leader checks. */
  public Optional<Failure> checkOpening(LogRequest.Control request) {
    Session current = request.command() instanceof SessionCommand.OpenSession(String name) ? sessionsByName.get(name)
        : null;
    return current == null || current.getToken() == request.token() ? Optional.empty()
        : request.precondition().filter(precondition -> current.getSessionId() >= precondition.consumerEpoch())
            .map(_ -> Failure.of(ErrorCode.SESSION_FENCED,
                "another producer has opened the session's name during this opening; stop one of them"));
  }

  /** Returns the answer to a batch that must not be stored, or null if it is the next one of its session. */
  public @Nullable Response checkBatch(LogRequest.Append append) {
    return checkBatch(append, ProducerHeader.UNKNOWN);
  }

  /** Returns the highest timestamp of a Kafka producer's records, or 0. */
  public long getMaxTimestamp(long sessionId) {
    return sessionId < 0 ? producers.getMaxTimestamp(sessionId) : 0;
  }

  public ProducerWindow describeProducer(long producerId) {
    return producers.describeProducer(producerId);
  }

  /** Like {@link #checkBatch(LogRequest.Append)}, with the epoch and the timestamps of a Kafka producer's batch. */
  public @Nullable Response checkBatch(LogRequest.Append append, ProducerHeader header) {
    if (append.sessionId() < 0) {
      return producers.checkBatch(append, header);
    }
    Session session = sessionsById.get(append.sessionId());
    if (session == null) {
      return Failure.of(ErrorCode.SESSION_EXPIRED, "session " + append.sessionId() + " is closed or has expired: a log"
          + " keeps the " + MAX_EXPIRABLE_SESSIONS + " most recently used anonymous or replaced sessions, and fewer"
          + " on a node that is short of memory. Open a new session; a named one lasts until it is"
          + " reopened");
    }
    if (isOtherSession(append.sessionId(), append.sessionToken())) {
      return Failure.of(ErrorCode.SESSION_EXPIRED, "session " + append.sessionId() + " was opened in a history that a"
          + " restore of the log has discarded; open a new session");
    }
    return session.checkBatch(append);
  }

  /** Passes a committed batch to {@link SequenceRanges#withBatch}. Call it before {@link #recordBatch}. */
  public void recordNumbers(long sessionId, long lastNumber, long baseOffset, int recordCount, boolean isSparse,
      long digest) {
    Session session = sessionsById.get(sessionId);
    if (session != null) {
      session.recordNumbers(lastNumber, baseOffset, recordCount, isSparse, digest);
    }
  }

  /** Returns what the sessions with {@code name} have stored, up to the current one. */
  public SequenceRanges getNumbers(String name) {
    Session session = sessionsByName.get(name);
    return session == null ? SequenceRanges.EMPTY : session.getNumbers();
  }

  /** Returns whether {@code name} still knows a number that it has stored, which only its deletion ends. */
  public boolean remembersNumber(String name, long number) {
    Session session = sessionsByName.get(name);
    return session != null && number <= session.getLastNumber()
        && (!session.getNumbers().isTracked(number) || session.getNumbers().findRun(number).isPresent());
  }

  /** Returns the current sessions of the first names after {@code afterName}. */
  public List<SessionInfo> listSessions(String afterName, long archivedOffset) {
    return sessionsByName.tailMap(afterName, false).values().stream().limit(MAX_LISTED_SESSIONS)
        .map(session -> session.toInfo(archivedOffset)).toList();
  }

  /** Call it when the archived offset has moved. */
  public void sampleNumbers(long archivedOffset) {
    sessionsByName.values().forEach(session -> session.sampleNumbers(archivedOffset));
  }

  /** Data entries store the result, so the function is a disk format. */
  public static long computeNameDigest(String name) {
    return RecordDigests.computeDigest(0, null, name.getBytes(StandardCharsets.UTF_8), List.of());
  }

  /** Returns {@link #computeNameDigest} of the session's name, or 0 if {@code sessionId} is unknown. */
  public long getNameDigest(long sessionId) {
    Session session = sessionsById.get(sessionId);
    return session == null ? 0 : session.getNameDigest();
  }

  /** Returns whether the id belongs to another session than the one that was opened with a nonzero token. */
  public boolean isOtherSession(long sessionId, long sessionToken) {
    Session session = sessionsById.get(sessionId);
    return sessionToken != 0 && session != null && session.getToken() != sessionToken;
  }

  /** Records a batch that passed {@link #checkBatch}. */
  public void recordBatch(long sessionId, long sequence, long lastNumber, long baseOffset) {
    recordBatch(sessionId, sequence, lastNumber, baseOffset, ProducerHeader.UNKNOWN);
  }

  /** Records a batch that passed {@link #checkBatch}, with the epoch and the timestamps of a Kafka producer. */
  public void recordBatch(long sessionId, long sequence, long lastNumber, long baseOffset, ProducerHeader header) {
    recordBatch(sessionId, sequence, lastNumber, baseOffset, header, 0);
  }

  /** Records a committed batch. {@code appendTimeMillis} is the time of its entry, or 0 before format 4. */
  public void recordBatch(long sessionId, long sequence, long lastNumber, long baseOffset, ProducerHeader header,
      long appendTimeMillis) {
    if (sessionId < 0) {
      producers.recordBatch(sessionId, sequence, lastNumber, baseOffset, header, appendTimeMillis);
      return;
    }
    Objects.requireNonNull(sessionsById.get(sessionId), "a stored batch belongs to no session").recordBatch(sequence,
        lastNumber, baseOffset);
  }

  /** Records the refusals of a batch that passed {@link #checkBatch}. Call it before {@link #recordBatch}. */
  public void recordRefusals(BatchRefusals batch, long entryOffset) {
    Objects.requireNonNull(sessionsById.get(batch.sessionId()), "a refused batch belongs to no session")
        .recordRefusals(batch, entryOffset);
  }

  private Response openSession(EntryHeader entry, long token, String actor, String name, int maxRecordBytes,
      int formatVersion) {
    Session session = token == 0 ? null : sessionsByToken.get(token);
    if (session == null) {
      Session previous = sessionsByName.get(name);
      // A closed session has no holder that could still ask for an answer.
      boolean removesPrevious = previous != null && previous.isFenced() && formatVersion >= FormatVersion.V4;
      if (previous != null) {
        previous.fence();
      } else if (!name.isEmpty() && sessionsByName.size() >= MAX_NAMED_SESSIONS
          && !(formatVersion >= FormatVersion.V2 && removeUnusedName())) {
        return Failure.of(ErrorCode.LIMIT_EXCEEDED,
            "cannot open session " + Names.quote(name) + ": the log already has "
                + MAX_NAMED_SESSIONS + " session names. Reuse a name, open an anonymous session, or release"
                + " a name with 'tidemark session delete'");
      }
      long lastNumber = previous == null ? LogRequest.NO_NUMBER : previous.getLastNumber();
      session = new Session(
          new Session.Image(entry.index(), token, name, false, 0, lastNumber, entry.firstOffset(), List.of(),
              previous == null ? SequenceRanges.EMPTY : previous.takeNumbers(),
              formatVersion >= FormatVersion.V3 && !name.isEmpty() ? actor : "", false, List.of(),
              formatVersion >= FormatVersion.V3 ? Limits.SESSION_WINDOW_BATCHES : 0));
      addSession(session);
      if (previous != null && removesPrevious) {
        removeSession(previous);
      }
      // From format 2 on, replaced and anonymous sessions have a limit each, so neither kind displaces the other.
      if (formatVersion < FormatVersion.V2) {
        expireSession(Stream.concat(anonymousSessions.stream(), replacedSessions.stream()),
            anonymousSessions.size() + replacedSessions.size());
      } else {
        Set<Session> candidates = name.isEmpty() ? anonymousSessions : replacedSessions;
        expireSession(candidates.stream(), candidates.size());
      }
    }
    return new SessionResponse.SessionOpened(session.getSessionId(), session.getLastNumber(), maxRecordBytes,
        getNumbers(name), session.getToken(), formatVersion >= FormatVersion.V2, session.getWindowBatches());
  }

  private Response closeSession(long sessionId) {
    Session session = sessionsById.get(sessionId);
    if (sessionId < 0) {
      producers.closeSession(sessionId);
    } else if (session != null && isExpirable(session)) {
      removeSession(session);
    } else if (session != null) {
      session.fence();
    }
    return Response.DONE;
  }

  /** The caller adds the decision to the response. */
  private Response deleteSession(SessionCommand.DeleteSession command) {
    Session session = sessionsByName.get(command.name());
    if (session == null || command.sessionId() != 0 && command.sessionId() != session.getSessionId()) {
      return Failure.of(ErrorCode.UNKNOWN_SESSION, "session " + Names.quote(command.name())
          + (session == null ? " does not exist" : " has id " + session.getSessionId() + ", not " + command.sessionId())
          + "; see 'tidemark session list'");
    }
    var response = new Response.SessionDeleted(session.toInfo(0), 0);
    sessionsByName.remove(command.name());
    // The session itself is the likeliest to have a running holder, however long ago that last appended.
    expireSession(replacedSessions.stream(), replacedSessions.size());
    replacedSessions.add(session);
    // Replaced sessions are marked too, because decode() takes the last unmarked session of a name as its current one.
    findReplacedSessions(command.name()).forEach(Session::markDeleted);
    return response;
  }

  private void expireSession(Stream<Session> candidates, int candidateCount) {
    if (candidateCount > MAX_EXPIRABLE_SESSIONS) {
      candidates.min(EXPIRY_ORDER).ifPresent(this::removeSession);
    }
  }

  private List<Session> findReplacedSessions(String name) {
    return replacedSessions.stream().filter(session -> session.getName().equals(name)).toList();
  }

  /** Forgets the oldest name that is closed and has no number. Opening it later has the same result as before. */
  private boolean removeUnusedName() {
    Optional<Session> unused = sessionsById.values().stream()
        .filter(
            session -> session.isFenced() && session.getLastNumber() == LogRequest.NO_NUMBER && !isExpirable(session))
        .findFirst();
    unused.ifPresent(session -> {
      // Its replaced sessions are removed too, because decode() takes the last session of a name as its current one.
      findReplacedSessions(session.getName()).forEach(this::removeSession);
      removeSession(session);
      sessionsByName.remove(session.getName());
    });
    return unused.isPresent();
  }

  private boolean isExpirable(Session session) {
    return session.getName().isEmpty() || replacedSessions.contains(session);
  }

  private void addSession(Session session) {
    sessionsById.put(session.getSessionId(), session);
    sessionsByToken.put(session.getToken(), session);
    if (session.getName().isEmpty()) {
      anonymousSessions.add(session);
    } else {
      Session replaced = session.isDeleted() ? session : sessionsByName.put(session.getName(), session);
      if (replaced != null) {
        replacedSessions.add(replaced);
      }
    }
  }

  private void removeSession(Session session) {
    sessionsById.remove(session.getSessionId());
    sessionsByToken.remove(session.getToken());
    anonymousSessions.remove(session);
    replacedSessions.remove(session);
  }
}
