package io.tidemark.faulttests.run;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidemark.core.log.Entry;
import io.tidemark.core.log.EntryHeader;
import io.tidemark.core.log.LogTail;
import io.tidemark.protocol.Checksums;
import io.tidemark.protocol.MalformedDataException;
import io.tidemark.storage.io.FileFormat;
import io.tidemark.storage.segment.LogDirectory;
import io.tidemark.storage.segment.Segment;
import io.tidemark.storage.shared.SharedEpochs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** A record in the shared segment {@code file}, decoded by the layout in the documentation of the formats. */
record SharedRecord(Path file, int filePosition, long logId, int epoch, Entry entry) {
  private static final int FILE_HEADER_BYTES = 128;
  private static final int PREFIX_BYTES = 16;
  private static final String SEGMENT_SUFFIX = ".shared";
  private static final String INDEX_SUFFIX = ".locations";
  private static final FileFormat<SharedEpochs> EPOCHS_FORMAT = new FileFormat<>("TMSE", SharedEpochs.class);

  static boolean isSharedFile(Path file) {
    return file.toString().endsWith(SEGMENT_SUFFIX) || file.toString().endsWith(SEGMENT_SUFFIX + INDEX_SUFFIX);
  }

  /** Returns the records that overlap the byte range of {@code file}, or all for a segment's header or index. */
  static List<SharedRecord> findDependentRecords(Path file, long startPosition, long endPosition) throws IOException {
    if (!isSharedFile(file)) {
      return List.of();
    }
    Path segmentFile = file.resolveSibling(file.getFileName().toString().replace(INDEX_SUFFIX, ""));
    boolean isMetadata = !segmentFile.equals(file) || startPosition < FILE_HEADER_BYTES;
    return readRecords(segmentFile).stream()
        .filter(record -> isMetadata || record.filePosition < endPosition && record.getEndPosition() > startPosition)
        .toList();
  }

  /** Returns whether each record is no longer part of its log, or has an intact copy in another location. */
  static boolean areReplaced(List<SharedRecord> records) throws IOException {
    for (SharedRecord record : records) {
      if (record.isRequiredByLog() && !record.hasSharedCopy()) {
        return false;
      }
    }
    return true;
  }

  private int getEndPosition() {
    return filePosition + PREFIX_BYTES + entry.getSize();
  }

  /** Returns whether the log's newest generation includes the record, and lacks a frame for it in its own segment. */
  private boolean isRequiredByLog() throws IOException {
    Path replicaDirectory = file.resolveSibling("").resolveSibling("logs").resolve(Long.toString(logId));
    List<Path> generations = listFiles(replicaDirectory, LogDirectory.GENERATION_SUFFIX);
    if (generations.isEmpty() || !isInValidEpoch(generations.getLast().resolve("shared-epochs"))) {
      return false;
    }
    for (Path segmentFile : listFiles(generations.getLast(), ".segment").reversed()) {
      LogTail start = Segment.parseFileName(segmentFile.getFileName().toString()).orElseThrow();
      if (start.getIndex() < entry.getIndex()) {
        return !hasFrame(segmentFile, new Segment(start).getFilePosition(entry.header().getTailBefore()));
      }
    }
    return false;
  }

  private boolean isInValidEpoch(Path epochsFile) throws IOException {
    Optional<SharedEpochs> epochs =
        Files.exists(epochsFile) ? EPOCHS_FORMAT.decode(Files.readAllBytes(epochsFile), epochsFile) : Optional.empty();
    return epochs.orElse(SharedEpochs.NONE).endPositionsById().getOrDefault(epoch, 0L) > entry.header().bytePosition();
  }

  /** A log that recovery has cut at this record may have another entry in its position. */
  private boolean hasFrame(Path segmentFile, long position) throws IOException {
    byte[] bytes = Files.readAllBytes(segmentFile);
    Optional<Segment.Header> header = Segment.HEADER_FORMAT.decode(bytes, segmentFile);
    if (header.isEmpty() || position + EntryHeader.BYTES > bytes.length) {
      return false;
    }
    ByteBuf frames = Unpooled.wrappedBuffer(Arrays.copyOfRange(bytes, (int) position, bytes.length));
    return readEntry(frames.setInt(0, frames.getInt(0) ^ header.get().salt()), 0).isPresent();
  }

  private boolean hasSharedCopy() throws IOException {
    for (Path otherFile : listFiles(file.resolveSibling(""), SEGMENT_SUFFIX)) {
      if (!otherFile.equals(file) && readRecords(otherFile).stream().anyMatch(other -> other.logId == logId
          && other.epoch == epoch && other.entry.header().bytePosition() == entry.header().bytePosition())) {
        return true;
      }
    }
    return false;
  }

  /** Returns the intact records. A damaged one hides no later record. */
  private static List<SharedRecord> readRecords(Path file) throws IOException {
    List<SharedRecord> records = new ArrayList<>();
    ByteBuf bytes = Unpooled.wrappedBuffer(Files.exists(file) ? Files.readAllBytes(file) : new byte[0]);
    for (int position = FILE_HEADER_BYTES; position + PREFIX_BYTES + EntryHeader.BYTES <= bytes.writerIndex();) {
      Optional<Entry> entry = hasHeaderChecksum(bytes, position + PREFIX_BYTES)
          ? readEntry(bytes, position + PREFIX_BYTES)
          : Optional.empty();
      if (entry.isPresent()) {
        records.add(
            new SharedRecord(file, position, bytes.getLong(position), bytes.getInt(position + Long.BYTES),
                entry.get()));
      }
      position = entry.isPresent() ? records.getLast().getEndPosition() : position + 1;
    }
    return records;
  }

  /** Saves an exception for each position at which no frame starts. */
  private static boolean hasHeaderChecksum(ByteBuf bytes, int position) {
    return bytes.getInt(position) == Checksums.computeCrc(bytes, position + Integer.BYTES,
        EntryHeader.BYTES - Integer.BYTES);
  }

  private static Optional<Entry> readEntry(ByteBuf bytes, int position) {
    try {
      return Optional.of(Entry.read(bytes, position));
    } catch (MalformedDataException _) {
      return Optional.empty();
    }
  }

  private static List<Path> listFiles(Path directory, String suffix) throws IOException {
    if (!Files.isDirectory(directory)) {
      return List.of();
    }
    try (Stream<Path> paths = Files.list(directory)) {
      return paths.filter(path -> path.toString().endsWith(suffix)).sorted().toList();
    }
  }
}
