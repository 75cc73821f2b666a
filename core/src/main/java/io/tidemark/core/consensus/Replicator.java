package io.tidemark.core.consensus;

import io.netty.buffer.ByteBuf;
import io.tidemark.core.log.Entry;
import io.tidemark.core.log.RaftSnapshot;
import io.tidemark.core.log.ReadTarget;
import io.tidemark.core.watermark.CommitPoint;
import io.tidemark.core.watermark.DurablePoint;
import io.tidemark.protocol.message.ConsensusMessage;
import io.tidemark.protocol.message.PeerMessage;
import io.tidemark.protocol.model.LogPosition;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Sends the leader's log to one run of one follower. It probes until the logs match at one entry, and then streams
 * without waiting for replies, within two windows: bytes not yet received, and bytes not yet flushed.
 */
final class Replicator {
  static final int MAX_MESSAGE_BYTES = 1 << 20;
  static final int MAX_UNRECEIVED_BYTES = 8 << 20;

  private final ConsensusContext context;
  private final ReplicaLog log;
  private final RelayPlanner relays;
  private final int nodeId;
  private final ByteWindow unreceived = new ByteWindow();
  private final ByteWindow unflushed = new ByteWindow();

  private long nonce;
  private boolean closed;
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

  private long nextIndex;
  private LogPosition lastSent;
  private long sentCommitIndex;
  private boolean commitNoticeOptional;
  private boolean probing;
  /** Set while a probe is unanswered or after a failed read; the next reply that is old enough clears it. */
  private boolean paused;
  private boolean reading;
  private long lastAdvanceNanos;
  private long flushWaitNanos;
  private long lastProgressNanos;

  Replicator(ConsensusContext context, RelayPlanner relays, int nodeId, boolean probing) {
    this.context = context;
    this.relays = relays;
    this.nodeId = nodeId;
    this.probing = probing;
    log = context.log();
    lastSent = log.getTail().position();
    nextIndex = lastSent.index() + 1;
    lastReplyNanos = context.getNanoTime();
    lastContactNanos = lastReplyNanos;
    lastAdvanceNanos = lastReplyNanos;
  }

