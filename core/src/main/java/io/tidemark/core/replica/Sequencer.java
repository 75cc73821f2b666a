package io.tidemark.core.replica;

import io.netty.buffer.ByteBuf;
import io.tidemark.core.condition.ConditionChecker;
import io.tidemark.core.consensus.Leader;
import io.tidemark.core.consensus.RaftReplica;
import io.tidemark.core.consensus.ReplicaHost;
import io.tidemark.core.log.EntryHeader;
import io.tidemark.core.log.EntryType;
import io.tidemark.core.retention.RetentionState;
import io.tidemark.core.session.BatchRefusals;
import io.tidemark.core.session.ProducerTable;
import io.tidemark.core.session.SessionTable;
import io.tidemark.core.state.CommandDeduplicationTable;
import io.tidemark.core.state.DataEntries;
import io.tidemark.core.state.HistoryCheck;
import io.tidemark.core.state.LogState;
import io.tidemark.core.state.Proposal;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.FormatVersion;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.PolicyCommand;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.message.SessionCommand;
import io.tidemark.protocol.message.SessionResponse;
import io.tidemark.protocol.message.SnapshotCommand;
import io.tidemark.protocol.message.SnapshotResponse;
import io.tidemark.protocol.model.ConditionRefusal;
import io.tidemark.protocol.record.ProducerHeader;
import io.tidemark.protocol.record.RecordBatches;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Turns proposals into entries during one term of leadership, and answers them after commit.
 *
 * <p>
 * Offsets are fixed when an entry is appended, so duplicates and fences must be found then, against a copy of the
 * sessions that includes uncommitted entries. An answer derived from that copy is held until those entries commit.
 */
final class Sequencer {
  /**
   * Proposals that arrive while this many rounds are uncommitted share the next round. One can be on its way to the
   * replicas, one in their flushes and one reported. More only queue, and cost more system calls; see
   * journal/decisions/221-append-path-by-random-switches.md.
   */
  private static final int MAX_ROUNDS_IN_FLIGHT = 3;
  /**
   * The same while many logs compete, and the fixed cost of an entry limits the throughput; see
   * journal/measurements/60-many-logs-profile.md.
   */
  private static final int MAX_COALESCING_ROUNDS_IN_FLIGHT = 1;
  /** Rounds on their way to distant replicas do not queue, so each such part of the round trip allows another. */
  private static final long ROUND_TRIP_NANOS_PER_ROUND = 4_000_000;

  /** An answer that waits for entry {@code index}. Without a response of its own it gets that of the entry. */
  private record PendingResponse(long index, @Nullable Response response, Consumer<Response> onResponse) {}

  private final Leader leader;
  private final RaftReplica raft;
  private final LogState state;
  private final ConditionChecker conditions;
  private final StateMemory stateMemory;
  private final ProducerClaims claims;
  private final LostRangeWriter lostRanges;
  private final ReplicaHost host;
  private final Consumer<Proposal> onRepropose;
  private final ProposalQueue queue = new ProposalQueue();
  private final Deque<PendingResponse> pendingResponses = new ArrayDeque<>();
  /** The callbacks of all attempts of each command that is appended and not yet applied. */
  private final Map<Long, List<Consumer<Response>>> attemptsByToken = new HashMap<>();
  private final CommitWindow window = new CommitWindow();
  private final CreditAllocator credit = new CreditAllocator();
  private final List<Proposal.Batch> openBatches = new ArrayList<>();

  private final List<BatchRefusals> openRefusals = new ArrayList<>();
  private @Nullable SessionTable speculativeSessions;
  /** The keys of its remaining records are in the table already, so no other proposal is admitted before it. */
  private @Nullable BatchRewrite rewrite;
  private long segmentStartPosition;
  /** Includes the refusals. */
  private int openBatchBytes;
  private int openRecordCount;
  private int openRangeCount;
  private boolean hasOpenDigest;
  private int proposedFormatVersion;
  /** The latest entry that may delete the log. Whether later proposals are refused is known once it is applied. */
  private long deletionIndex;

