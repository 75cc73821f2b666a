package io.tidemark.core.consensus;

import io.netty.buffer.Unpooled;
import io.tidemark.core.log.Entry;
import io.tidemark.core.log.EntryHeader;
import io.tidemark.core.log.EntryType;
import io.tidemark.core.log.HardState;
import io.tidemark.core.log.LogTail;
import io.tidemark.core.log.SegmentTable;
import io.tidemark.core.watermark.Floor;
import io.tidemark.protocol.message.ConsensusMessage;
import io.tidemark.protocol.message.PeerMessage;
import io.tidemark.protocol.model.Activation;
import io.tidemark.protocol.model.LogPosition;
import io.tidemark.protocol.model.Membership;
import io.tidemark.protocol.model.TimelineStart;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * The replica of node 1 among the voters 1 to 5. Each input method drains the replica, and returns the writes, messages
 * and events that the input caused, in their order.
 */
abstract class ReplicaFixture {
  static final Duration HEARTBEAT_INTERVAL = Duration.ofMillis(50);
  static final Duration ELECTION_TIMEOUT = Duration.ofMillis(300);
  static final int MAX_UNFLUSHED_BYTES = 64 << 10;
  /** Makes node 1 the first candidate of the new log, and the designated successor of every other node. */
  private static final long LOG_ID = 35;

  private static final class EmptyStateMachine implements StateMachine {
    @Override
    public void applyEntry(Entry entry) {}

    @Override
    public Supplier<byte[]> captureState() {
      return () -> new byte[0];
    }

    @Override
    public void restoreState(byte[] encoded) {}

    @Override
    public Floor getFloor() {
      return new Floor(0);
    }

    @Override
    public List<TimelineStart> getTimelineStarts() {
      return List.of();
    }

    @Override
    public boolean exceedsBudget(SegmentTable segments, long entryBytes) {
      return false;
    }
  }

  final RecordingHost host = new RecordingHost();
  RaftReplica raft;
  RecordingStorage storage;
  /** The nonce of the replica's present run. */
  long nonce = 100;
  /** The committed membership with which the next run starts. */
  long tailCacheBytes = 1 << 20;
  int maxUnflushedBytes = MAX_UNFLUSHED_BYTES;
  Membership initialMembership = Membership.createInitial(List.of(1, 2, 3, 4, 5));

  ReplicaFixture() {
    startRun(RecordingStorage.Image.createEmpty(HardState.FOUNDING), true);
  }

  /** Entries have no records here, so a position needs no offset. */
  static LogPosition createPosition(long index, long term) {
    return new LogPosition(index, term, 0);
  }

  static ConsensusMessage createProgress(long receivedIndex, LogPosition durable, long round) {
    return new ConsensusMessage.Progress(receivedIndex, durable, round, false);
  }

  static ConsensusMessage createHeartbeat(LogPosition commit, long round) {
    return new ConsensusMessage.Heartbeat(commit, round, true, Map.of());
  }

  /** Returns a log from index 1 with one entry for each of {@code terms}. */
  static List<Entry> createEntries(long... terms) {
    List<Entry> entries = new ArrayList<>();
    for (long term : terms) {
      LogTail tail = entries.isEmpty() ? LogTail.START : entries.getLast().header().getTailAfter();
      entries.add(createEntry(tail, term, EntryType.DATA, new byte[0]));
    }
    return entries;
  }

  static Entry createEntry(LogTail tail, long term, EntryType type, byte[] payload) {
    var header = new EntryHeader(type, tail.getIndex() == 0, tail.getIndex() + 1, term, tail.position().term(), 0, 0,
        tail.bytePosition(), 0, payload.length);
    return Entry.seal(header, Unpooled.buffer().writeZero(EntryHeader.BYTES).writeBytes(payload));
  }

  final List<String> receiveMessage(int senderId, long term, ConsensusMessage body) {
    return receiveEnvelope(senderId, createActiveEnvelope(senderId, term, body), List.of());
  }

