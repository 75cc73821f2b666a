package io.tidemark.core.consensus;

import io.tidemark.core.log.Entry;
import io.tidemark.core.watermark.CommitPoint;
import io.tidemark.core.watermark.DurablePoint;
import io.tidemark.protocol.message.ConsensusMessage;
import io.tidemark.protocol.message.PeerMessage;
import io.tidemark.protocol.model.LogPosition;
import java.util.List;
import java.util.Map;

/**
 * Sends the leader's log to one run of one follower. It probes until the logs match at one entry, and then streams
 * without waiting for replies, within two windows: bytes not yet received, and bytes not yet flushed.
 */
final class Replicator implements EntrySender.Destination {
  private final ConsensusContext context;
  private final ReplicaLog log;
  private final RoutePlanner planner;
  private final FollowerRoutes routes;
  private final int nodeId;
  /** Paused while a probe is unanswered or after a failed read, until the next reply that is old enough. */
  private final EntrySender sender;
  private final ByteWindow unflushed = new ByteWindow();

  private long nonce;
  private boolean active;
  private long lastReplyNanos;
  /** When the follower last replied, or its reply was last known to wait behind a large frame. */
  private long lastContactNanos;
  private long readRound;
  private long receivedIndex;
  private DurablePoint durable = new DurablePoint(LogPosition.START);
  private long rejoinIndex;
  /** The first round whose answer shows that this run is still alive, if the leader has heard from another. */
  private long requiredRound;

  private LogPosition lastSent;
  private long sentCommitIndex;
  private boolean commitNoticeOptional;
  /** Whether a commit notice waits for the next tick, whose entries may carry it. */
  private boolean commitNoticeScheduled;
  private boolean probing;
  private long lastAdvanceNanos;
  private long flushWaitNanos;
  private long lastProgressNanos;
  private long frameTransitEndNanos;

  Replicator(ConsensusContext context, RoutePlanner planner, int nodeId, boolean probing) {
    this.context = context;
    this.planner = planner;
    this.nodeId = nodeId;
    this.probing = probing;
    log = context.log();
    lastSent = log.getTail().position();
    sender = new EntrySender(context, this, nodeId, lastSent.index() + 1);
    routes = new FollowerRoutes(context, nodeId, sender.getUnreceived());
    planner.addFollower(routes);
    frameTransitEndNanos = context.getNanoTime();
    lastReplyNanos = context.getNanoTime();
    lastContactNanos = lastReplyNanos;
    lastAdvanceNanos = lastReplyNanos;
  }

  FollowerStatus getStatus() {
    return new FollowerStatus(nodeId, nonce, active, wasResponsiveSince(context.getNanoTime()), durable,
        flushWaitNanos >= FollowerStatus.HUNG_FLUSH_NANOS, !probing);
  }

  /** Returns whether the last reply came later than an election timeout before {@code nanoTime}. */
  boolean wasResponsiveSince(long nanoTime) {
    return nonce != 0 && nanoTime - lastReplyNanos < context.config().timeouts().getFollowerReplyTimeoutNanos();
  }

  boolean hadContactWithin(long durationNanos) {
    return nonce != 0 && context.getNanoTime() - lastContactNanos < durationNanos;
  }

  /** A follower reports for each heartbeat, and while the bytes of a large frame arrive. */
  boolean hasReportedWithin(long durationNanos) {
    return nonce != 0 && context.getNanoTime() - lastProgressNanos < durationNanos;
  }

  /** Returns whether the follower is receiving a large frame, and has a disk that can then store entries. */
  boolean isReceivingFrame() {
    return context.getNanoTime() - frameTransitEndNanos < 0 && flushWaitNanos < FollowerStatus.HUNG_FLUSH_NANOS;
  }

  void onFrameArriving() {
    frameTransitEndNanos = context.getNanoTime() + context.config().timeouts().getTransitTimeoutNanos();
  }

  void onFrameProgress(long frameAgeNanos) {
    if (context.getNanoTime() - frameAgeNanos - lastReplyNanos < ConsensusContext.MAX_FRAME_WAIT_NANOS) {
      lastContactNanos = context.getNanoTime();
    }
  }

  long getNonce() {
    return nonce;
  }

  boolean isActive() {
    return active;
  }

  DurablePoint getDurable() {
    return durable;
  }

  long getReceivedIndex() {
    return receivedIndex;
  }

  boolean hasReceived(long index) {
    return receivedIndex >= index;
  }

