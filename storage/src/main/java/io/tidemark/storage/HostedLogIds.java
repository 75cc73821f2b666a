package io.tidemark.storage;

import io.tidemark.core.log.LogDescriptor;
import io.tidemark.storage.fs.FileSystem;
import io.tidemark.storage.io.FileFormat;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Tells a replica that a data directory never had from one that it has lost, by the log ids that it has held. Without
 * this, a crash of most voters while a log is created would make them all lost, and the log could never elect a leader.
 * A directory that started empty knows nothing until it founds a log or reads the catalog: every later log is newer
 * than its loss. An old copy of the directory takes a lost replica for a new one, which is no worse than any other
 * rollback. An id here is only the ascending part, {@link LogDescriptor#getCreationVersion}.
 */
final class HostedLogIds {
  private static final FileFormat<Content> FORMAT = new FileFormat<>("TMRH", Content.class);
  private static final long UNKNOWN = Long.MAX_VALUE;
  /** Bounds the file. Each opened log adds at most one range. A dropped one counts as held, which is the safe error. */
  private static final int MAX_RANGE_COUNT = 16_384;

  /** The ids from {@code firstLogId} to {@code lastLogId}, inclusive. */
  record Range(long firstLogId, long lastLogId) {}

  /**
   * Replicas open in any order, and a crash or a full disk can prevent some from opening.
   *
   * @param skippedLogIds how the first release stored {@code skippedRanges}; empty once the file is rewritten
   * @param skippedRanges the ids below {@code highestLogId} whose replicas have never run here, in ascending order
   */
  record Content(long highestLogId, List<Long> skippedLogIds, List<Range> skippedRanges) {
    Stream<Range> streamSkipped() {
      return Stream.concat(skippedLogIds.stream().map(logId -> new Range(logId, logId)), skippedRanges.stream());
    }

    boolean isNew(long logId) {
      return logId > highestLogId
          || streamSkipped().anyMatch(range -> range.firstLogId() <= logId && logId <= range.lastLogId());
    }

    Content withOpening(long logId) {
      List<Range> ranges = Stream.concat(streamSkipped(), Stream.of(new Range(highestLogId + 1, logId)))
          .flatMap(range -> Stream.of(new Range(range.firstLogId(), Math.min(range.lastLogId(), logId - 1)),
              new Range(Math.max(range.firstLogId(), logId + 1), range.lastLogId())))
          .filter(range -> range.firstLogId() <= range.lastLogId()).toList();
      return new Content(Math.max(highestLogId, logId), List.of(),
          ranges.subList(Math.max(0, ranges.size() - MAX_RANGE_COUNT), ranges.size()));
    }
  }

  private final FileSystem fileSystem;
  private final Path file;
  /** Held during a write of the file. It is taken before the lock of this object, which guards the fields below. */
  private final Object writeLock = new Object();
  /** The openings that wait for a write. They share one, since a partitioned log opens thousands of replicas. */
  private final Set<Long> openingLogIds = new TreeSet<>();
  private volatile Content content;
  /** The highest id that this process has opened, which {@code content} omits while it is {@code UNKNOWN}. */
  private long highestOpenedLogId;

  HostedLogIds(FileSystem fileSystem, Path file) throws IOException {
    this.fileSystem = fileSystem;
    this.file = file;
    content = FORMAT.readFile(fileSystem, file).orElse(new Content(UNKNOWN, List.of(), List.of()));
  }

  /** Returns whether no replica of the log has ever run on this directory. */
  boolean isNew(long logId) {
    return content.isNew(logId);
  }

  /** Records that every log with a higher id is created after this process has started. */
  void recordFounding(long logId) throws IOException {
    if (content.highestLogId() != UNKNOWN) {
      return;
    }
    synchronized (writeLock) {
      // An opening must either precede this write or see its result.
      synchronized (this) {
        if (content.highestLogId() == UNKNOWN) {
          writeContent(new Content(Math.max(logId, highestOpenedLogId), List.of(), List.of()));
        }
      }
    }
  }

  /** Must precede the first run of the replica. */
  void recordOpening(long logId) throws IOException {
    synchronized (this) {
      highestOpenedLogId = Math.max(highestOpenedLogId, logId);
      if (!isNew(logId)) {
        return;
      }
      openingLogIds.add(logId);
    }
    synchronized (writeLock) {
      if (isNew(logId)) {
        Content updated = content.withOpening(logId);
        for (long otherLogId : takeOpeningLogIds()) {
          updated = updated.withOpening(otherLogId);
        }
        writeContent(updated);
      }
    }
  }

  /** If their write fails, each caller repeats it for its own id. */
  private synchronized List<Long> takeOpeningLogIds() {
    List<Long> logIds = List.copyOf(openingLogIds);
    openingLogIds.clear();
    return logIds;
  }

  private void writeContent(Content newContent) throws IOException {
    FORMAT.writeFile(fileSystem, file, newContent);
    content = newContent;
  }
}