  Sequencer(Leader leader, RaftReplica raft, LogState state, ConditionChecker conditions, StateMemory stateMemory,
      ReplicaHost host,
      Consumer<Proposal> onRepropose) {
    this.stateMemory = stateMemory;
    this.host = host;
    this.onRepropose = onRepropose;
    this.leader = leader;
    this.raft = raft;
    this.state = state;
    this.conditions = conditions;
    claims = new ProducerClaims(raft.getTerm());
    lostRanges = new LostRangeWriter(leader, state, host);
  }

  Leader getLeader() {
    return leader;
  }

  ProducerClaims getClaims() {
    return claims;
  }

  void addProposal(Proposal proposal) {
    Proposal counted = proposal instanceof Proposal.Batch batch ? countUntilAnswered(batch) : proposal;
    if (!queue.offerProposal(counted, leader.getNanoTime())) {
      refuseAsOverloaded(counted);
    }
  }

  private Proposal.Batch countUntilAnswered(Proposal.Batch batch) {
    long sessionId = batch.append().sessionId();
    int sizeBytes = batch.getSize();
    credit.addBatch(sessionId, sizeBytes);
    return batch.withCallback(response -> {
      Response granting = response instanceof SessionResponse.Appended appended
          ? appended.withCredit(credit.grantCredit(window.getLimitBytes(), leader.getNanoTime()))
          : response;
      credit.removeBatch(sessionId, sizeBytes);
      batch.onResponse().accept(granting);
    });
  }

  /** Returns whether the queued proposals need wait neither for the commit of an earlier round nor for a tick. */
  boolean isRoundDue(boolean isCoalescing) {
    long maxRounds = (isCoalescing ? MAX_COALESCING_ROUNDS_IN_FLIGHT : MAX_ROUNDS_IN_FLIGHT)
        + leader.getQuorumRoundTripNanos() / ROUND_TRIP_NANOS_PER_ROUND;
    // A round of this size starts without waiting, so that a long round trip does not limit throughput.
    return queue.getQueuedBytes() >= Math.min(leader.getMaxMessageBytes(), window.getLimitBytes()) / 2
        || (window.getRoundCount() < maxRounds && host.pollTick());
  }

  /** Appends the queued proposals, if it is time for a round. */
  void appendQueuedProposals(boolean isCoalescing, int clusterFormat) {
    if (rewrite != null) {
      if (!rewrite.isDone() || !leader.canAppend()) {
        return;
      }
      finishRewrite(rewrite, Objects.requireNonNull(speculativeSessions));
    }
    conditions.updateKeyTable();
    if (queue.isEmpty() && !stateMemory.hasDueLimits() && !lostRanges.isRangeDue(clusterFormat)
        || !leader.isReady() || !isRoundDue(isCoalescing)) {
      return;
    }
    if (speculativeSessions == null) {
      speculativeSessions = state.getSessions().copyTable();
      segmentStartPosition = raft.getSegments().getLastStart().bytePosition();
    }
    if (state.getRetention().getFormatVersion() < clusterFormat) {
      // Proposals wait until the format is applied, so that each is admitted and applied by the same rules.
      proposeFormat(clusterFormat);
      return;
    }
    if (lostRanges.appendRangeIfDue(clusterFormat)) {
      return;
    }
    long startPosition = leader.getTail().bytePosition();
    long visiblePosition = raft.getWatermarks().getVisible().tail().bytePosition();
    long endPosition = window.findEndPosition(visiblePosition, leader.findQuorumReceivedIndex(), leader.getNanoTime());
    appendStateLimits(speculativeSessions);
    while (rewrite == null && !queue.isEmpty() && leader.canAppend()
        && deletionIndex <= raft.getWatermarks().getVisible().getIndex()
        && leader.getTail().bytePosition() + openBatchBytes < endPosition) {
      switch (queue.removeNext()) {
        case Proposal.Batch batch -> admitBatch(batch, speculativeSessions);
        case Proposal.Control control ->
            appendControl(control, speculativeSessions);
      }
    }
    appendOpenBatches();
    if (leader.getTail().bytePosition() > startPosition) {
      window.addRound(leader.getTail().getIndex(), leader.getTail().bytePosition(), visiblePosition,
          leader.getNanoTime());
    }
  }

