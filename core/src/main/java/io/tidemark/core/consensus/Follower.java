package io.tidemark.core.consensus;

import io.tidemark.core.log.Entry;
import io.tidemark.core.log.EntryHeader;
import io.tidemark.core.log.EntryType;
import io.tidemark.core.log.LogTail;
import io.tidemark.core.log.RaftSnapshot;
import io.tidemark.core.watermark.CommitPoint;
import io.tidemark.protocol.message.ConsensusMessage;
import io.tidemark.protocol.message.PeerMessage;
import io.tidemark.protocol.model.LogPosition;
import io.tidemark.protocol.model.Membership;
import java.util.List;

/** Copies the log of one term's leader, and reports how much of it is durable here. */
final class Follower {
  /** Received bytes after which the leader's send window is reopened, even while the disk stalls. */
  private static final int REPORT_INTERVAL_BYTES = 1 << 20;
  /** The same once the last report is {@link #SLOW_FLUSH_NANOS} old. The leader's smallest window is twice this. */
  private static final int SLOW_FLUSH_REPORT_BYTES = 128 << 10;
  private static final long SLOW_FLUSH_NANOS = 4_000_000;

  private final ConsensusContext context;
  private final ReplicaLog log;
  private final Applier applier;
  private final int leaderId;
  private final long term;
  private final ReorderBuffer reorderBuffer;

  /** The prefix of this log that is known to equal the leader's. */
  private LogPosition matched;
  private LogPosition reportedDurable = LogPosition.START;
  private boolean reportedActive;
  private boolean reportedNoticeOptional;
  private long unreportedBytes;
  private long lastReportNanos;
  private boolean reportRequired;
  private long readRound;
  private long reportedMembershipIndex;
  private long nextChangeReportNanos;
  /** The end of the entry that was last dropped for lack of space or memory, or 0. */
  private long droppedBytePosition;
  private boolean abandoned;
  /** The first term of a history that the leader holds unless this disk is from a discarded one, or 0. */
  private long requiredStartTerm;

  Follower(ConsensusContext context, Applier applier, int leaderId) {
    this.context = context;
    this.applier = applier;
    this.leaderId = leaderId;
    log = context.log();
    term = log.getTerm();
    matched = log.getCommittedPrefix();
    nextChangeReportNanos = context.getNanoTime();
    lastReportNanos = nextChangeReportNanos;
    reorderBuffer = new ReorderBuffer(context, this);
  }

  long getTerm() {
    return term;
  }

  void close() {
    reorderBuffer.releaseMessages();
  }

  int getLeaderId() {
    return leaderId;
  }

  /**
   * Returns whether {@code message} contradicts this replica's committed entries, because the log was recovered from
   * trusted or restored disks that lack them. Once that recovery is committed, the replica is copied anew.
   */
  boolean detectAbandonedHistory(ConsensusMessage.FromLeader message) {
    LogPosition own = log.getCommittedPrefix();
    if (!RecoveryTerms.mayBeOfLaterHistory(term, own.term())) {
      return false;
    }
    List<LogPosition> positions = listPositions(message);
    abandoned |= positions.stream().anyMatch(position -> RecoveryTerms.areInConflict(own, position));
    if (abandoned && !positions.isEmpty()
        && RecoveryTerms.mayBeOfLaterHistory(positions.getFirst().term(), own.term())) {
      context.guard().revokeActivation();
      context.host()
          .discardReplica("the log was recovered from trusted or restored disks that lack entries which this"
              + " replica holds as committed, up to offset " + own.endOffset() + "; copying the log from its peers");
    }
    return abandoned;
  }

  /**
   * Returns whether this disk may be of another history, and the leader has committed without naming it in its first
   * entry. The replica is then copied anew. That leader holds every committed entry.
   */
  boolean detectUnverifiableDisk(PeerMessage.Consensus envelope, ConsensusMessage.FromLeader message) {
    long startTerm = context.isRecoveringBesideProvenPeer(envelope)
        ? context.activations().findRequiredStartTerm(leaderId, envelope, applier.listTimelineStarts())
        : 0;
    if ((context.guard().mayBeOfOtherHistory() || startTerm > 0)
        && listPositions(message).stream().findFirst().filter(commit -> commit.term() == term).isPresent()) {
      requiredStartTerm = startTerm;
      if (context.guard().mayBeOfOtherHistory()) {
        discardUnverifiableDisk();
        return true;
      }
    }
    return false;
  }

  private void discardUnverifiableDisk() {
    context.guard().revokeActivation();
    context.host().discardReplica("the disk is from before a rejoin, or from a history that a restore has discarded;"
        + " copying the log from its peers");
  }

