package io.tidemark.core.consensus;

import io.tidemark.core.log.Entry;
import io.tidemark.core.log.RaftSnapshot;
import io.tidemark.core.watermark.CommitPoint;
import io.tidemark.protocol.message.ConsensusMessage;
import io.tidemark.protocol.model.LogPosition;
import io.tidemark.protocol.model.Membership;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Keeps a read replica supplied with committed entries. It takes them from a follower, in its own rack if possible, and
 * from the leader only while no follower delivers.
 */
final class EntryReceiver {
  private static final int REPORT_INTERVAL_BYTES = 1 << 20;

  private final ConsensusContext context;
  private final ConsensusConfig config;
  private final ReplicaLog log;
  private final Applier applier;
  private final Map<Integer, Long> failureNanosBySource = new TreeMap<>();
  private List<Integer> followerIds = List.of();
  private int leaderId;
  private int sourceId;
  /** A new id makes the source start again at the reported index. It begins at the nonce, so runs share none. */
  private long streamId;
  private boolean hasGap;
  private boolean reportedPaused;
  private long unreportedBytes;
  private long nextRequestNanos;
  /** When the source last supplied entries, or answered while there was nothing to supply. */
  private long lastSupplyNanos;

  EntryReceiver(ConsensusContext context, Applier applier) {
    this.context = context;
    this.applier = applier;
    config = context.config();
    log = context.log();
    streamId = config.nonce();
    nextRequestNanos = context.getNanoTime();
  }

  void onAnnouncement(int senderId, ConsensusMessage.Announcement announcement) {
    Membership own = log.getMemberships().getCommitted();
    if (announcement.leaderReady() && own.isNewerThan(announcement.membership())
        && RecoveryTerms.mayBeOfLaterHistory(announcement.commit().term(), own.term())) {
      context.guard().replaceMembership(announcement.membership());
      context.host().discardReplica("its entries may hold that membership; copying the log from its peers");
      return;
    }
    leaderId = senderId;
    followerIds = announcement.followerIds();
    log.getMemberships().onAnnounced(announcement.membership());
    log.advanceCommit(new CommitPoint(announcement.commit()), log.getCommittedPrefix());
  }

  /** Takes entries from any stream that continues the log, so that the late answer of a slow source is not wasted. */
  void onEntries(int senderId, ConsensusMessage.StreamEntries message, List<Entry> entries) {
    long previousIndex = log.getCommittedPrefix().index();
    long sentIndex = message.previousIndex();
    if (!entries.isEmpty()) {
      sentIndex = entries.getLast().getIndex();
      LogPosition previous = entries.getFirst().header().getTailBefore().position();
      Follower follower = new Follower(context, applier, senderId);
      var append = new ConsensusMessage.AppendEntries(previous, entries.getLast().header().getPosition());
      if (!follower.detectAbandonedHistory(append) && log.contains(previous)) {
        follower.onAppendEntries(append, entries);
        unreportedBytes += entries.stream().mapToLong(Entry::getSize).sum();
      }
    }
    if (message.streamId() == streamId) {
      long receivedIndex = log.getCommittedPrefix().index();
      hasGap |= sentIndex > receivedIndex;
      // A gap is the fault of the network or of this disk, not of the source.
      if (receivedIndex > previousIndex || receivedIndex == log.getWatermarks().getCommit().getIndex() || hasGap
          || reportedPaused) {
        lastSupplyNanos = context.getNanoTime();
      }
    }
  }

  void onCheckpoint(int senderId, RaftSnapshot checkpoint) {
    LogPosition base = checkpoint.tail().position();
    new Follower(context, applier, senderId).onInstallSnapshot(checkpoint);
    if (log.contains(base)) {
      log.advanceCommit(new CommitPoint(base), base);
    }
  }

  /** Reports progress to the source, and once per heartbeat interval reconsiders the source. */
  void sendRequest() {
    long now = context.getNanoTime();
    boolean paused = log.getUnflushedBytes() >= config.maxUnflushedBytes();
    if (now - nextRequestNanos >= 0) {
      nextRequestNanos = now + config.timeouts().getStreamRequestIntervalNanos();
      chooseSource();
    } else if (paused == reportedPaused && unreportedBytes < REPORT_INTERVAL_BYTES) {
      return;
    }
    reportedPaused = paused;
    unreportedBytes = 0;
    sendRequest(paused);
  }

  private void sendRequest(boolean paused) {
    if (sourceId != 0) {
      context.outbox().send(sourceId,
          new ConsensusMessage.StreamRequest(streamId, log.getCommittedPrefix().index(), paused));
    }
  }

  private void chooseSource() {
    long now = context.getNanoTime();
    if (context.transfers().isReceivingFrom(sourceId)) {
      lastSupplyNanos = now;
    }
    if (sourceId != 0 && now - lastSupplyNanos > config.timeouts().getSourceTimeoutNanos()) {
      failureNanosBySource.put(sourceId, now);
      lastSupplyNanos = now;
      hasGap = true;
    }
    failureNanosBySource.values()
        .removeIf(nanos -> now - nanos > config.timeouts().getSourceBackoffNanos());
    int bestId = findBestSource(now);
    if (bestId != sourceId) {
      sendRequest(true);
      sourceId = bestId;
      lastSupplyNanos = now;
      hasGap = true;
    }
    if (hasGap) {
      hasGap = false;
      streamId++;
    }
  }

  private int findBestSource(long now) {
    Membership membership = log.getMembership();
    List<Integer> voters = new ArrayList<>(membership.listMembers(Membership.Role.VOTER));
    Optional<String> ownRack = context.host().findRack(config.nodeId());
    voters.sort(Comparator
        .<Integer>comparingLong(
            voter -> failureNanosBySource.containsKey(voter) ? failureNanosBySource.get(voter) - now : Long.MIN_VALUE)
        .thenComparing(voter -> !followerIds.contains(voter)).thenComparing(voter -> voter != leaderId));
    List<Integer> followers = voters.stream()
        .filter(voter -> followerIds.contains(voter) && !failureNanosBySource.containsKey(voter)).toList();
    if (followers.isEmpty()) {
      return voters.getFirst();
    }
    // The read replicas of a rack take that rack's followers in turn. A rack without one draws on all followers.
    List<Integer> neighbors = filterByRack(followers, ownRack);
    List<Integer> candidates = neighbors.isEmpty() ? followers : neighbors;
    List<Integer> rivals = neighbors.isEmpty()
        ? membership.readReplicas()
        : filterByRack(membership.readReplicas(), ownRack);
    return candidates.get(Math.floorMod(rivals.indexOf(config.nodeId()), candidates.size()));
  }

  private List<Integer> filterByRack(List<Integer> nodeIds, Optional<String> rack) {
    return nodeIds.stream().filter(nodeId -> context.host().findRack(nodeId).equals(rack)).toList();
  }
}