  void onEntryApplied(EntryHeader header, Response entryResponse) {
    while (!pendingResponses.isEmpty() && pendingResponses.getFirst().index() <= header.index()) {
      PendingResponse answer = pendingResponses.removeFirst();
      answer.onResponse()
          .accept(Objects.requireNonNullElse(answer.response(), CommandDeduplicationTable.toConclusive(entryResponse)));
    }
    long nowNanos = leader.getNanoTime();
    window.onCommitted(header.bytePosition() + header.getFrameBytes(), queue.getQueuedBytes(), nowNanos);
    leader.setCommitWindowBytes(window.getLimitBytes());
    // Only a log that commits is overloaded. Without a majority, the batches wait for its return or the next leader.
    queue.removeExcessBatches(credit.getCreditBytes(), nowNanos).forEach(this::refuseAsOverloaded);
  }

  /** Answers every open proposal with {@code failure}. Those that were appended may still commit. */
  void failAll(Failure failure) {
    conditions.close();
    while (!pendingResponses.isEmpty()) {
      pendingResponses.removeFirst().onResponse().accept(failure);
    }
    if (rewrite != null) {
      rewrite.discardRemainder();
      rewrite.getOriginal().onResponse().accept(failure);
      rewrite = null;
    }
    while (!queue.isEmpty()) {
      refuse(queue.removeNext(), failure);
    }
    openBatches.forEach(batch -> batch.bytes().release());
    openBatches.clear();
  }

  static void refuse(Proposal proposal, Response response) {
    if (proposal instanceof Proposal.Batch batch) {
      batch.bytes().release();
    }
    proposal.onResponse().accept(response);
  }

  private void refuseAsOverloaded(Proposal proposal) {
    refuse(proposal, Failure.of(ErrorCode.OVERLOADED, "the log gets more than it can commit, and the leader has "
        + queue.getQueuedBytes() + " bytes queued; lower the rate, or use more partitions"));
  }

  private void proposeFormat(int formatVersion) {
    if (proposedFormatVersion < formatVersion && leader.canAppend()) {
      proposedFormatVersion = formatVersion;
      byte[] payload = RetentionState.encodeLeaderCommand(state.getRetention().createFormatCommand(formatVersion));
      appendEntry(EntryType.LEADER_COMMAND, 0, leader.allocateFrame(payload.length).writeBytes(payload));
    }
  }

  private void appendStateLimits(SessionTable sessions) {
    if (state.getRetention().getFormatVersion() >= FormatVersion.V4 && leader.canAppend()) {
      stateMemory.takeLimits(leader.getTail().getIndex() + 1).ifPresent(limits -> {
        byte[] payload = LogState.LIMITS_CODEC.encode(limits);
        appendEntry(EntryType.STATE_LIMITS, 0, leader.allocateFrame(payload.length).writeBytes(payload));
        sessions.applyLimits(limits);
      });
    }
  }

  private void admitBatch(Proposal.Batch batch, SessionTable sessions) {
    LogRequest.Append append = batch.append();
    if (append.sessionId() > leader.getTail().getIndex()) {
      refuseAfterBarrier(batch, Failure.of(ErrorCode.REPLICA_UNAVAILABLE,
          "session " + append.sessionId() + " is newer than this leader's log; another node may lead by now"));
      return;
    }
    Optional<Failure> claimFailure =
        batch.claim().flatMap(claim -> claims.checkClaim(~append.sessionId(), claim, host.getNanoTime()));
    if (claimFailure.isPresent()) {
      refuse(batch, claimFailure.get());
      return;
    }
    ProducerHeader header = ProducerHeader.readHeader(batch.bytes(), batch.bytes().readerIndex());
    // A node that reads only format 1 does not store producer epochs.
    Response answer = append.sessionId() < 0 && header.producerId() >= 0 && header.epoch() > 0
        && state.getRetention().getFormatVersion() < FormatVersion.V2
            ? ProducerTable.createEpochFailure(header.producerId())
            : sessions.checkBatch(append, header);
    if (append.isOldestBatch() && answer instanceof Failure gap && gap.code() == ErrorCode.SEQUENCE_GAP) {
      refuseAfterBarrier(batch, gap);
      return;
    }
    if (answer == null) {
      answer = checkLimits(batch, batch.conditions().size());
    }
    if (answer == null) {
      answer = conditions.checkReadiness(batch);
    }
    if (answer != null) {
      batch.bytes().release();
      respondAfterEarlierEntries(answer, batch.onResponse());
      return;
    }
    int rangeCount = DataEntries.getStoredRanges(batch, state.getRetention().getFormatVersion()).size();
    int entryBytes = openBatchBytes + batch.getSize() + DataEntries.computeRangeBytes(openRangeCount + rangeCount);
    if (entryBytes > Math.min(leader.getMaxMessageBytes(), state.getRetention().getSegmentBytes())) {
      appendOpenBatches();
    }
    long baseOffset = leader.getTail().getEndOffset() + openRecordCount;
    List<ConditionRefusal> refusals = conditions.admitBatch(batch, baseOffset);
    if (refusals.isEmpty()) {
      Response response = new SessionResponse.Appended(baseOffset, sessions.getMaxTimestamp(append.sessionId()), 0);
      addOpenBatch(batch, baseOffset, header, sessions);
      pendingResponses.add(new PendingResponse(leader.getTail().getIndex() + 1, response, batch.onResponse()));
    } else if (RecordBatches.isCompressed(batch.bytes()) && batch.hasRemainder(refusals)) {
      rewrite = new BatchRewrite(batch, refusals, host);
    } else {
      addRefusedBatch(batch, refusals, batch.removeRecords(refusals), sessions);
    }
  }

