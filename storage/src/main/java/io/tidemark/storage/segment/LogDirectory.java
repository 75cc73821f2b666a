package io.tidemark.storage.segment;

import io.tidemark.core.log.LogTail;
import io.tidemark.core.log.RaftSnapshot;
import io.tidemark.core.log.ReadTarget;
import io.tidemark.storage.fs.FileHandle;
import io.tidemark.storage.fs.FileSystem;
import io.tidemark.storage.fs.FileSystem.OpenOption;
import io.tidemark.storage.io.Blocks;
import io.tidemark.storage.io.FileFormat;
import io.tidemark.storage.io.FileOperations;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One generation of a replica's segments, indexes and checkpoints, and the table of its segments, which all threads
 * share. Installing a checkpoint starts a new generation, so that one rename replaces everything.
 *
 * <p>
 * The name of an empty marker file holds the <em>start index</em>: files before it are deleted or about to be. The
 * marker tells a partly durable deletion from a lost segment.
 */
public final class LogDirectory {
  public static final String GENERATION_SUFFIX = ".generation";
  public static final String CHECKPOINT_SUFFIX = ".checkpoint";
  /** An empty file in place of a checkpoint that was removed to free space; see {@code FullDiskRecovery}. */
  public static final String OMITTED_SUFFIX = ".omitted";
  public static final String INDEX_SUFFIX = ".index";
  public static final String START_SUFFIX = ".start";
  public static final String SPARE_SUFFIX = ".spare";

  private static final FileFormat<RaftSnapshot> CHECKPOINT_FORMAT = new FileFormat<>("TMCP", RaftSnapshot.class);
  private static final int INDEX_DIGITS = 19;
  /** A segment keeps unused space up to this fraction of the used space. The last 1% of a budget covers it. */
  private static final int MAX_UNUSED_DIVISOR = 128;

  private final FileSystem fileSystem;
  private final Path replicaPath;
  private final long generation;
  private final RaftSnapshot initialCheckpoint;
  private final Path path;
  private final List<Segment> segments = new ArrayList<>();
  /** The size of each checkpoint file, by index. */
  private final NavigableMap<Long, Long> checkpointSizes = new TreeMap<>();
  private final TreeSet<Long> omittedIndexes = new TreeSet<>();
  private long startIndex;

  public LogDirectory(FileSystem fileSystem, Path replicaPath, long generation, long startIndex,
      RaftSnapshot initialCheckpoint) {
    this.fileSystem = fileSystem;
    this.replicaPath = replicaPath;
    this.generation = generation;
    this.initialCheckpoint = initialCheckpoint;
    this.path = getGenerationPath(replicaPath, generation);
    this.startIndex = startIndex;
  }

  public static Path getGenerationPath(Path replicaPath, long generation) {
    return replicaPath.resolve(formatIndex(generation) + GENERATION_SUFFIX);
  }

  /** Pads with zeros, so that names sort in numeric order. */
  static String formatIndex(long index) {
    String digits = Long.toString(index);
    return "0".repeat(INDEX_DIGITS - digits.length()) + digits;
  }

  /** Returns the numbers of those names that consist of a formatted index and {@code suffix}. */
  public static TreeSet<Long> parseIndexes(List<String> names, String suffix) {
    Pattern pattern = Pattern.compile("\\d{" + INDEX_DIGITS + "}" + Pattern.quote(suffix));
    return names.stream().filter(name -> name.endsWith(suffix)).filter(pattern.asMatchPredicate())
        .map(name -> Long.parseLong(name, 0, INDEX_DIGITS, 10))
        .collect(Collectors.toCollection(TreeSet::new));
  }

  /** Returns the next generation, whose files {@link #createFiles} has yet to create. */
  public LogDirectory createSuccessor(long successorStartIndex) {
    return new LogDirectory(fileSystem, replicaPath, generation + 1, successorStartIndex, initialCheckpoint);
  }