  long getRoundTripNanos() {
    return routes.getDirectLink().getBaseRoundTripNanos();
  }

  long getReadRound() {
    return readRound;
  }

  /** Returns whether the follower has yet to get the commit point from a periodic heartbeat. */
  boolean hasDeferredCommit() {
    return commitNoticeOptional && log.getWatermarks().getCommit().getIndex() > sentCommitIndex;
  }

  /** Returns whether the follower has been sent every entry, and the commit point unless that can wait. */
  boolean hasSentEverything() {
    return !probing && sender.getNextIndex() > log.getTail().getIndex()
        && (commitNoticeOptional || commitNoticeScheduled
            || log.getWatermarks().getCommit().getIndex() <= sentCommitIndex);
  }

  /** A delayed message of an earlier run must not get an entry, which would supersede the present run. */
  boolean mayAppendRejoinEntry() {
    return rejoinIndex == 0 && readRound >= requiredRound;
  }

  void setRequiredRound(long round) {
    requiredRound = round;
  }

  void setRejoinIndex(long index) {
    rejoinIndex = index;
  }

  void close() {
    sender.close();
    planner.removeFollower(routes);
  }

  void markUnresponsive() {
    if (wasResponsiveSince(context.getNanoTime())) {
      lastReplyNanos = context.getNanoTime() - context.config().timeouts().getFollowerReplyTimeoutNanos();
    }
  }

  void onDisconnected() {
    routes.markUnresponsive();
  }

  void onReply(PeerMessage.Consensus envelope) {
    nonce = envelope.senderNonce();
    active |= context.activations().isCounted(nodeId, envelope);
    lastReplyNanos = context.getNanoTime();
    lastContactNanos = lastReplyNanos;
  }

  void onProgress(ConsensusMessage.Progress progress) {
    if (progress.receivedIndex() > log.getTail().getIndex() || isOfAnotherHistory(progress.durable())) {
      return;
    }
    commitNoticeOptional = progress.commitNoticeOptional();
    readRound = Math.max(readRound, progress.readRound());
    routes.getDirectLink().recordAnsweredRound(readRound);
    boolean isWaitingForFlush = receivedIndex > durable.getIndex() && progress.durable().index() <= durable.getIndex();
    flushWaitNanos = isWaitingForFlush ? flushWaitNanos + lastReplyNanos - lastProgressNanos : 0;
    lastProgressNanos = lastReplyNanos;
    if (progress.durable().index() > durable.getIndex()) {
      durable = new DurablePoint(progress.durable());
      unflushed.confirmUpTo(durable.getIndex());
    }
    confirmReceived(progress.receivedIndex());
    long nextIndex = sender.getNextIndex();
    if (receivedIndex >= nextIndex || (probing && receivedIndex == nextIndex - 1)) {
      restartAt(receivedIndex + 1, false);
    } else if (lastReplyNanos - lastAdvanceNanos >= context.config().timeouts().getRetryIntervalNanos()) {
      lastAdvanceNanos = lastReplyNanos;
      sender.setPaused(false);
      if (!probing && receivedIndex < nextIndex - 1 && !routes.isInTransit(receivedIndex + 1)) {
        // The last messages may have been lost. If so, the follower rejects this one.
        sendEmptyAppend(routes.findLastOrderedSend(receivedIndex + 1, lastSent));
      }
    }
  }

  void onReceipt(ConsensusMessage.RelayReceipt receipt) {
    planner.onReceipt(routes, receipt);
  }

  void onRejected(ConsensusMessage.AppendRejected rejection) {
    long nextIndex = sender.getNextIndex();
    long rejectedIndex = rejection.rejectedIndex();
    if (rejectedIndex <= receivedIndex || rejectedIndex >= nextIndex || (probing && rejectedIndex != nextIndex - 1)) {
      return;
    }
    long matchedIndex = Math.max(receivedIndex, rejection.commitIndex());
    long candidate = log.getTerms().findLastIndex(rejection.hintIndex(), rejection.hintTerm());
    long previousIndex = candidate < rejectedIndex ? Math.max(candidate, matchedIndex) : matchedIndex;
    restartAt(Math.min(previousIndex + 1, rejectedIndex), true);
  }

