package io.tidemark.storage.recovery;

import io.netty.util.ByteProcessor;
import io.tidemark.core.log.Entry;
import io.tidemark.core.log.EntryType;
import io.tidemark.core.log.HardState;
import io.tidemark.core.log.LogTail;
import io.tidemark.core.log.RaftSnapshot;
import io.tidemark.core.log.RecoveredLog;
import io.tidemark.protocol.model.Membership;
import io.tidemark.storage.fs.FileHandle;
import io.tidemark.storage.fs.FileSystem;
import io.tidemark.storage.fs.FileSystem.OpenOption;
import io.tidemark.storage.fs.UnreadableBlockException;
import io.tidemark.storage.io.BlockWriter;
import io.tidemark.storage.io.Blocks;
import io.tidemark.storage.io.FileOperations;
import io.tidemark.storage.io.StorageContext;
import io.tidemark.storage.segment.LogDirectory;
import io.tidemark.storage.segment.Segment;
import io.tidemark.storage.segment.SegmentScanner;
import io.tidemark.storage.segment.SparseIndex;
import io.tidemark.storage.shared.SharedEpochs;
import io.tidemark.storage.shared.SharedLogIndex;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Recovers one generation: chooses a checkpoint, verifies the entries after it and cuts the rest. It needs no free
 * space, and reads no file of the segments before the checkpoint, unless one lacks its own checkpoint. A crash
 * during recovery changes no later outcome.
 */
final class LogRecovery {
  private static final Logger LOGGER = LoggerFactory.getLogger(LogRecovery.class);

  private final StorageContext context;
  private final FileSystem fileSystem;
  private final LogDirectory directory;
  private final SharedLogIndex sharedIndex;
  private final List<String> names;
  private final TreeSet<Long> checkpointIndexes;
  private final TreeMap<Long, Long> termStarts = new TreeMap<>();
  private final List<Membership> memberships = new ArrayList<>();
  private long committedTerm;

  LogRecovery(StorageContext context, Path replicaPath, long generation, RaftSnapshot initialCheckpoint,
      SharedLogIndex sharedIndex)
      throws IOException {
    this.context = context;
    this.sharedIndex = sharedIndex;
    this.fileSystem = context.fileSystem();
    this.names = FileOperations.recoverDirectory(fileSystem, LogDirectory.getGenerationPath(replicaPath, generation));
    this.checkpointIndexes = LogDirectory.parseIndexes(names, LogDirectory.CHECKPOINT_SUFFIX);
    this.directory = new LogDirectory(fileSystem, replicaPath, generation, findStartIndex(), initialCheckpoint);
  }

  LogDirectory getDirectory() {
    return directory;
  }

  /**
   * Returns the log, or nothing if the generation has no usable checkpoint. The last segment keeps the space after the
   * tail for {@code WalReplay}; the caller truncates it.
   */
  Optional<RecoveredLog> recoverLog(HardState hardState) throws IOException {
    sharedIndex.applyEpochs(SharedEpochs.recoverFile(fileSystem, directory.getPath()));
    loadSegments();
    Optional<RaftSnapshot> checkpoint = findCheckpoint();
    if (checkpoint.isEmpty()) {
      return Optional.empty();
    }
    LogTail checkpointTail = checkpoint.get().tail();
    deleteObsoleteFiles(checkpointTail.getIndex());
    addMissingSegments(checkpointTail.getIndex());
    loadCheckpointFiles(checkpointTail.getIndex());
    deleteTruncatedSegments(checkpointTail.getIndex());
    new FullDiskRecovery(fileSystem, directory).freeSpace(checkpointTail.getIndex());
    LogTail tail = verifyEntries(checkpointTail);
    directory.truncateSuffix(tail, false);
    List<LogTail> starts = Stream.concat(
        directory.getSegments(0, checkpointTail.getIndex()).stream().map(Segment::getStart), Stream.of(checkpointTail))
        .filter(start -> !directory.isCheckpointOmitted(start.getIndex())).toList();
    return Optional
        .of(new RecoveredLog(hardState, starts, checkpoint.get(), termStarts, memberships, committedTerm, tail));
  }

  /** Without a marker, the log starts at its lowest file. That is a guess, so only the next deletion writes one. */
  private long findStartIndex() {
    TreeSet<Long> markers = LogDirectory.parseIndexes(names, LogDirectory.START_SUFFIX);
    if (!markers.isEmpty()) {
      return markers.last();
    }
    Stream<Long> segmentIndexes = names.stream().flatMap(name -> Segment.parseFileName(name).stream())
        .map(LogTail::getIndex);
    return Stream.concat(checkpointIndexes.stream(), segmentIndexes).min(Long::compare).orElse(0L);
  }