  /** Atomically and durably creates the directory, holding only the checkpoint at the start index. */
  public void createFiles(RaftSnapshot checkpoint) throws IOException {
    Path temporary = FileOperations.getTemporaryPath(path);
    String stem = formatIndex(checkpoint.tail().getIndex());
    fileSystem.createDirectory(temporary);
    fileSystem.openFile(temporary.resolve(stem + START_SUFFIX), OpenOption.CREATE).close();
    if (checkpoint.tail().getIndex() > 0) {
      CHECKPOINT_FORMAT.writeFile(fileSystem, temporary.resolve(stem + CHECKPOINT_SUFFIX), checkpoint);
    }
    fileSystem.flushDirectory(temporary);
    FileOperations.renameDurably(fileSystem, temporary, path);
    measureCheckpoint(checkpoint.tail().getIndex());
  }

  /** Removes a generation whose successor is durable. */
  void deleteFiles() throws IOException {
    removeSegmentsBefore(Long.MAX_VALUE);
    FileOperations.deleteRecursively(fileSystem, path);
  }

  public Path getPath() {
    return path;
  }

  public Path getPath(long index, String suffix) {
    return path.resolve(formatIndex(index) + suffix);
  }

  public Path getPath(Segment segment) {
    return path.resolve(segment.getFileName());
  }

  /** Returns the checkpoint unless it is missing or damaged. That of the empty log needs no file. */
  public Optional<RaftSnapshot> readCheckpoint(long index) throws IOException {
    return index == 0
        ? Optional.of(initialCheckpoint)
        : CHECKPOINT_FORMAT.readFile(fileSystem, getPath(index, CHECKPOINT_SUFFIX))
            .filter(checkpoint -> checkpoint.tail().getIndex() == index);
  }

  void writeCheckpoint(RaftSnapshot checkpoint) throws IOException {
    if (checkpoint.tail().getIndex() > 0) {
      CHECKPOINT_FORMAT.writeFile(fileSystem, getPath(checkpoint.tail().getIndex(), CHECKPOINT_SUFFIX), checkpoint);
      measureCheckpoint(checkpoint.tail().getIndex());
    }
  }

  /** Records the size of the checkpoint's file. */
  public void measureCheckpoint(long index) throws IOException {
    long sizeBytes = fileSystem.getStatus(getPath(index, CHECKPOINT_SUFFIX)).sizeBytes();
    synchronized (this) {
      checkpointSizes.put(index, sizeBytes);
    }
  }

  /** Returns the size of the checkpoint's file, or 0 if it has none. */
  public synchronized long getCheckpointBytes(long index) {
    return checkpointSizes.getOrDefault(index, 0L);
  }

  /** Returns the highest index up to {@code maxIndex} that has a checkpoint file, or else the start index. */
  synchronized long findCheckpointIndex(long maxIndex) {
    return Objects.requireNonNullElse(checkpointSizes.floorKey(maxIndex), startIndex);
  }

  public synchronized void recordOmission(long index) {
    checkpointSizes.remove(index);
    omittedIndexes.add(index);
  }

  public synchronized boolean isCheckpointOmitted(long index) {
    return omittedIndexes.contains(index);
  }

  /** Frees the space of the segment's file after {@code end}, unless that is little or the file has another link. */
  public void trimSegment(Segment segment, LogTail end) throws IOException {
    long usedBytes = Blocks.alignUp(segment.getFilePosition(end));
    FileSystem.FileStatus status = fileSystem.getStatus(getPath(segment));
    if (!status.isShared() && status.sizeBytes() - usedBytes > usedBytes / MAX_UNUSED_DIVISOR) {
      try (FileHandle file = fileSystem.openFile(getPath(segment), OpenOption.WRITE)) {
        file.truncate(usedBytes);
      }
    }
  }

  /** Trims the segments that start in {@code [firstIndex, endIndex)}, which are sealed. */
  public void trimSealedSegments(long firstIndex, long endIndex) throws IOException {
    for (Segment segment : getSegments(firstIndex, endIndex)) {
      Segment next = findSegmentFrom(segment.getStartIndex() + 1);
      if (next != null) {
        trimSegment(segment, next.getStart());
      }
    }
  }

