package io.tidemark.storage.wal;

import io.tidemark.core.log.Entry;
import io.tidemark.core.log.LogDescriptor;
import io.tidemark.core.log.LogTail;
import io.tidemark.storage.fs.FileSystem.OpenOption;
import io.tidemark.storage.io.FileOperations;
import io.tidemark.storage.io.StorageContext;
import io.tidemark.storage.recovery.RecoveredReplica;
import io.tidemark.storage.recovery.ReplicaDirectory;
import io.tidemark.storage.segment.Segment;
import io.tidemark.storage.segment.SegmentAppender;
import io.tidemark.storage.shared.SharedIndexFiles;
import io.tidemark.storage.shared.SharedLogIndex;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;

/**
 * Moves the entries of the write-ahead log of formats 1 and 2 to their segments as each replica opens, and then deletes
 * its files. It needs no free space for entries of format 2. Thread-safe.
 */
public final class WalReplay {
  /** An empty file in a replica's directory. It keeps later starts from replaying entries that were truncated since. */
  private static final String REPLAYED_NAME = "wal-replayed";

  private final StorageContext context;
  private final Path walPath;
  private final List<Path> files;
  private final Map<Long, SharedLogIndex> unreplayedByLogId = new ConcurrentHashMap<>();
  private volatile boolean filesDeleted;

  /** Reads the files in {@code walPath}, and keeps the entries of the logs that {@code isStored} accepts. */
  public WalReplay(StorageContext context, Path walPath, Predicate<Long> isStored) throws IOException {
    this.context = context;
    this.walPath = walPath;
    FileOperations.createDirectories(context.fileSystem(), walPath);
    // A killed process may have left a change that is visible but not durable.
    context.fileSystem().flushDirectory(walPath);
    files = context.fileSystem().listDirectory(walPath).stream().filter(name -> name.endsWith(".wal"))
        .map(walPath::resolve).toList();
    new SharedIndexFiles(context).scanFiles(files, logId -> isStored.test(logId)
        ? unreplayedByLogId.computeIfAbsent(logId, _ -> new SharedLogIndex(context, logId))
        : null);
    filesDeleted = files.isEmpty();
    deleteFilesIfReplayed();
  }

  /** Recovers the replica's files, and durably appends the logged entries that continue them. */
  public RecoveredReplica recoverReplica(ReplicaDirectory directory, LogDescriptor descriptor,
      SharedLogIndex sharedIndex) throws IOException {
    RecoveredReplica replica = directory.recoverFiles(descriptor, sharedIndex);
    Path marker = directory.path().resolve(REPLAYED_NAME);
    if (!filesDeleted && !context.fileSystem().exists(marker)) {
      SharedLogIndex logged = unreplayedByLogId.get(descriptor.logId());
      if (logged != null && replayEntries(logged, WalEpoch.readFile(directory), replica)) {
        replica = directory.recoverFiles(descriptor, sharedIndex);
      }
      context.fileSystem().openFile(marker, OpenOption.CREATE).close();
      context.fileSystem().flushDirectory(directory.path());
    }
    removeLog(descriptor.logId());
    return replica;
  }

  /** Forgets the entries of a replica that no longer needs them. */
  public void removeLog(long logId) throws IOException {
    if (unreplayedByLogId.remove(logId) != null) {
      deleteFilesIfReplayed();
    }
  }

  /** Returns whether an entry was appended. */
  private boolean replayEntries(SharedLogIndex logged, WalEpoch epoch, RecoveredReplica replica) throws IOException {
    LogTail tail = replica.log().tail();
    Segment last = replica.directory().findSegment(tail.getIndex() + 1);
    // No logged entry starts a segment, so only damage leaves one without an unsealed segment.
    if (last == null || last.getUnsealedIndex() == null) {
      return false;
    }
    List<Entry> later = new ArrayList<>();
    try {
      logged.readEntries(epoch.number(), entries -> entries.forEach(entry -> addEntry(later, entry, tail)));
      int count = countContinuation(tail, later);
      if (count > 0) {
        try (var appender =
            new SegmentAppender(context, replica.directory().getPath(last), last, last.getFilePosition(tail))) {
          later.subList(0, count).forEach(appender::addEntry);
          appender.flush();
        }
      }
      return count > 0;
    } finally {
      later.forEach(Entry::release);
    }
  }

  /** An entry replaces the earlier ones from its index on: release 1 could log an index twice. */
  private static void addEntry(List<Entry> later, Entry entry, LogTail tail) {
    while (!later.isEmpty() && later.getLast().getIndex() >= entry.getIndex()) {
      later.removeLast().release();
    }
    if (entry.getIndex() > tail.getIndex()) {
      later.add(entry.retain());
    }
  }

  private static int countContinuation(LogTail tail, List<Entry> entries) {
    int count = 0;
    for (LogTail end = tail; count < entries.size() && entries.get(count).header().follows(end); count++) {
      end = entries.get(count).header().getTailAfter();
    }
    return count;
  }

  private synchronized void deleteFilesIfReplayed() throws IOException {
    if (!filesDeleted && unreplayedByLogId.isEmpty()) {
      for (Path file : files) {
        context.fileSystem().delete(file);
      }
      context.fileSystem().flushDirectory(walPath);
      filesDeleted = true;
    }
  }
}