  private void loadSegments() throws IOException {
    for (String name : names) {
      Optional<LogTail> start = Segment.parseFileName(name);
      if (start.isPresent() && !directory.addSegment(new Segment(start.get()))) {
        deleteDuplicateSegment(new Segment(start.get()));
      }
    }
    // The rename of a spare to a segment is not flushed, so a spare may hold entries that were reported as durable.
    for (long number : LogDirectory.parseIndexes(names, LogDirectory.SPARE_SUFFIX)) {
      Path spare = directory.getPath(number, LogDirectory.SPARE_SUFFIX);
      Optional<Segment> segment;
      try (FileHandle file = fileSystem.openFile(spare, OpenOption.WRITE, OpenOption.DIRECT)) {
        segment = Segment.HEADER_FORMAT.readBlock(file, 0, spare).map(header -> new Segment(header.start()));
      }
      if (segment.isPresent() && directory.addSegment(segment.get())) {
        fileSystem.rename(spare, directory.getPath(segment.get()));
      } else {
        fileSystem.delete(spare);
      }
    }
  }

  /** Of two segments with one start index, the one that its checkpoint names stays. */
  private void deleteDuplicateSegment(Segment segment) throws IOException {
    Segment other = directory.getSegmentStartingAt(segment.getStartIndex());
    if (other != null && directory.readCheckpoint(segment.getStartIndex())
        .filter(checkpoint -> checkpoint.tail().equals(segment.getStart())).isPresent()) {
      directory.deleteSegment(other);
      directory.addSegment(segment);
    } else {
      fileSystem.delete(directory.getPath(segment));
    }
  }

  /**
   * A truncated segment returns if a backup is copied over the directory, and its name would vouch for truncated frames
   * before it. It has no checkpoint, and no chain of frames leads from it to the later term of the next segment.
   */
  private void deleteTruncatedSegments(long checkpointIndex) throws IOException {
    LogTail end = null;
    for (Segment segment : directory.getSegments(directory.getStartIndex() + 1, checkpointIndex + 1).reversed()) {
      long startIndex = segment.getStartIndex();
      if (end == null || checkpointIndexes.contains(startIndex) || directory.isCheckpointOmitted(startIndex)
          || segment.getStart().position().term() == end.position().term() || reachesTerm(segment, end)) {
        end = segment.getStart();
      } else {
        LOGGER.warn("Deleting {}: the next segment does not follow it", directory.getPath(segment));
        directory.deleteSegment(segment);
      }
    }
  }

  /** Returns whether the segment's frames continue up to one with the term of {@code end}. */
  private boolean reachesTerm(Segment segment, LogTail end) throws IOException {
    Path path = directory.getPath(segment);
    try (FileHandle file = fileSystem.openFile(path, OpenOption.DIRECT)) {
      Optional<Integer> salt = segment.readSalt(file, path);
      if (salt.isEmpty()) {
        return false;
      }
      try (SegmentScanner scanner = new SegmentScanner(file, sharedIndex, context.allocator(), segment, salt.get(),
          segment.getStart(), Blocks.MAX_TRANSFER_BYTES)) {
        Entry entry = scanner.readEntry();
        while (entry != null && entry.header().term() != end.position().term()) {
          entry = scanner.readEntry();
        }
        return entry != null;
      }
    }
  }

  /** Returns the newest intact checkpoint that the log starts at or continues from. */
  private Optional<RaftSnapshot> findCheckpoint() throws IOException {
    for (long index : checkpointIndexes.tailSet(directory.getStartIndex(), false).descendingSet()) {
      Optional<RaftSnapshot> checkpoint = directory.readCheckpoint(index);
      if (checkpoint.isPresent() && directory.getSegmentStartingAt(index) != null) {
        return checkpoint;
      }
      LOGGER.warn("Ignoring checkpoint {} in {}: it is damaged or its segment is missing", index, directory.getPath());
    }
    return directory.readCheckpoint(directory.getStartIndex());
  }

  /** Files after the checkpoint are written again when their entries are applied again. */
  private void deleteObsoleteFiles(long checkpointIndex) throws IOException {
    for (long index : checkpointIndexes) {
      if (index < directory.getStartIndex() || index > checkpointIndex) {
        fileSystem.delete(directory.getPath(index, LogDirectory.CHECKPOINT_SUFFIX));
      }
    }
    for (long index : LogDirectory.parseIndexes(names, LogDirectory.INDEX_SUFFIX)) {
      if (index < directory.getStartIndex() || index >= checkpointIndex) {
        fileSystem.delete(directory.getPath(index, LogDirectory.INDEX_SUFFIX));
      }
    }
    fileSystem.flushDirectory(directory.getPath());
  }

