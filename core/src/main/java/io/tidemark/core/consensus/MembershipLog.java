package io.tidemark.core.consensus;

import io.tidemark.core.log.Entry;
import io.tidemark.core.log.EntryType;
import io.tidemark.core.log.RaftSnapshot;
import io.tidemark.core.log.RecoveredLog;
import io.tidemark.protocol.model.Membership;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;

/** The membership entries of one replica's log, and what the replica has been told about later ones. */
final class MembershipLog {
  private final Deque<Membership> unapplied = new ArrayDeque<>();
  /** Empty until a membership entry is applied: a replica that joined later does not know the initial membership. */
  private Optional<Membership> applied;
  /** Is committed, but may be beyond the end of this log. */
  private Membership announced;
  private Membership committed;
  private Membership current;

  MembershipLog(Membership announced, RecoveredLog recovered) {
    this.announced = announced;
    committed = announced;
    current = announced;
    applied = recovered.checkpoint().membership();
    unapplied.addAll(recovered.memberships());
    refresh();
  }

  /** Returns the membership that decides quorums: the newest one, committed or not. */
  Membership getCurrent() {
    return current;
  }

  /** Returns the newest membership that is applied or was announced. */
  Membership getCommitted() {
    return committed;
  }

  Optional<Membership> getApplied() {
    return applied;
  }

  boolean isCurrentCommitted() {
    return !current.isNewerThan(committed);
  }

  /** Returns whether a log that ends at this position can hold every membership that is known to be committed. */
  boolean isCoveredBy(long lastIndex, long lastTerm) {
    return lastTerm > committed.term() || (lastTerm == committed.term() && lastIndex >= committed.index());
  }

  /**
   * Returns whether the node is a voter, or was one until an entry that may be uncommitted. In that case the others may
   * need its vote, and it would refuse them for lack of that entry, so it must be able to commit the entry itself.
   */
  boolean isEligible(int nodeId) {
    if (current.getRole(nodeId) == Membership.Role.VOTER) {
      return true;
    }
    Membership previous = unapplied.stream().filter(current::isNewerThan).reduce(committed, MembershipLog::chooseNewer);
    return !isCurrentCommitted() && previous.getRole(nodeId) == Membership.Role.VOTER;
  }

  /**
   * Returns whether the announced membership is of a discarded history, given that this log continues with a committed
   * entry of {@code nextTerm}. Every committed membership of an earlier term precedes that entry.
   */
  boolean isAnnouncedDiscarded(long nextTerm) {
    Optional<Membership> logged = unapplied.isEmpty() ? applied : Optional.of(unapplied.getLast());
    return nextTerm > announced.term() && logged.map(announced::isNewerThan).orElse(announced.index() > 0);
  }

  void onEntryAppended(Entry entry) {
    if (entry.header().type() == EntryType.MEMBERSHIP) {
      unapplied.add(Membership.CODEC.decode(entry.slicePayload()));
      refresh();
    }
  }

  void onEntryApplied(Entry entry) {
    if (!unapplied.isEmpty() && unapplied.getFirst().index() == entry.getIndex()) {
      applied = Optional.of(unapplied.removeFirst());
      refresh();
    }
  }

  void onAnnounced(Membership membership) {
    announced = chooseNewer(announced, membership);
    refresh();
  }

  void truncateAfter(long index) {
    unapplied.removeIf(membership -> membership.index() > index);
    refresh();
  }

  void resetTo(RaftSnapshot checkpoint) {
    unapplied.clear();
    applied = checkpoint.membership();
    refresh();
  }

  private void refresh() {
    committed = chooseNewer(announced, applied.orElse(announced));
    current = unapplied.isEmpty() ? committed : chooseNewer(committed, unapplied.getLast());
  }

  private static Membership chooseNewer(Membership first, Membership second) {
    return second.isNewerThan(first) ? second : first;
  }
}
