package io.tidemark.simulation.invariant;

import io.tidemark.core.log.Entry;
import io.tidemark.core.log.EntryType;
import io.tidemark.core.retention.BlobNames;
import io.tidemark.protocol.model.Membership;
import io.tidemark.protocol.model.SnapshotInfo;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The voters change only through a joint membership, and only to nodes of which a majority holds every stored snapshot.
 * Every replica knows the membership of the entries that it has applied, also after a restart or an install.
 */
final class MembershipIsSafe extends Invariant {
  private final List<? extends NodeDisk> disks;

  MembershipIsSafe(List<? extends NodeDisk> disks) {
    this.disks = disks;
  }

  @Override
  void onEntryCommitted(CommittedLog log, Entry entry) {
    if (entry.header().type() != EntryType.MEMBERSHIP) {
      return;
    }
    Membership previous = log.getMembershipAt(entry.getIndex() - 1);
    Membership next = log.getMembershipAt(entry.getIndex());
    boolean isLegal = previous.joint()
        ? !next.isChanging() && next.voters().equals(previous.targetVoters())
        : next.voters().equals(previous.voters())
            && (!next.joint() || next.targetVoters().equals(previous.targetVoters()));
    require(isLegal && next.epoch() >= previous.epoch() && next.index() == entry.getIndex()
        && next.term() == entry.header().term(), "%s of log %s must not follow %s", next, log.getLogId(), previous);
    if (previous.joint() && !log.isDeleted()) {
      for (SnapshotInfo snapshot : log.getRetention().snapshots()) {
        require(snapshot.form() != SnapshotInfo.Form.STORED
            || Membership.isMajority(next.voters(), nodeId -> holdsSnapshot(disks.get(nodeId - 1), log, snapshot)),
            "%s is committed, but no majority of its voters holds %s", next, snapshot);
      }
    }
  }

  @Override
  void onReplicaChanged(CommittedLog log, @Nullable ReplicaView previous, ReplicaView current) {
    Membership known = current.membership();
    require(known.index() >= log.getMembershipAt(current.visible().getIndex()).index(),
        "%s has applied a later membership than its %s", current, known);
    require(known.index() > current.visible().getIndex() || known.equals(log.getMembershipAt(known.index())),
        "%s has %s, which is not committed", current, known);
  }

  private static boolean holdsSnapshot(NodeDisk disk, CommittedLog log, SnapshotInfo snapshot) {
    Path file = RetentionView.getBlobFile(BlobNames.formatSnapshotName(snapshot.snapshotId()));
    return disk.getLastDamageNanos() >= 0
        || disk.getFileSystem().readDurable(disk.getReplicaPath(log.getLogId()).resolve(file)).isPresent();
  }
}