  /** Handles a message that carries entries, a snapshot or the commit point. */
  void onReplicationMessage(PeerMessage.Consensus envelope, List<Entry> entries) {
    switch (envelope.body()) {
      case ConsensusMessage.AppendEntries append -> onAppendEntries(append, entries);
      case ConsensusMessage.RoutedEntries routed -> reorderBuffer.onRoutedEntries(routed, entries);
      case ConsensusMessage.ForwardEntries request ->
          new EntryForwarder(context, leaderId).onRequest(envelope, request, matched);
      case ConsensusMessage.Heartbeat heartbeat -> onHeartbeat(heartbeat);
      case ConsensusMessage.InstallSnapshot install -> {
        context.guard().mergeActivations(install.activations());
        context.transfers().takeCheckpoint(leaderId, install.checkpoint()).ifPresent(this::onInstallSnapshot);
      }
      default -> throw new IllegalArgumentException("envelope=" + envelope + " replicates nothing");
    }
    reorderBuffer.deliverMessages();
  }

  void onAppendEntries(ConsensusMessage.AppendEntries message, List<Entry> entries) {
    if (droppedBytePosition > 0 && mustDropRecords(droppedBytePosition, message.commit().index())) {
      // A rejection would make the leader send its whole window again, once per round trip.
      log.advanceCommit(new CommitPoint(message.commit()), matched);
      return;
    }
    droppedBytePosition = 0;
    if (!log.contains(message.previous())) {
      rejectAppend(message.previous());
      return;
    }
    LogPosition end = message.previous();
    boolean appended = false;
    for (Entry entry : entries) {
      end = entry.header().getPosition();
      if (log.contains(end)) {
        continue;
      }
      if (end.index() <= log.getCommittedPrefix().index()) {
        // Only a replica that has lost its term can hear from a leader older than its own committed entries.
        return;
      }
      if (end.index() <= log.getTail().getIndex()) {
        if (entry.header().getTailBefore().position().term() < requiredStartTerm) {
          discardUnverifiableDisk();
          return;
        }
        truncateAfter(entry.header().getTailBefore());
      }
      if (entry.header().type() == EntryType.DATA && !canStoreRecords(entry.header(), message.commit())) {
        // To the leader this is a lost message, and it sends the rest again.
        droppedBytePosition = entry.header().getTailAfter().bytePosition();
        end = entry.header().getTailBefore().position();
        break;
      }
      context.appendEntry(entry);
      unreportedBytes += entry.getSize();
      appended = true;
    }
    advanceMatched(end);
    log.advanceCommit(new CommitPoint(message.commit()), matched);
    if (!appended) {
      requireReport();
    }
  }

  void onHeartbeat(ConsensusMessage.Heartbeat message) {
    log.advanceCommit(new CommitPoint(message.commit()), matched);
    readRound = Math.max(readRound, message.readRound());
    message.nonces().forEach((nodeId, nonce) -> {
      if (nodeId != context.config().nodeId()) {
        context.outbox().getLastSeenNonces().put(nodeId, nonce);
      }
    });
    if (message.replyRequired()) {
      requireReport();
    }
  }

  void onInstallSnapshot(RaftSnapshot checkpoint) {
    LogPosition base = checkpoint.tail().position();
    if (base.index() > log.getCommittedPrefix().index() && !log.contains(base)) {
      if (requiredStartTerm > 0 && matched.term() < term) {
        // The entries that could be compared are deleted, and the snapshot would replace this log in any case.
        discardUnverifiableDisk();
        return;
      }
      if (log.getTail().getIndex() >= base.index()) {
        // The entry at the base conflicts with a committed one, so it and all later ones were never committed. The
        // offset is a lower bound, shown only in the status until the checkpoint has replaced this log.
        long lastIndex = base.index() - 1;
        context.guard().prepareTruncation(new LogPosition(lastIndex, log.getTerms().getTerm(lastIndex),
            log.getCommittedPrefix().endOffset()));
      }
      log.installCheckpoint(checkpoint);
      applier.restoreCheckpoint(checkpoint);
      context.host().reportEvent(ReplicaEvent.CHECKPOINT_INSTALLED, "the replica was behind the floor, and continues at"
          + " offset " + base.endOffset() + " from the state checkpoint of node " + leaderId);
    }
    if (log.contains(base)) {
      advanceMatched(base);
    }
    requireReport();
  }

