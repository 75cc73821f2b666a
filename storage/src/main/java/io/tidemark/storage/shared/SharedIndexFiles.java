package io.tidemark.storage.shared;

import io.tidemark.protocol.FormatVersion;
import io.tidemark.storage.fs.DiskFullException;
import io.tidemark.storage.fs.FileHandle;
import io.tidemark.storage.fs.FileSystem;
import io.tidemark.storage.fs.FileSystem.OpenOption;
import io.tidemark.storage.io.BlockWriter;
import io.tidemark.storage.io.FileFormat;
import io.tidemark.storage.io.StorageContext;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Stores the index of each full shared segment, and loads the segments at a start. An index can be rebuilt from its
 * segment, so its file is neither flushed nor replaced atomically.
 */
public record SharedIndexFiles(StorageContext context) {
  private static final FileFormat<StoredIndex> FORMAT = new FileFormat<>("TMSX", StoredIndex.class, FormatVersion.V3);
  private static final String INDEX_SUFFIX = ".locations";

  /** With {@code isIncomplete}, the file is only a second copy of the header of a segment that was being written. */
  record StoredIndex(SharedSegment.Header header, List<StoredRun> runs, boolean isIncomplete) {}

  /** {@code values} are those of {@link Extents}. */
  @SuppressWarnings("ArrayRecordComponent")
  record StoredRun(long logId, int epoch, long firstPosition, byte[] values) {}

  /** A segment at a start, with its index if that is intact. */
  private record FoundSegment(SharedSegment segment, Optional<StoredIndex> index) {}

  /**
   * Indexes the write-ahead log of an earlier format, whose files have the layout of a shared segment.
   *
   * @param findIndex gives a log's index, or null if its records are to be ignored
   */
  public void scanFiles(List<Path> paths, LongFunction<@Nullable SharedLogIndex> findIndex) throws IOException {
    for (FoundSegment found : findSegments(paths)) {
      scanSegment(found.segment(), findIndex, false);
    }
  }

  /** Indexes the files that have a valid header or index, and returns their segments, oldest first. */
  List<SharedSegment> loadSegments(List<Path> paths, LongFunction<@Nullable SharedLogIndex> findIndex)
      throws IOException {
    List<SharedSegment> segments = new ArrayList<>();
    for (FoundSegment found : findSegments(paths)) {
      SharedSegment segment = found.segment();
      if (found.index().filter(index -> !index.isIncomplete()).isPresent()) {
        found.index().get().runs().forEach(run -> addRun(segment, run, findIndex.apply(run.logId())));
      } else {
        scanSegment(segment, findIndex, true);
        writeIndex(segment);
      }
      segments.add(segment);
    }
    return segments;
  }

  /** Stores all runs of a segment that takes no more records and has had no failed write. */
  void writeIndex(SharedSegment segment) throws IOException {
    List<StoredRun> runs = segment.runs.stream().map(run -> encodeRun(run.owner.getAllExtents(run))).toList();
    writeFile(segment, new StoredIndex(segment.header, runs, false));
  }

  /** Stores the header of a new segment, so that damage to its first block does not invalidate every record. */
  void writeHeaderCopy(SharedSegment segment) throws IOException {
    writeFile(segment, new StoredIndex(segment.header, List.of(), true));
  }

  private void writeFile(SharedSegment segment, StoredIndex index) throws IOException {
    // The old file may have another link, or an unreadable block, which fails a write to part of it.
    deleteIndex(segment.path);
    try (FileHandle file = context.fileSystem().openFile(getIndexPath(segment.path), OpenOption.CREATE)) {
      file.write(ByteBuffer.wrap(FORMAT.encode(index)), 0);
    } catch (DiskFullException _) {
      deleteIndex(segment.path);
    }
  }

  void deleteIndex(Path segmentPath) throws IOException {
    context.fileSystem().delete(getIndexPath(segmentPath));
  }

  private List<FoundSegment> findSegments(List<Path> paths) throws IOException {
    List<FoundSegment> found = new ArrayList<>();
    for (Path path : paths) {
      try (FileHandle file = context.fileSystem().openFile(path, OpenOption.WRITE, OpenOption.DIRECT)) {
        Optional<SharedSegment.Header> header = SharedSegment.HEADER_FORMAT.readBlock(file, 0, path);
        // After a power loss, the index can be that of the file's previous use.
        Optional<StoredIndex> index = FORMAT.readFile(context.fileSystem(), getIndexPath(path))
            .filter(stored -> header.isEmpty() || stored.header().equals(header.get()));
        if (header.isEmpty() && index.isPresent()) {
          restoreHeader(file, index.get().header());
        }
        header.or(() -> index.map(StoredIndex::header))
            .ifPresent(valid -> found.add(new FoundSegment(new SharedSegment(path, valid), index)));
      }
    }
    found.sort(Comparator.comparingLong(candidate -> candidate.segment().header.sequence()));
    return found;
  }

  /** Otherwise the index would hold the only copy of the salt, without which no record of the segment is valid. */
  private void restoreHeader(FileHandle file, SharedSegment.Header header) throws IOException {
    if (file.getSize() >= FileSystem.BLOCK_BYTES) {
      BlockWriter.createForRepair(file, context.allocator(), 0, () -> {}).overwriteBytes(
          List.of(ByteBuffer.wrap(SharedSegment.HEADER_FORMAT.encodePadded(header, SharedSegment.HEADER_BYTES))));
      file.flush();
    }
  }

  /**
   * With {@code skipsDamage}, an invalid record leaves a gap only in its own log. Recovery ends that log there, or a
   * repair fills the gap.
   */
  private void scanSegment(SharedSegment segment, LongFunction<@Nullable SharedLogIndex> findIndex, boolean skipsDamage)
      throws IOException {
    try (FileHandle file = context.fileSystem().openFile(segment.path, OpenOption.WRITE)) {
      // A killed process may have left writes that are visible but not durable.
      file.flush();
    }
    try (var reader = new SharedSegmentReader(context, segment)) {
      for (OptionalInt next = OptionalInt.of(SharedSegment.HEADER_BYTES); next.isPresent();) {
        int position = next.getAsInt();
        SharedSegmentReader.LoggedEntry logged = reader.readRecord(position);
        if (logged == null) {
          next = skipsDamage ? reader.findNextRecord(position) : OptionalInt.empty();
          continue;
        }
        SharedLogIndex index = findIndex.apply(logged.logId());
        if (index != null) {
          index.addEntry(segment, logged.epoch(), logged.entry().header(), position);
        }
        next = OptionalInt.of(position + SharedSegment.RECORD_PREFIX_BYTES + logged.entry().getSize());
      }
    }
  }

  private static StoredRun encodeRun(Extents extents) {
    int valueCount = Extents.VALUES_PER_ENTRY * extents.count();
    ByteBuffer bytes = ByteBuffer.allocate(Integer.BYTES * valueCount);
    bytes.asIntBuffer().put(extents.values(), 0, valueCount);
    return new StoredRun(extents.logId(), extents.epoch(), extents.firstPosition(), bytes.array());
  }

  private static void addRun(SharedSegment segment, StoredRun run, @Nullable SharedLogIndex index) {
    if (index != null) {
      int[] values = new int[run.values().length / Integer.BYTES];
      ByteBuffer.wrap(run.values()).asIntBuffer().get(values);
      index.addRun(segment, run.epoch(), run.firstPosition(), values);
    }
  }

  private static Path getIndexPath(Path segmentPath) {
    return segmentPath.resolveSibling(segmentPath.getFileName() + INDEX_SUFFIX);
  }
}