  private void addRefusedBatch(Proposal.Batch original, List<ConditionRefusal> refusals,
      Optional<Proposal.Batch> remainder, SessionTable sessions) {
    LogRequest.Append append = original.append();
    long baseOffset = leader.getTail().getEndOffset() + openRecordCount;
    // A stored refusal is final: a delayed copy of the batch finds its sequence used.
    openRefusals.add(new BatchRefusals(append.sessionId(), append.sequence(), remainder.isEmpty(), refusals));
    openBatchBytes += DataEntries.computeRefusalBytes(refusals.size());
    sessions.recordRefusals(openRefusals.getLast(), leader.getTail().getEndOffset());
    remainder.ifPresent(stored -> addOpenBatch(stored, baseOffset, ProducerHeader.UNKNOWN, sessions));
    pendingResponses.add(new PendingResponse(leader.getTail().getIndex() + 1,
        new SessionResponse.PartlyAppended(baseOffset, refusals), original.onResponse()));
  }

  /** The limits are checked again, because the remainder may compress worse, and the budget may have changed. */
  private void finishRewrite(BatchRewrite finished, SessionTable sessions) {
    rewrite = null;
    Optional<Proposal.Batch> remainder = finished.takeRemainder();
    Failure failure = remainder.isEmpty()
        ? Failure.of(ErrorCode.OVERLOADED, "the leader has no memory to remove the refused records; retry the append")
        : checkLimits(remainder.get(), finished.getRefusals().size());
    if (failure == null) {
      addRefusedBatch(finished.getOriginal(), finished.getRefusals(), remainder, sessions);
      appendOpenBatches();
    } else {
      // The table has the keys of records that are not stored, so it starts again.
      conditions.close();
      finished.discardRemainder();
      respondAfterEarlierEntries(failure, finished.getOriginal().onResponse());
    }
  }

  void respondAfterEarlierEntries(Response answer, Consumer<Response> onResponse) {
    long index = leader.getTail().getIndex() + (hasOpenEntry() ? 1 : 0);
    if (index <= raft.getWatermarks().getVisible().getIndex()) {
      onResponse.accept(answer);
    } else {
      pendingResponses.add(new PendingResponse(index, answer, onResponse));
    }
  }

  private boolean hasOpenEntry() {
    return openBatchBytes > 0;
  }

  private void addOpenBatch(Proposal.Batch batch, long baseOffset, ProducerHeader header, SessionTable sessions) {
    LogRequest.Append append = batch.append();
    sessions.recordBatch(append.sessionId(), append.sequence(), append.lastNumber(), baseOffset, header);
    openBatches.add(batch);
    hasOpenDigest |= DataEntries.hasDigest(batch, state.getRetention().getFormatVersion());
    openBatchBytes += batch.getSize();
    openRecordCount += batch.getRecordCount();
    openRangeCount += DataEntries.getStoredRanges(batch, state.getRetention().getFormatVersion()).size();
  }