  private void loadCheckpointFiles(long checkpointIndex) throws IOException {
    for (long index : checkpointIndexes.subSet(directory.getStartIndex(), true, checkpointIndex, true)) {
      directory.measureCheckpoint(index);
    }
    for (long index : LogDirectory.parseIndexes(names, LogDirectory.OMITTED_SUFFIX)) {
      if (index > directory.getStartIndex() && index < checkpointIndex && !checkpointIndexes.contains(index)) {
        directory.recordOmission(index);
      } else {
        fileSystem.delete(directory.getPath(index, LogDirectory.OMITTED_SUFFIX));
      }
    }
  }

  /** A checkpoint reveals the start of a lost segment, so that reads report it and repair can restore it. */
  private void addMissingSegments(long checkpointIndex) throws IOException {
    TreeSet<Long> startIndexes = new TreeSet<>(checkpointIndexes);
    startIndexes.add(directory.getStartIndex());
    for (long index : startIndexes.subSet(directory.getStartIndex(), checkpointIndex)) {
      if (directory.getSegmentStartingAt(index) == null) {
        directory.readCheckpoint(index).ifPresent(checkpoint -> directory.addSegment(new Segment(checkpoint.tail())));
      }
    }
  }

  private LogTail verifyEntries(LogTail checkpointTail) throws IOException {
    LogTail tail = checkpointTail;
    for (Segment segment : directory.getSegments(tail.getIndex(), Long.MAX_VALUE)) {
      if (segment.getStartIndex() < tail.getIndex()) {
        LOGGER.warn("Deleting {}: it starts within the segment before it", directory.getPath(segment));
        directory.deleteSegment(segment);
        continue;
      }
      if (!segment.getStart().position().equals(tail.position())
          || segment.getStart().bytePosition() != tail.bytePosition()) {
        LOGGER.warn("Cutting {} after entry {}, which {} does not follow", directory.getPath(), tail.getIndex(),
            segment.getFileName());
        break;
      }
      tail = verifySegment(segment, tail);
    }
    return tail;
  }

  private LogTail verifySegment(Segment segment, LogTail start) throws IOException {
    Path path = directory.getPath(segment);
    FileOperations.unshareFile(fileSystem, path);
    SparseIndex index = segment.unseal();
    try (FileHandle file = fileSystem.openFile(path, OpenOption.WRITE, OpenOption.DIRECT)) {
      // A killed process may have left writes that are visible but not durable.
      file.flush();
      Optional<Integer> salt = segment.readSalt(file, path);
      if (salt.isEmpty()) {
        return start;
      }
      try (SegmentScanner scanner =
          new SegmentScanner(file, sharedIndex, context.allocator(), segment, salt.get(), start,
              Blocks.MAX_TRANSFER_BYTES)) {
        long unverifiedBlockPosition = -1;
        for (Entry entry = scanner.readEntry(); entry != null; entry = scanner.readEntry()) {
          index.addEntry(entry.header());
          unverifiedBlockPosition = findUnverifiedBlock(segment, entry, scanner.isLastEntryShared());
          if (entry.header().type() == EntryType.MEMBERSHIP) {
            memberships.add(Membership.CODEC.decode(entry.slicePayload()));
          }
          if (entry.header().type().provesCommittedTerm()) {
            committedTerm = entry.header().term();
          }
          if (termStarts.isEmpty() || entry.header().term() != entry.header().previousTerm()) {
            termStarts.put(entry.getIndex(), entry.header().term());
          }
        }
        if (unverifiedBlockPosition >= 0) {
          replaceIfUnreadable(file, unverifiedBlockPosition);
        }
        return scanner.getTail();
      }
    }
  }

  /**
   * Returns the position of the block inside which the entry ends, if it has only zeros up to there or the entry was
   * read from a shared segment; otherwise -1.
   */
  private static long findUnverifiedBlock(Segment segment, Entry entry, boolean isShared) {
    long endPosition = segment.getFilePosition(entry.header().getTailAfter());
    int length = (int) (endPosition % FileSystem.BLOCK_BYTES);
    if (isShared) {
      return length > 0 ? endPosition - length : -1;
    }
    // The first four bytes of a frame are stored with the salt.
    return length > 0 && length <= entry.getSize() - Integer.BYTES
        && entry.frame().forEachByte(entry.getSize() - length, length, ByteProcessor.FIND_NON_NUL) < 0
            ? endPosition - length
            : -1;
  }

  /**
   * An unreadable block reads as zeros, so no checksum reveals one that held zeros. Every append would then fail,
   * because {@link BlockWriter} continues no unreadable block.
   */
  private void replaceIfUnreadable(FileHandle file, long unverifiedBlockPosition) throws IOException {
    try {
      file.read(ByteBuffer.allocate(FileSystem.BLOCK_BYTES), unverifiedBlockPosition);
    } catch (UnreadableBlockException _) {
      new BlockWriter(file, context.allocator(), unverifiedBlockPosition)
          .appendBytes(List.of(ByteBuffer.allocate(FileSystem.BLOCK_BYTES)));
      file.flush();
    }
  }
}