  /** Sends at most one report for all events since the last call. */
  void sendProgress(boolean commitNoticeOptional) {
    reorderBuffer.sendReceipt(matched.index(), droppedBytePosition == 0);
    sendChangeProgress();
    LogPosition durable = getReportableDurable();
    boolean active = context.guard().isActive();
    if (reportRequired || durable.index() > reportedDurable.index() || active != reportedActive
        || isReceiptDue() || (reportedNoticeOptional && !commitNoticeOptional)) {
      context.outbox().send(leaderId,
          new ConsensusMessage.Progress(matched.index(), durable, readRound, commitNoticeOptional));
      reportedDurable = durable;
      reportedActive = active;
      reportedNoticeOptional = commitNoticeOptional;
      unreportedBytes = 0;
      lastReportNanos = context.getNanoTime();
      reportRequired = false;
    }
  }

  private boolean isReceiptDue() {
    return unreportedBytes >= REPORT_INTERVAL_BYTES
        || unreportedBytes >= SLOW_FLUSH_REPORT_BYTES && context.getNanoTime() - lastReportNanos >= SLOW_FLUSH_NANOS;
  }

  /** A node that has yet to apply the entry which adds it also reports, so that the leader can show its progress. */
  private void sendChangeProgress() {
    if (!log.getMembership().isChanging() && context.getRole() == Membership.Role.VOTER) {
      return;
    }
    long membershipIndex = log.getMemberships().getApplied().map(Membership::index).orElse(0L);
    boolean hasChanged = membershipIndex != reportedMembershipIndex && !context.isReadReplica();
    if (hasChanged || (reportRequired && context.getNanoTime() - nextChangeReportNanos >= 0)) {
      reportedMembershipIndex = membershipIndex;
      nextChangeReportNanos = context.getNanoTime() + context.config().timeouts().getChangeReportIntervalNanos();
      context.outbox().send(leaderId, new ConsensusMessage.ChangeProgress(membershipIndex,
          log.getWatermarks().getVisible().tail().bytePosition(), context.host().holdsRequiredSnapshots()));
    }
  }

  /** Returns the positions of the leader's log that {@code message} names, its commit point first. */
  private static List<LogPosition> listPositions(ConsensusMessage.FromLeader message) {
    return switch (message) {
      case ConsensusMessage.AppendEntries append -> List.of(append.commit(), append.previous());
      case ConsensusMessage.RoutedEntries routed -> listPositions(routed.append());
      case ConsensusMessage.Heartbeat heartbeat -> List.of(heartbeat.commit());
      case ConsensusMessage.Announcement announcement -> List.of(announcement.commit());
      default -> List.of();
    };
  }

  /** Before it drops records, the follower applies the earlier entries, which may move the floor or the budget. */
  private boolean canStoreRecords(EntryHeader header, LogPosition commit) {
    long endBytePosition = header.getTailAfter().bytePosition();
    if (!mustDropRecords(endBytePosition, commit.index())) {
      return true;
    }
    advanceMatched(header.getTailBefore().position());
    log.advanceCommit(new CommitPoint(commit), matched);
    applier.applyCommittedEntries();
    return !mustDropRecords(endBytePosition, commit.index());
  }

  private boolean mustDropRecords(long endBytePosition, long commitIndex) {
    return log.getMemory().mustDropRecords() || applier.mustReclaimBefore(endBytePosition, commitIndex);
  }

  private LogPosition getReportableDurable() {
    LogPosition durable = log.getWatermarks().getDurable().position();
    boolean installing = durable.index() < log.getSegments().getFirstStart().getIndex();
    return log.isTermDurable() && !installing ? durable.min(matched) : LogPosition.START;
  }

  private void truncateAfter(LogTail newTail) {
    context.host().reportEvent(ReplicaEvent.SUFFIX_TRUNCATED,
        "uncommitted entries " + (newTail.getIndex() + 1) + " to " + log.getTail().getIndex() + " were replaced");
    context.guard().prepareTruncation(newTail.position());
    log.truncateAfter(newTail);
  }

  private void rejectAppend(LogPosition previous) {
    long commitIndex = log.getCommittedPrefix().index();
    long hintIndex = Math.max(commitIndex,
        log.getTerms().findLastIndex(Math.min(previous.index(), log.getTail().getIndex()), previous.term()));
    context.outbox().send(leaderId, new ConsensusMessage.AppendRejected(previous.index(), hintIndex,
        log.getTerms().getTerm(hintIndex), commitIndex));
  }

  private void advanceMatched(LogPosition position) {
    if (position.index() > matched.index()) {
      matched = position;
    }
  }

  void requireReport() {
    reportRequired = true;
    context.host().requestDrain();
  }
}