  /**
   * Refuses a batch whose client has seen a commit that this log lacks. Either this leader is deposed, which gives
   * {@code transientFailure}, or a restore has discarded that commit.
   */
  private void refuseAfterBarrier(Proposal.Batch batch, Failure transientFailure) {
    batch.bytes().release();
    raft.addReadBarrier(hasPassed -> batch.onResponse().accept(hasPassed && leader.equals(raft.getLeader())
        ? Failure.of(ErrorCode.SESSION_EXPIRED, "a restore of the log has discarded the opening or acknowledged records"
            + " of session " + batch.append().sessionId() + "; open a new session")
        : transientFailure));
  }

  private @Nullable Failure checkLimits(Proposal.Batch batch, int refusalCount) {
    RetentionState retention = state.getRetention();
    int maxRecordBytes = retention.getSettings().maxRecordBytes();
    if (batch.largestRecordBytes() > maxRecordBytes) {
      return Failure.of(ErrorCode.RECORD_TOO_LARGE, "a record of " + batch.largestRecordBytes()
          + " bytes exceeds max-record-bytes=" + maxRecordBytes + "; split it, or raise the setting with 'log update'");
    }
    if (batch.append().sessionId() == ProducerTable.NO_SESSION && !retention.getSettings().allowNonIdempotent()) {
      return Failure.of(ErrorCode.INVALID_ARGUMENT, "the producer is not idempotent, so its retries would be stored "
          + "twice; set enable.idempotence=true and acks=all in it, or allow-non-idempotent=true on the log");
    }
    if (retention.isDeleted()) {
      return Failure.of(ErrorCode.UNKNOWN_LOG, "log " + batch.append().logId() + " was deleted");
    }
    Failure offsetFailure =
        lostRanges.checkAppend(leader.getTail().getEndOffset() + openRecordCount + batch.getRecordCount());
    if (offsetFailure != null) {
      return offsetFailure;
    }
    int rangeCount = openRangeCount + DataEntries.getStoredRanges(batch, retention.getFormatVersion()).size();
    long endPosition =
        leader.getTail().bytePosition() + EntryHeader.BYTES + DataEntries.computeRefusalBytes(refusalCount)
            + DataEntries.computePayloadBytes(openBatches.size() + 1, openBatchBytes + batch.getSize(),
                hasOpenDigest || DataEntries.hasDigest(batch, retention.getFormatVersion()), rangeCount);
    Optional<Failure> failure = retention.checkAppend(raft.getSegments(), endPosition);
    if (failure.isEmpty() && raft.mustReclaimBefore(endPosition)) {
      return Failure.of(ErrorCode.OVERLOADED, "the leader is deleting segments to make room; retry the append");
    }
    return failure.orElse(null);
  }

  private void appendOpenBatches() {
    if (!hasOpenEntry()) {
      return;
    }
    ByteBuf frame = leader.allocateFrame(
        DataEntries.computePayloadBytes(openBatches.size(), openBatchBytes, hasOpenDigest, openRangeCount));
    DataEntries.writePayload(frame, leader.getTail().getEndOffset(), openBatches,
        state.getRetention().getFormatVersion(), hasOpenDigest, Objects.requireNonNull(speculativeSessions),
        openRefusals);
    appendEntry(openBatches.isEmpty() ? EntryType.REFUSALS : EntryType.DATA, openRecordCount, frame);
    openRefusals.clear();
    openBatches.forEach(batch -> batch.bytes().release());
    openBatches.clear();
    openBatchBytes = 0;
    openRecordCount = 0;
    openRangeCount = 0;
    hasOpenDigest = false;
  }

  private Optional<Failure> checkHistory(LogRequest.Control request) {
    // A command that has taken effect gets its stored answer.
    return state.remembersToken(request.token()) ? Optional.empty()
        : new HistoryCheck(state.getHistory(), state.getRetention(), leader.getTail().getEndOffset(), request)
            .findFailure();
  }

  /** The id is not part of the applied answer, because replicas may remember different parts of the history. */
  private Response addLeaderEpochId(LogRequest.@Nullable Control request, Response response) {
    return request != null && request.command() instanceof SnapshotCommand.BeginSnapshot begin
        && response instanceof SnapshotResponse.UploadOpened opened
            ? new SnapshotResponse.UploadOpened(opened.snapshotId(),
                state.getHistory().findLeaderEpochId(begin.offset()))
            : response;
  }

