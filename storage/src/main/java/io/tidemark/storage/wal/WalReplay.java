package io.tidemark.storage.wal;

import io.tidemark.core.log.Entry;
import io.tidemark.core.log.LogDescriptor;
import io.tidemark.core.log.LogTail;
import io.tidemark.storage.io.StorageContext;
import io.tidemark.storage.recovery.RecoveredReplica;
import io.tidemark.storage.recovery.ReplicaDirectory;
import io.tidemark.storage.segment.Segment;
import io.tidemark.storage.segment.SegmentAppender;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** Restores the entries that a replica had reported as durable but had not written back to its segment. */
public final class WalReplay {
  private WalReplay() {}

  /** Recovers the replica's files, durably appends the logged entries that continue them, and releases all of those. */
  public static RecoveredReplica recoverReplica(ReplicaDirectory directory, LogDescriptor descriptor, WriteAheadLog wal)
      throws IOException {
    RecoveredReplica replica = directory.recoverFiles(descriptor);
    WalEpoch epoch = WalEpoch.readFile(directory);
    LogTail tail = replica.log().tail();
    List<Entry> later = wal.listEntries(descriptor.logId(), epoch, tail.getIndex());
    Segment last = replica.directory().findSegment(tail.getIndex() + 1);
    // No logged entry starts a segment, so only damage leaves one without an unsealed segment.
    if (last != null && last.getUnsealedIndex() != null) {
      int count = countContinuation(tail, later);
      if (count > 0) {
        appendEntries(directory.context(), replica.directory().getPath(last), last, later.subList(0, count));
        replica = directory.recoverFiles(descriptor);
      }
    }
    replica.directory().truncateSuffix(replica.log().tail());
    // The files may hold entries of an earlier replica of a lost log, entries after a write that did not finish, or
    // released entries that recovery has cut. None may continue, or hide, the entries that replace them.
    if (replica.log().hardState().lost()
        || wal.getHighestIndex(descriptor.logId(), epoch) > replica.log().tail().getIndex()) {
      wal.createUnusedEpoch(epoch).writeFile(directory);
    }
    wal.releaseChunks(descriptor.logId(), Integer.MAX_VALUE);
    return wal.getVoteTable().recoverVote(descriptor.logId(), replica);
  }

  private static int countContinuation(LogTail tail, List<Entry> entries) {
    int count = 0;
    for (LogTail end = tail; count < entries.size() && entries.get(count).header().follows(end); count++) {
      end = entries.get(count).header().getTailAfter();
    }
    return count;
  }

  private static void appendEntries(StorageContext context, Path path, Segment segment, List<Entry> entries)
      throws IOException {
    long position = segment.getFilePosition(entries.getFirst().header().getTailBefore());
    try (SegmentAppender appender = new SegmentAppender(context, path, segment, position)) {
      entries.forEach(appender::addEntry);
      appender.flush();
    }
  }
}