  FollowerStatus getStatus() {
    return new FollowerStatus(nodeId, nonce, active, wasResponsiveSince(context.getNanoTime()), durable,
        flushWaitNanos >= FollowerStatus.HUNG_FLUSH_NANOS);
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

  boolean hasReceived(long index) {
    return receivedIndex >= index;
  }

  long getReadRound() {
    return readRound;
  }

  /** Returns whether the follower has yet to get the commit point from a periodic heartbeat. */
  boolean hasDeferredCommit() {
    return commitNoticeOptional && log.getWatermarks().getCommit().getIndex() > sentCommitIndex;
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
    closed = true;
  }

  void markUnresponsive() {
    if (wasResponsiveSince(context.getNanoTime())) {
      lastReplyNanos = context.getNanoTime() - context.config().timeouts().getFollowerReplyTimeoutNanos();
    }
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
    boolean isWaitingForFlush = receivedIndex > durable.getIndex() && progress.durable().index() <= durable.getIndex();
    flushWaitNanos = isWaitingForFlush ? flushWaitNanos + lastReplyNanos - lastProgressNanos : 0;
    lastProgressNanos = lastReplyNanos;
    if (progress.durable().index() > durable.getIndex()) {
      durable = new DurablePoint(progress.durable());
      unflushed.confirmUpTo(durable.getIndex());
    }
    if (progress.receivedIndex() > receivedIndex) {
      receivedIndex = progress.receivedIndex();
      unreceived.confirmUpTo(receivedIndex);
      lastAdvanceNanos = lastReplyNanos;
    }
    if (receivedIndex >= nextIndex || (probing && receivedIndex == nextIndex - 1)) {
      restartAt(receivedIndex + 1, false);
    } else if (lastReplyNanos - lastAdvanceNanos >= context.config().timeouts().getRetryIntervalNanos()) {
      lastAdvanceNanos = lastReplyNanos;
      paused = false;
      if (!probing && receivedIndex < nextIndex - 1 && !relays.isInTransit(nodeId, receivedIndex + 1)) {
        // The last messages may have been lost. If so, the follower rejects this one.
        sendAppend(lastSent, List.of());
      }
    }
  }

  void onRejected(ConsensusMessage.AppendRejected rejection) {
    long rejectedIndex = rejection.rejectedIndex();
    if (rejectedIndex <= receivedIndex || rejectedIndex >= nextIndex || (probing && rejectedIndex != nextIndex - 1)) {
      return;
    }
    long matchedIndex = Math.max(receivedIndex, rejection.commitIndex());
    long candidate = log.getTerms().findLastIndex(rejection.hintIndex(), rejection.hintTerm());
    long previousIndex = candidate < rejectedIndex ? Math.max(candidate, matchedIndex) : matchedIndex;
    restartAt(Math.min(previousIndex + 1, rejectedIndex), true);
  }

  /** Sends what the windows allow. */
  void sendEntries() {
    while (!paused && !reading && unreceived.getSizeBytes() < MAX_UNRECEIVED_BYTES
        && (probing || unflushed.getSizeBytes() < context.config().maxUnflushedBytes())) {
      if (nextIndex > log.getTail().getIndex()) {
        if (probing) {
          sendProbe(log.getTail().position());
        }
        return;
      }
      if (!probing && !relays.hasCapacity(nodeId, nextIndex)) {
        return;
      }
      if (log.isDeleted(nextIndex)) {
        sendCheckpoint();
      } else {
        readAndSendEntries();
      }
    }
  }

  /** Sends a heartbeat, unless no reply is required and the follower needs no new commit point. */
  void sendHeartbeat(long round, boolean replyRequired) {
    CommitPoint commit = log.getWatermarks().getCommit();
    if (replyRequired || (!commitNoticeOptional && commit.getIndex() > sentCommitIndex && getStatus().responsive())) {
      sentCommitIndex = commit.getIndex();
      Map<Integer, Long> nonces = replyRequired ? context.outbox().copyMemberNonces() : Map.of();
      context.outbox().send(nodeId, new ConsensusMessage.Heartbeat(commit.position(), round, replyRequired, nonces));
    }
  }

  /** A follower that missed a recovery takes its own committed entries to match, until it finds the conflict. */
  private boolean isOfAnotherHistory(LogPosition position) {
    return position.index() >= log.getTerms().getLastTermStartIndex() && position.term() != log.getTerm();
  }

  private void readAndSendEntries() {
    long fromIndex = nextIndex;
    boolean cached = log.isCached(fromIndex);
    reading = true;
    ReadTarget target = new ReadTarget(ReadTarget.Key.INDEX, fromIndex);
    int maxBytes = relays.isEnabled() ? RelayPlanner.getReadBytes(cached) : MAX_MESSAGE_BYTES;
    log.readEntries(target, log.getTail().getIndex(), probing ? 0 : maxBytes, entries -> {
      if (cached) {
        reading = false;
      } else {
        context.host().paceCatchUp(entries.stream().mapToLong(Entry::getSize).sum(), () -> {
          reading = false;
          context.host().requestDrain();
        });
      }
      if (closed || fromIndex != nextIndex) {
        return;
      }
      if (entries.isEmpty()) {
        paused = true;
      } else if (probing) {
        sendProbe(entries.getFirst().header().getTailBefore().position());
      } else {
        streamEntries(entries);
      }
    });
  }

  private void streamEntries(List<Entry> entries) {
    boolean isRelayed = relays.isEnabled();
    List<ByteBuf> frames = new ArrayList<>(entries.size());
    long sizeBytes = 0;
    for (Entry entry : entries) {
      if (!isRelayed) {
        frames.add(entry.retainFrame());
      }
      sizeBytes += entry.getSize();
    }
    if (receivedIndex == nextIndex - 1) {
      lastAdvanceNanos = context.getNanoTime();
    }
    if (isRelayed) {
      relays.addEntries(nodeId, entries);
    } else {
      sendAppend(entries.getFirst().header().getTailBefore().position(), frames);
    }
    lastSent = entries.getLast().header().getPosition();
    nextIndex = lastSent.index() + 1;
    unreceived.addSpan(lastSent.index(), sizeBytes);
    unflushed.addSpan(lastSent.index(), sizeBytes);
  }

  private void sendCheckpoint() {
    if (!log.canOfferCheckpoint()) {
      paused = true;
      return;
    }
    reading = true;
    long fromIndex = nextIndex;
    log.getStorage().readCheckpoint(log.getSegments().getFirstStart().getIndex(), checkpoint -> {
      reading = false;
      if (closed || fromIndex != nextIndex) {
        context.host().requestDrain();
        return;
      }
      if (checkpoint.isPresent()) {
        long baseIndex = checkpoint.get().tail().getIndex();
        context.outbox().send(nodeId,
            new ConsensusMessage.InstallSnapshot(RaftSnapshot.CODEC.encode(checkpoint.get()),
                context.activations().getActivations()));
        restartAt(baseIndex + 1, true);
        if (rejoinIndex <= baseIndex) {
          // The follower will never see that entry.
          rejoinIndex = 0;
        }
      }
      paused = true;
    });
  }

  private void sendProbe(LogPosition previous) {
    paused = true;
    lastAdvanceNanos = context.getNanoTime();
    sendAppend(previous, List.of());
  }

  private void sendAppend(LogPosition previous, List<ByteBuf> frames) {
    CommitPoint commit = log.getWatermarks().getCommit();
    sentCommitIndex = commit.getIndex();
    context.outbox().send(nodeId, new ConsensusMessage.AppendEntries(previous, commit.position()), frames);
  }

  private void restartAt(long index, boolean probe) {
    nextIndex = index;
    probing = probe;
    paused = false;
    lastAdvanceNanos = context.getNanoTime();
    unreceived.confirmUpTo(Long.MAX_VALUE);
    unflushed.truncateAfter(index - 1);
  }
}