  private void appendControl(Proposal.Control control, SessionTable sessions) {
    appendOpenBatches();
    LogRequest.Control request = control.request();
    if (request != null && request.command() instanceof SessionCommand.CloseSession(long sessionId, long sessionToken)
        && sessions.isOtherSession(sessionId, sessionToken)) {
      refuse(control, Response.DONE);
      return;
    }
    if (request != null && checkHistory(request).isPresent()) {
      // A deposed leader lacks its successor's history too, so the refusal needs a barrier.
      raft.addReadBarrier(passed -> refuse(control, checkHistory(request).filter(_ -> passed).orElseGet(
          () -> Failure.of(ErrorCode.REPLICA_UNAVAILABLE, "this leader may lack the records that were read; retry"))));
      return;
    }
    long token = request == null ? 0 : request.token();
    List<Consumer<Response>> earlierAttempts = attemptsByToken.get(token);
    if (earlierAttempts != null) {
      earlierAttempts.add(control.onResponse());
      return;
    }
    if (request != null && !state.remembersToken(token) && isUnchangedCheckpoint(request)) {
      confirmWithoutEntry(control, request);
      return;
    }
    if (request != null) {
      Optional<Response> answer = state.findCachedResponse(request).or(() -> state.getRetention()
          .checkCommand(raft.getSegments(), leader.getTail().bytePosition(), request.command()))
          .or(() -> sessions.checkOpening(request))
          .or(() -> stateMemory.admitCommand(request, control.getSize(), raft.getMembership().voters().size()));
      if (answer.isPresent()) {
        refuse(control, addLeaderEpochId(request, answer.get()));
        return;
      }
    }
    ByteBuf frame = leader.allocateFrame(control.getSize()).writeBytes(control.payload());
    EntryHeader header = appendEntry(control.type(), 0, frame);
    if (request != null && request.command() instanceof PolicyCommand.MarkDeleted) {
      deletionIndex = header.index();
    }
    List<Consumer<Response>> attempts = new ArrayList<>(List.of(control.onResponse()));
    if (token != 0) {
      attemptsByToken.put(token, attempts);
    }
    pendingResponses.add(new PendingResponse(header.index(), null, response -> {
      attemptsByToken.remove(token);
      attempts.forEach(attempt -> attempt.accept(addLeaderEpochId(request, response)));
    }));
    if (request != null && request.command() instanceof SessionCommand command) {
      sessions.applyCommand(header, request.token(), request.actor(), command, 0,
          state.getRetention().getFormatVersion());
    }
  }

  private boolean isUnchangedCheckpoint(LogRequest.Control request) {
    return state.getRetention().isUnchangedCheckpoint(raft.getWatermarks().getVisible().tail(), request.actor(),
        request.command());
  }

  /** Answers a command like a query, after the earlier entries. It is queued again if those have given it an effect. */
  private void confirmWithoutEntry(Proposal.Control control, LogRequest.Control request) {
    Consumer<Response> onEarlierEntriesApplied = _ -> raft.addReadBarrier(hasPassed -> {
      if (!hasPassed || !leader.equals(raft.getLeader())) {
        refuse(control, Failure.of(ErrorCode.NOT_LEADER, "no majority has confirmed this node's leadership; retry"));
      } else if (isUnchangedCheckpoint(request)) {
        control.onResponse().accept(Response.DONE);
      } else {
        onRepropose.accept(control);
      }
    });
    long lastIndex = leader.getTail().getIndex();
    if (lastIndex <= raft.getWatermarks().getVisible().getIndex()) {
      onEarlierEntriesApplied.accept(Response.DONE);
    } else {
      pendingResponses.add(new PendingResponse(lastIndex, Response.DONE,
          response -> (response instanceof Failure ? control.onResponse() : onEarlierEntriesApplied).accept(response)));
    }
  }

  private EntryHeader appendEntry(EntryType type, int recordCount, ByteBuf frame) {
    long position = leader.getTail().bytePosition();
    boolean startsSegment = position + frame.writerIndex() - segmentStartPosition > state.getRetention()
        .chooseSegmentBytes(raft.getSegments());
    if (startsSegment) {
      segmentStartPosition = position;
    }
    return leader.appendEntry(type, startsSegment, recordCount, frame);
  }
}
