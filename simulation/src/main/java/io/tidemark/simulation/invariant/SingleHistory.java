package io.tidemark.simulation.invariant;

import io.netty.buffer.ByteBufUtil;
import io.tidemark.core.log.Entry;
import io.tidemark.protocol.model.Decision;
import io.tidemark.protocol.model.LogPosition;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * All replicas commit prefixes of one chain of entries, whose offsets are dense, and reach the same retention state.
 * This class builds that chain, so it runs before the other invariants.
 */
final class SingleHistory extends Invariant {
  private final List<Invariant> invariants;

  SingleHistory(List<Invariant> invariants) {
    this.invariants = invariants;
  }

  void onEntrySent(CommittedLog log, Entry entry) {
    Entry first = log.addSentEntry(entry);
    require(first == entry || ByteBufUtil.equals(first.frame(), entry.frame()),
        "log %s has two entries with one index and term: %s and %s", log.getLogId(), first.header(), entry.header());
  }

  @Override
  void onReplicaChanged(CommittedLog log, @Nullable ReplicaView previous, ReplicaView current) {
    log.addInitialState(current.membership(), current.replica().getRetention().getFirstOffset());
    if (current.commit().getIndex() > log.getCommitIndex()) {
      extendChain(log, current);
    }
    require(log.contains(current.commit().position()) && log.contains(current.visible().tail().position()),
        "%s has diverged from the committed entries of log %s", current, log.getLogId());
    long commandIndex = log.findCommandIndex(current.visible().getIndex());
    if (previous == null || log.findCommandIndex(previous.visible().getIndex()) != commandIndex) {
      compareRetention(log, current, commandIndex);
    }
  }

  private void extendChain(CommittedLog log, ReplicaView replica) {
    LogPosition commit = replica.commit().position();
    Deque<Entry> added = new ArrayDeque<>();
    for (long index = commit.index(), term = commit.term(); index > log.getCommitIndex(); index--) {
      Entry entry = log.findSentEntry(index, term);
      require(entry != null, "%s committed entry %s of term %s, which no other node was sent", replica, index, term);
      added.addFirst(Objects.requireNonNull(entry));
      term = entry.header().previousTerm();
    }
    log.setCommitterMembershipIndex(replica.membership().index());
    for (Entry entry : added) {
      LogPosition before = entry.header().getTailBefore().position();
      require(log.contains(before), "%s committed %s of log %s, which does not follow the committed %s", replica,
          entry.header(), log.getLogId(), log.getPosition(before.index()));
      log.commitEntry(entry);
      invariants.forEach(invariant -> invariant.onEntryCommitted(log, entry));
    }
    // The replicas that hold an entry of an earlier term may still elect a leader that lacks it.
    require(replica.leader() && replica.term() == commit.term(),
        "%s was the first to commit %s, but does not lead that term", replica, commit);
  }

  private void compareRetention(CommittedLog log, ReplicaView replica, long commandIndex) {
    RetentionView previous = log.getRetention();
    RetentionView current = RetentionView.capture(replica.replica());
    RetentionView known = log.getRetentionByCommandIndex().putIfAbsent(commandIndex, current);
    require(known == null || known.equals(current), "after entry %s, %s has %s, but another replica had %s",
        commandIndex, replica, current, known);
    // A replica that is catching up can stop at a state that the leader passed within one task.
    log.addPublishedSnapshots(current);
    if (known == null && log.getRetention() == current) {
      List<Decision> added = replica.replica().getRetention().getDecisions().listRecent().stream()
          .filter(decision -> decision.decisionId() > previous.decisionCount()).toList();
      log.addDecisions(added);
      invariants.forEach(invariant -> invariant.onRetentionChanged(log, previous, current, added));
    }
  }
}
