package io.tidemark.simulation.invariant;

import io.tidemark.core.log.Entry;
import io.tidemark.core.retention.BlobNames;
import io.tidemark.protocol.model.Decision;
import io.tidemark.protocol.model.Membership;
import io.tidemark.protocol.model.SnapshotInfo;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Predicate;

/**
 * When an entry or a stored snapshot commits, a power loss on every node would leave it on a majority of the voters'
 * disks. A disk that was damaged after it could have received the data counts as holding it.
 */
final class CommitIsDurable extends Invariant {
  private static final int SEGMENT_HEADER_BYTES = 128;
  /** A segment stores the first checksum of a frame salted. */
  private static final int SALTED_BYTES = Integer.BYTES;
  /** A log id, an epoch and a checksum precede each frame in a shared segment. */
  private static final int RECORD_PREFIX_BYTES = Long.BYTES + 2 * Integer.BYTES;

  private final List<? extends NodeDisk> disks;

  CommitIsDurable(List<? extends NodeDisk> disks) {
    this.disks = disks;
  }

  @Override
  void onEntryCommitted(CommittedLog log, Entry entry) {
    if (log.isDeleted()) {
      // A replica may have removed its files since it reported the entry.
      return;
    }
    long filePosition = SEGMENT_HEADER_BYTES + entry.header().bytePosition()
        - log.getSegmentStart(entry.getIndex()).bytePosition();
    ByteBuffer content = entry.frame().nioBuffer(SALTED_BYTES, entry.getSize() - SALTED_BYTES);
    Membership membership = log.getMembershipAt(entry.getIndex());
    // Entries after a joint membership need only the new voters once the leader has appended the entry that ends it.
    List<List<Integer>> voterSets = membership.joint() && membership.index() < entry.getIndex()
        && log.getCommitterMembershipIndex() > membership.index()
            ? List.of(membership.targetVoters())
            : membership.getVoterSets();
    requireMajority(log, voterSets, entry.header(),
        disk -> disk.getLastEntryLossNanos(log.getLogId()) >= log.getAppendNanos(entry) || disk
            .getFileSystem().containsDurably(disk.getReplicaPath(log.getLogId()), filePosition + SALTED_BYTES, content)
            || isInSharedSegment(disk, log.getLogId(), entry));
  }

  private static boolean isInSharedSegment(NodeDisk disk, long logId, Entry entry) {
    ByteBuffer frame = entry.frame().nioBuffer(0, entry.getSize()).slice();
    return disk.getFileSystem().listFiles().stream().filter(file -> file.toString().endsWith(".shared"))
        .flatMap(file -> disk.getFileSystem().readDurable(file).stream())
        .anyMatch(bytes -> containsFrame(bytes, logId, frame));
  }

  /** Two logs can have equal frames, so the log's id must precede the match. Recent frames are near the end. */
  private static boolean containsFrame(ByteBuffer bytes, long logId, ByteBuffer frame) {
    long firstWord = frame.getLong(0);
    for (int position = bytes.limit() - frame.limit(); position >= RECORD_PREFIX_BYTES; position--) {
      if (bytes.getLong(position) == firstWord && bytes.getLong(position - RECORD_PREFIX_BYTES) == logId
          && bytes.slice(position, frame.limit()).equals(frame)) {
        return true;
      }
    }
    return false;
  }

  @Override
  void onRetentionChanged(CommittedLog log, RetentionView previous, RetentionView current, List<Decision> decisions) {
    for (SnapshotInfo snapshot : current.snapshots()) {
      if (snapshot.form() == SnapshotInfo.Form.STORED && !previous.snapshots().contains(snapshot)) {
        Path file = RetentionView.getBlobFile(BlobNames.formatSnapshotName(snapshot.snapshotId()));
        // A snapshot's id is the index of the entry that began its upload.
        long uploadNanos = log.getAppendNanos(log.getEntry(snapshot.snapshotId()));
        requireMajority(log, log.getMembership().getVoterSets(), snapshot,
            disk -> disk.getLastDamageNanos() >= uploadNanos
                || disk.getFileSystem().readDurable(disk.getReplicaPath(log.getLogId()).resolve(file)).isPresent());
      }
    }
  }

  private void requireMajority(CommittedLog log, List<List<Integer>> voterSets, Object subject,
      Predicate<NodeDisk> holdsSubject) {
    for (List<Integer> voters : voterSets) {
      int majority = voters.size() / 2 + 1;
      long holderCount = voters.stream().map(nodeId -> disks.get(nodeId - 1)).filter(holdsSubject).limit(majority)
          .count();
      require(holderCount == majority, "%s of log %s is committed, but durable on %s of the voters %s", subject,
          log.getLogId(), holderCount, voters);
    }
  }
}