  /** Delivers a message of a new run of the sender, which has no proof of its disk. */
  final List<String> receiveFromRecoveringPeer(int senderId, long term, ConsensusMessage body) {
    long senderNonce = 10L + senderId;
    return receiveEnvelope(senderId, new PeerMessage.Consensus(LOG_ID, senderNonce, false, term, body,
        Optional.of(new Activation(senderNonce, 0, 0)), Optional.empty()), List.of());
  }

  final List<String> receiveEntries(int leaderId, long term, LogPosition commit, List<Entry> entries) {
    var append = new ConsensusMessage.AppendEntries(entries.getFirst().header().getTailBefore().position(), commit);
    return receiveEnvelope(leaderId, createActiveEnvelope(leaderId, term, append), entries);
  }

  final List<String> completeFlush() {
    storage.completeOldestFlush();
    return drainReplica();
  }

  final void completeAllFlushes() {
    while (storage.hasPendingFlush()) {
      completeFlush();
    }
  }

  final List<String> advanceTime(Duration duration) {
    host.setNanoTime(host.getNanoTime() + duration.toNanos());
    return drainReplica();
  }

  final List<String> advanceToDeadline() {
    host.setNanoTime(raft.getDeadlineNanos());
    return drainReplica();
  }

  /** Starts a new run on {@code disk}, as after a kill of the process. */
  final List<String> restartReplica(RecordingStorage.Image disk) {
    return startRun(disk, false);
  }

  final List<String> rebootHost() {
    host.clearDurabilityMarker();
    return restartReplica(storage.getDurableImage());
  }

  /** Makes the replica a follower of node 2 with these entries, durable and uncommitted. */
  final void followWithEntries(long... terms) {
    receiveEntries(2, terms[terms.length - 1], LogPosition.START, createEntries(terms));
    completeAllFlushes();
  }

  final ConsensusMessage createPreVoteGrant(boolean isLost) {
    return new ConsensusMessage.PreVoteReply(nonce, 1, true, isLost, 0, Optional.empty(), false, List.of(), 0, 0);
  }

  final ConsensusMessage createVote() {
    return new ConsensusMessage.Vote(nonce, false, Optional.empty(), false, Optional.empty(), Optional.empty(),
        Optional.empty());
  }

  final ConsensusMessage createVoteRequest(LogPosition last) {
    return new ConsensusMessage.VoteRequest(nonce, last.index(), last.term(), 0, List.of(1, 2, 3, 4, 5), Map.of());
  }

  /** Wins the run's first pre-vote through nodes 2 and 3. The replica's own vote is not yet durable. */
  final void startCampaign() {
    long term = raft.getTerm();
    advanceToDeadline();
    receiveMessage(2, term, createPreVoteGrant(false));
    receiveMessage(3, term, createPreVoteGrant(false));
  }

  /** Wins the next term. Its first entry is sent, and durable only here. */
  final void becomeLeader() {
    startCampaign();
    completeFlush();
    receiveMessage(2, raft.getTerm(), createVote());
    receiveMessage(3, raft.getTerm(), createVote());
    completeAllFlushes();
  }

  final List<String> drainReplica() {
    do {
      raft.drain(() -> {});
    } while (storage.completeOldestRead() || host.takeDrainRequest());
    return host.takeEffects();
  }

  static PeerMessage.Consensus createActiveEnvelope(int senderId, long term, ConsensusMessage body) {
    return new PeerMessage.Consensus(LOG_ID, senderId, true, term, body, Optional.of(Activation.FOUNDING),
        Optional.empty());
  }

  final List<String> receiveEnvelope(int senderId, PeerMessage.Consensus envelope, List<Entry> entries) {
    raft.onMessage(senderId, envelope, entries);
    return drainReplica();
  }

  private List<String> startRun(RecordingStorage.Image disk, boolean isFounding) {
    var config = new ConsensusConfig(LOG_ID, 1, initialMembership, ++nonce,
        new Timeouts(HEARTBEAT_INTERVAL, ELECTION_TIMEOUT, Duration.ofSeconds(3)), tailCacheBytes, maxUnflushedBytes,
        false);
    storage = new RecordingStorage(disk, host::recordEffect);
    raft = new RaftReplica(config, host, storage, disk.recoverLog(), host, new EmptyStateMachine(), isFounding);
    return drainReplica();
  }
}
