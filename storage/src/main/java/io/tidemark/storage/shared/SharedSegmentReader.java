package io.tidemark.storage.shared;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.tidemark.core.log.Entry;
import io.tidemark.core.log.EntryHeader;
import io.tidemark.protocol.MalformedDataException;
import io.tidemark.storage.fs.FileHandle;
import io.tidemark.storage.fs.FileSystem;
import io.tidemark.storage.fs.FileSystem.OpenOption;
import io.tidemark.storage.io.Blocks;
import io.tidemark.storage.io.StorageContext;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads the verified records of one shared segment, with a descriptor of its own. */
final class SharedSegmentReader implements Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(SharedSegmentReader.class);
  /** Skipping a longer gap between two records is faster than reading it. */
  private static final int MAX_GAP_BYTES = 32 << 10;
  private static final int SEARCH_STEP_BYTES = 256 << 10;

  /** {@code entry} is valid until the next read. */
  record LoggedEntry(long logId, int epoch, Entry entry) {}

  private final ByteBufAllocator allocator;
  private final SharedSegment segment;
  /** Null if the file has been deleted. */
  private final @Nullable FileHandle file;
  private ByteBuf buffer = Unpooled.EMPTY_BUFFER;
  private long bufferPosition;

  SharedSegmentReader(StorageContext context, SharedSegment segment) throws IOException {
    allocator = context.allocator();
    this.segment = segment;
    file = openFile(context.fileSystem(), segment.path);
  }

  /**
   * Returns a buffer with the frames of each of {@code runs}, which belong to one segment, from one pass over its file.
   * Damaged records are left out. The log then has a gap, which is repaired like any damage of its own segments.
   */
  static List<ByteBuf> copyFrames(StorageContext context, List<Extents> runs) throws IOException {
    long[] records = IntStream.range(0, runs.size()).boxed()
        .flatMapToLong(runNumber -> IntStream.range(0, runs.get(runNumber).count())
            .mapToLong(number -> (long) runs.get(runNumber).getFilePosition(number) << Integer.SIZE | runNumber))
        .sorted().toArray();
    int[] copiedCounts = new int[runs.size()];
    List<ByteBuf> copies = new ArrayList<>();
    SharedSegment segment = runs.getFirst().segment();
    try (var reader = new SharedSegmentReader(context, segment)) {
      for (Extents run : runs) {
        int sizeBytes = IntStream.range(0, run.count()).map(run::getFrameBytes).sum();
        copies.add(context.allocator().buffer(sizeBytes, sizeBytes));
      }
      int damagedCount = 0;
      for (int recordNumber = 0; recordNumber < records.length; recordNumber++) {
        int runNumber = (int) records[recordNumber];
        int nextNumber = recordNumber + 1;
        Entry entry = reader.readEntry(runs.get(runNumber), copiedCounts[runNumber]++, records.length - nextNumber,
            distance -> (int) (records[nextNumber + distance] >>> Integer.SIZE));
        if (entry == null) {
          damagedCount++;
        } else {
          copies.get(runNumber).writeBytes(entry.frame(), 0, entry.getSize());
        }
      }
      if (damagedCount > 0) {
        LOGGER.warn("{} entries in {} are damaged; their logs will repair them from peers", damagedCount, segment.path);
      }
      return copies;
    } catch (IOException | RuntimeException | Error e) {
      copies.forEach(ByteBuf::release);
      throw e;
    }
  }

  SharedSegment getSegment() {
    return segment;
  }

  /**
   * Returns an entry of {@code run}, valid until the next read; null if its record is damaged or overwritten.
   *
   * @param getLaterPosition gives the file positions of the {@code laterCount} records that the caller reads next
   */
  @Nullable
  Entry readEntry(Extents run, int entryNumber, int laterCount, IntUnaryOperator getLaterPosition) throws IOException {
    int position = run.getFilePosition(entryNumber);
    int endPosition = run.getFileEndPosition(entryNumber);
    if (!isBuffered(position, endPosition)) {
      for (int distance = 0; distance < laterCount && endPosition - position < Blocks.MAX_TRANSFER_BYTES
          && getLaterPosition.applyAsInt(distance) - endPosition <= MAX_GAP_BYTES; distance++) {
        endPosition = getLaterPosition.applyAsInt(distance) + FileSystem.BLOCK_BYTES;
      }
      fillBuffer(position, run.getFileEndPosition(entryNumber), endPosition);
    }
    LoggedEntry logged = decodeRecord(position);
    return logged != null && logged.logId() == run.logId() && logged.epoch() == run.epoch()
        && logged.entry().header().bytePosition() == run.getBytePosition(entryNumber) ? logged.entry() : null;
  }

  /** Returns the record at {@code position}, or null if there is no valid one. Reads ahead. */
  @Nullable
  LoggedEntry readRecord(int position) throws IOException {
    int framePosition = position + SharedSegment.RECORD_PREFIX_BYTES;
    if (!isBuffered(position, framePosition + EntryHeader.BYTES)) {
      fillBuffer(position, framePosition + EntryHeader.BYTES, Long.MAX_VALUE);
    }
    try {
      int endPosition =
          framePosition + EntryHeader.read(buffer, (int) (framePosition - bufferPosition)).getFrameBytes();
      if (!isBuffered(position, endPosition)) {
        fillBuffer(position, endPosition, Long.MAX_VALUE);
      }
    } catch (MalformedDataException _) {
      return null;
    }
    return decodeRecord(position);
  }

  /** Returns the first position after {@code damagedPosition} at which a record of this segment starts. */
  OptionalInt findNextRecord(int damagedPosition) throws IOException {
    int checkedBytes = SharedSegment.RECORD_PREFIX_BYTES + EntryHeader.BYTES;
    long fileBytes = file == null ? 0 : file.getSize();
    for (int position = damagedPosition + 1; position + checkedBytes <= fileBytes; position++) {
      if (!isBuffered(position, position + checkedBytes)) {
        fillBuffer(position, position + SEARCH_STEP_BYTES, 0);
      }
      int start = (int) (position - bufferPosition);
      // Every start searches the rest of the last segment, where few positions pass the cheaper check.
      if (EntryHeader.hasKnownVersion(buffer, start + SharedSegment.RECORD_PREFIX_BYTES) && hasValidPrefix(start)) {
        return OptionalInt.of(position);
      }
    }
    return OptionalInt.empty();
  }

  @Override
  public void close() throws IOException {
    releaseBuffer();
    if (file != null) {
      file.close();
    }
  }

  private static @Nullable FileHandle openFile(FileSystem fileSystem, Path path) throws IOException {
    try {
      return fileSystem.openFile(path, OpenOption.DIRECT);
    } catch (NoSuchFileException _) {
      return null;
    }
  }

  private @Nullable LoggedEntry decodeRecord(int position) {
    int start = (int) (position - bufferPosition);
    Entry entry;
    try {
      entry = Entry.read(buffer, start + SharedSegment.RECORD_PREFIX_BYTES);
    } catch (MalformedDataException _) {
      return null;
    }
    return hasValidPrefix(start)
        ? new LoggedEntry(buffer.getLong(start), buffer.getInt(start + Long.BYTES), entry)
        : null;
  }

  private boolean hasValidPrefix(int start) {
    return buffer.getInt(start + Long.BYTES + Integer.BYTES) == segment.computeChecksum(buffer.getLong(start),
        buffer.getInt(start + Long.BYTES), buffer.getInt(start + SharedSegment.RECORD_PREFIX_BYTES));
  }

  private boolean isBuffered(long position, long endPosition) {
    return position >= bufferPosition && endPosition <= bufferPosition + buffer.writerIndex();
  }

  /** Reads up to {@code requiredEndPosition}, and within one transfer up to {@code preferredEndPosition}. */
  private void fillBuffer(long position, long requiredEndPosition, long preferredEndPosition) throws IOException {
    releaseBuffer();
    bufferPosition = Blocks.alignDown(position);
    if (file != null) {
      long endPosition =
          Math.max(requiredEndPosition, Math.min(preferredEndPosition, bufferPosition + Blocks.MAX_TRANSFER_BYTES));
      buffer = Blocks.allocateAligned(allocator, (int) (Blocks.alignUp(endPosition) - bufferPosition));
      buffer.writerIndex(file.readOrZeroFill(buffer.nioBuffer(0, buffer.capacity()), bufferPosition));
    }
  }

  private void releaseBuffer() {
    buffer.release();
    buffer = Unpooled.EMPTY_BUFFER;
  }
}