  /**
   * Durably removes all bytes after {@code tail}, which no sealed segment extends beyond. A crash may leave the first
   * few of the removed entries, because a file system can persist a truncated block and the file's size separately.
   */
  public void truncateSuffix(LogTail tail) throws IOException {
    truncateSuffix(tail, true);
  }

  /** Without {@code truncatesFile}, the segment that contains {@code tail} keeps its bytes, and so its space. */
  public void truncateSuffix(LogTail tail, boolean truncatesFile) throws IOException {
    List<Segment> removed = removeSegmentsFrom(tail.getIndex());
    if (!removed.isEmpty() && removed.getFirst().getStartIndex() == tail.getIndex()) {
      fileSystem.delete(getPath(removed.removeFirst()));
      fileSystem.flushDirectory(path);
    }
    Segment last = findSegment(tail.getIndex());
    SparseIndex index = last == null ? null : last.getUnsealedIndex();
    if (truncatesFile && last != null && index != null) {
      index.truncateAfter(tail);
      try (FileHandle file = fileSystem.openFile(getPath(last), OpenOption.WRITE)) {
        file.truncate(Math.min(file.getSize(), last.getFilePosition(tail)));
        file.flush();
      }
    }
    if (!removed.isEmpty()) {
      for (Segment segment : removed) {
        fileSystem.delete(getPath(segment));
      }
      fileSystem.flushDirectory(path);
    }
  }

  public synchronized long getStartIndex() {
    return startIndex;
  }

  /** Returns the segments that start at or after {@code firstIndex} and before {@code endIndex}. */
  public synchronized List<Segment> getSegments(long firstIndex, long endIndex) {
    return new ArrayList<>(segments.subList(countSegmentsBefore(firstIndex), countSegmentsBefore(endIndex)));
  }

  /** Returns the last segment that starts before the entry at {@code index}. */
  public @Nullable Segment findSegment(long index) {
    return findSegment(new ReadTarget(ReadTarget.Key.INDEX, index));
  }

  /** Returns the last segment that starts before the entries that {@code target} selects. */
  synchronized @Nullable Segment findSegment(ReadTarget target) {
    int count = SparseIndex.countPreceding(segments, Segment::getStart, target);
    return count == 0 ? null : segments.get(count - 1);
  }

  /** Returns the first segment that starts at or after {@code index}. */
  synchronized @Nullable Segment findSegmentFrom(long index) {
    int count = countSegmentsBefore(index);
    return count == segments.size() ? null : segments.get(count);
  }

  /** Returns the segment whose first entry follows the one at {@code index}. */
  public @Nullable Segment getSegmentStartingAt(long index) {
    Segment segment = findSegmentFrom(index);
    return segment != null && segment.getStartIndex() == index ? segment : null;
  }

  /** Adds the segment unless one has the same start index or it is before the log's start index. */
  public synchronized boolean addSegment(Segment segment) {
    if (segment.getStartIndex() < startIndex || getSegmentStartingAt(segment.getStartIndex()) != null) {
      return false;
    }
    segments.add(countSegmentsBefore(segment.getStartIndex()), segment);
    return true;
  }

  /** Durably deletes a segment that is not part of the log. */
  public void deleteSegment(Segment segment) throws IOException {
    synchronized (this) {
      segments.remove(segment);
    }
    fileSystem.delete(getPath(segment));
    fileSystem.flushDirectory(path);
  }

  /** Advances the start index in memory and returns the segments before it. */
  synchronized List<Segment> removeSegmentsBefore(long index) {
    List<Segment> removed = getSegments(0, index);
    segments.subList(0, removed.size()).clear();
    checkpointSizes.headMap(index).clear();
    omittedIndexes.headSet(index).clear();
    startIndex = index;
    return removed;
  }

  private synchronized List<Segment> removeSegmentsFrom(long index) {
    List<Segment> removed = getSegments(index, Long.MAX_VALUE);
    segments.subList(segments.size() - removed.size(), segments.size()).clear();
    return removed;
  }

  private int countSegmentsBefore(long index) {
    return SparseIndex.countPreceding(segments, Segment::getStart, new ReadTarget(ReadTarget.Key.INDEX, index));
  }
}