  /**
   * Sends what the windows allow. The follower's window exceeds the leader's {@code commitWindowBytes}, so that an
   * overload does not split the followers into streams that share no run.
   */
  void sendEntries(long commitWindowBytes) {
    if (!probing && routes.hasStrandedEntries(context.getNanoTime())) {
      restartAt(receivedIndex + 1, false);
    }
    sender.resizeWindow(Math.max(commitWindowBytes * 3 / 2, 2 * routes.getDirectLink().getDeliveredBytesPerLatency()));
    sender.sendEntries();
    if (probing && sender.isReady() && sender.getNextIndex() > log.getTail().getIndex()) {
      sendProbe(log.getTail().position());
    }
  }

  @Override
  public long getLastSendableIndex() {
    return probing ? log.getTail().getIndex() : planner.getLastSendableIndex(routes);
  }

  /** A probe needs only the header of one entry. */
  @Override
  public int getNextRunBytes() {
    if (probing) {
      return 1;
    }
    return unflushed.getSizeBytes() < context.config().maxUnflushedBytes() ? planner.getNextRunBytes(routes) : 0;
  }

  @Override
  public boolean offerEntries(List<Entry> entries) {
    if (probing) {
      sendProbe(entries.getFirst().header().getTailBefore().position());
      return false;
    }
    if (receivedIndex == sender.getNextIndex() - 1) {
      lastAdvanceNanos = context.getNanoTime();
    }
    if (!routes.mayReorder()) {
      sentCommitIndex = log.getWatermarks().getCommit().getIndex();
    }
    planner.addEntries(routes, entries);
    lastSent = entries.getLast().header().getPosition();
    unflushed.addSpan(lastSent.index(), Entry.sumSizes(entries), context.getNanoTime());
    return true;
  }

  @Override
  public void sendCheckpoint(long baseIndex, byte[] encoded) {
    context.outbox().send(nodeId, new ConsensusMessage.InstallSnapshot(encoded,
        context.activations().getActivations()));
    restartAt(baseIndex + 1, true);
    sender.setPaused(true);
    if (rejoinIndex <= baseIndex) {
      // The follower will never see that entry.
      rejoinIndex = 0;
    }
  }

  /** Sends a heartbeat, unless no reply is required and the follower needs no new commit point. */
  void sendHeartbeat(long round, boolean replyRequired) {
    if (replyRequired) {
      routes.getDirectLink().recordSentRound(round);
    }
    CommitPoint commit = log.getWatermarks().getCommit();
    // A follower that is behind gets the commit point with its next entries.
    boolean hasNews = Math.min(commit.getIndex(), sender.getNextIndex() - 1) > sentCommitIndex;
    boolean needsNotice =
        !replyRequired && !commitNoticeOptional && hasNews && wasResponsiveSince(context.getNanoTime());
    commitNoticeScheduled = needsNotice && !context.host().pollTick();
    if (replyRequired || (needsNotice && !commitNoticeScheduled)) {
      sentCommitIndex = commit.getIndex();
      Map<Integer, Long> nonces = replyRequired ? context.outbox().copyMemberNonces() : Map.of();
      context.outbox().send(nodeId, new ConsensusMessage.Heartbeat(commit.position(), round, replyRequired, nonces));
    }
  }

  /** A follower that missed a recovery takes its own committed entries to match, until it finds the conflict. */
  private boolean isOfAnotherHistory(LogPosition position) {
    return position.index() >= log.getTerms().getLastTermStartIndex() && position.term() != log.getTerm();
  }

  private void confirmReceived(long index) {
    ByteWindow unreceived = sender.getUnreceived();
    long previousBytes = unreceived.getSizeBytes();
    if (index > receivedIndex) {
      receivedIndex = index;
      unreceived.confirmUpTo(index);
      lastAdvanceNanos = lastReplyNanos;
    }
    routes.recordReceivedIndex(index);
    routes.getDirectLink().recordReport(unreceived, previousBytes - unreceived.getSizeBytes());
  }

  private void sendProbe(LogPosition previous) {
    sender.setPaused(true);
    lastAdvanceNanos = context.getNanoTime();
    sendEmptyAppend(previous);
  }

  private void sendEmptyAppend(LogPosition previous) {
    CommitPoint commit = log.getWatermarks().getCommit();
    sentCommitIndex = commit.getIndex();
    context.outbox().send(nodeId, new ConsensusMessage.AppendEntries(previous, commit.position()));
  }

  private void restartAt(long index, boolean probe) {
    sender.restartAt(index);
    sender.setPaused(false);
    routes.restartAfter(index - 1);
    probing = probe;
    lastAdvanceNanos = context.getNanoTime();
    unflushed.truncateAfter(index - 1);
  }
}
