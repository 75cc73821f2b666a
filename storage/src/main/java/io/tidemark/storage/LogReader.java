package io.tidemark.storage;

import io.tidemark.core.log.CapturedRaftSnapshot;
import io.tidemark.core.log.Entry;
import io.tidemark.core.log.EntryHeader;
import io.tidemark.core.log.RaftSnapshot;
import io.tidemark.core.log.ReadTarget;
import io.tidemark.storage.io.StorageContext;
import io.tidemark.storage.io.StorageListener;
import io.tidemark.storage.io.TaskScope;
import io.tidemark.storage.recovery.RecoveredReplica;
import io.tidemark.storage.segment.EntryScan;
import io.tidemark.storage.segment.IndexCache;
import io.tidemark.storage.segment.LogDirectory;
import io.tidemark.storage.segment.LogMaintenance;
import io.tidemark.storage.segment.Segment;
import io.tidemark.storage.shared.SharedLogIndex;
import java.io.IOException;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The event loop's side of reads. A read races with truncation, installation and deletion, so its result is checked
 * here against what the log still holds: a removed entry is neither returned nor reported as damaged.
 */
final class LogReader {
  private static final Logger LOGGER = LoggerFactory.getLogger(LogReader.class);

  /** A read in progress. Its entries are valid up to {@code maxIndex}. */
  private static final class PendingRead {
    private long maxIndex;

    PendingRead(long maxIndex) {
      this.maxIndex = maxIndex;
    }
  }

  private final StorageContext context;
  private final TaskScope scope;
  private final StorageListener listener;
  private final IndexCache indexCache;
  private final LogMaintenance maintenance;
  private final SharedLogIndex sharedIndex;
  private final Set<PendingRead> pendingReads = new LinkedHashSet<>();
  private final Map<Long, CapturedRaftSnapshot> unwrittenCheckpoints = new HashMap<>();
  private LogDirectory directory;
  /** The start index that the log has once the queued deletions are done. */
  private long startIndex;
  private long lastCheckpointIndex;

  LogReader(StorageContext context, TaskScope scope, StorageListener listener, IndexCache indexCache,
      LogMaintenance maintenance, SharedLogIndex sharedIndex, RecoveredReplica replica) {
    this.sharedIndex = sharedIndex;
    this.context = context;
    this.scope = scope;
    this.listener = listener;
    this.indexCache = indexCache;
    this.maintenance = maintenance;
    this.directory = replica.directory();
    this.startIndex = directory.getStartIndex();
    this.lastCheckpointIndex = replica.log().checkpoint().tail().getIndex();
  }

  /** Returns the generation that the queued operations end in. */
  LogDirectory getDirectory() {
    return directory;
  }

  long getLastCheckpointIndex() {
    return lastCheckpointIndex;
  }

  /** Returns whether the checkpoint at {@code index} should have a file. */
  boolean isCheckpointWritten(long index) {
    return index >= startIndex && index <= lastCheckpointIndex && !unwrittenCheckpoints.containsKey(index)
        && !directory.isCheckpointOmitted(index);
  }

  /** Offers an entry that the writer does not see to the sparse index of its segment. */
  void addScanPoint(EntryHeader header) {
    Segment segment = Objects.requireNonNull(directory.findSegment(header.index()));
    Objects.requireNonNull(segment.getUnsealedIndex()).addSharedEntry(header);
  }

  void handleTruncation(long lastIndex) {
    pendingReads.forEach(read -> read.maxIndex = Math.min(read.maxIndex, lastIndex));
  }

  void handleDeletion(long newStartIndex) {
    startIndex = Math.max(startIndex, newStartIndex);
  }

  void handleInstallation(LogDirectory successor) {
    handleTruncation(0);
    directory = successor;
    startIndex = successor.getStartIndex();
  }

  /** Serves the checkpoint from memory until the returned action is run. */
  Runnable registerUnwrittenCheckpoint(CapturedRaftSnapshot checkpoint) {
    long index = checkpoint.tail().getIndex();
    lastCheckpointIndex = Math.max(lastCheckpointIndex, index);
    unwrittenCheckpoints.put(index, checkpoint);
    return () -> unwrittenCheckpoints.remove(index);
  }

  void readEntries(ReadTarget target, long maxIndex, int maxBytes, Consumer<List<Entry>> onRead) {
    scanEntries(new EntryScan.Request(target, maxIndex, maxBytes, false), onRead);
  }

  void readCheckpoint(long index, Consumer<Optional<RaftSnapshot>> onRead) {
    if (!isCheckpointWritten(index)) {
      CapturedRaftSnapshot unwritten = index < startIndex ? null : unwrittenCheckpoints.get(index);
      scope.postCallback(() -> onRead.accept(Optional.ofNullable(unwritten).map(CapturedRaftSnapshot::encodeState)));
      return;
    }
    LogDirectory source = directory;
    scope.submitTask(context.readExecutor(), () -> {
      Optional<RaftSnapshot> checkpoint = loadCheckpoint(source, index);
      scope.postCallback(() -> {
        if (checkpoint.isEmpty() && index >= startIndex) {
          listener.onDamagedCheckpoint(index);
        }
        if (!scope.isStopped()) {
          onRead.accept(checkpoint);
        }
      });
    });
  }

  void scrub(long fromIndex, long maxIndex, int maxBytes, LongConsumer onNextIndex) {
    long firstIndex = Math.max(fromIndex, startIndex + 1);
    ReadTarget target = new ReadTarget(ReadTarget.Key.INDEX, firstIndex);
    Runnable scrubEntries = () -> scanEntries(new EntryScan.Request(target, maxIndex, maxBytes, true),
        entries -> onNextIndex.accept((entries.isEmpty() ? firstIndex : entries.getLast().getIndex()) + 1));
    // A read ends with its segment, so a pass visits every segment's start.
    if (firstIndex == startIndex + 1 || directory.getSegmentStartingAt(firstIndex - 1) != null) {
      readCheckpoint(firstIndex - 1, _ -> scrubEntries.run());
    } else {
      scrubEntries.run();
    }
  }

  private void scanEntries(EntryScan.Request request, Consumer<List<Entry>> onRead) {
    if (scope.isStopped()) {
      return;
    }
    PendingRead read = new PendingRead(request.maxIndex());
    pendingReads.add(read);
    EntryScan scan = new EntryScan(context, indexCache, sharedIndex, maintenance, directory, request);
    scope.submitTask(context.readExecutor(), scan::execute, () -> scope.postCallback(() -> {
      pendingReads.remove(read);
      if (scan.getDamagedIndex() <= read.maxIndex && scan.getDamagedIndex() > startIndex) {
        listener.onDamagedEntry(scan.getDamagedIndex());
      }
      if (!scope.isStopped()) {
        onRead.accept(scan.getEntries().stream().filter(entry -> entry.getIndex() <= read.maxIndex).toList());
      }
    }, () -> scan.getEntries().forEach(Entry::release)));
  }

  private static Optional<RaftSnapshot> loadCheckpoint(LogDirectory source, long index) {
    try {
      return source.readCheckpoint(index);
    } catch (IOException e) {
      LOGGER.warn("Cannot read checkpoint {} in {}: {}", index, source.getPath(), e.toString());
      return Optional.empty();
    }
  }
}
