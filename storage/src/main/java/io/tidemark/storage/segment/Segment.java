package io.tidemark.storage.segment;

import io.tidemark.core.log.Entry;
import io.tidemark.core.log.LogTail;
import io.tidemark.protocol.model.LogPosition;
import io.tidemark.storage.fs.FileHandle;
import io.tidemark.storage.io.FileFormat;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One segment file: a header, then consecutive frames. The file name holds the segment's start, so that startup needs
 * only a directory listing for the segments before the checkpoint.
 *
 * <p>
 * A segment is <em>sealed</em> once the first entry of the next one is committed; its frames then never change.
 */
public final class Segment {
  static final int HEADER_BYTES = 128;
  public static final FileFormat<Header> HEADER_FORMAT = new FileFormat<>("TMSG", Header.class);

  private static final Pattern FILE_NAME = Pattern
      .compile("(\\d{19})_(\\d{1,19})_(\\d{1,19})_(\\d{1,19})_(-?\\d{1,19})\\.segment");

  /**
   * The start of the file.
   *
   * @param salt XORed into the header checksum of each frame, which invalidates the earlier frames of a reused file
   */
  public record Header(LogTail start, int salt) {}

  private final LogTail start;
  private final CommittedTerms committedTerms = new CommittedTerms();
  private volatile @Nullable Integer salt;
  private volatile @Nullable SparseIndex unsealedIndex;

  public Segment(LogTail start) {
    this.start = start;
  }

  /** Returns the start that a segment's file name encodes; empty for any other name. */
  public static Optional<LogTail> parseFileName(String name) {
    if (!name.endsWith(".segment")) {
      return Optional.empty();
    }
    Matcher matcher = FILE_NAME.matcher(name);
    if (!matcher.matches()) {
      return Optional.empty();
    }
    long[] fields = new long[matcher.groupCount()];
    Arrays.setAll(fields, index -> Long.parseLong(name, matcher.start(index + 1), matcher.end(index + 1), 10));
    return Optional.of(new LogTail(new LogPosition(fields[0], fields[1], fields[2]), fields[3], fields[4]));
  }

  /** Adds the stored form of the frame to {@code parts}, without copying its payload. */
  static void encodeFrame(Entry entry, int salt, List<ByteBuffer> parts) {
    parts.add(ByteBuffer.allocate(Integer.BYTES).putInt(0, entry.frame().getInt(0) ^ salt));
    parts.add(entry.frame().nioBuffer(Integer.BYTES, entry.getSize() - Integer.BYTES));
  }

  ByteBuffer encodeHeader(int salt) {
    return ByteBuffer.wrap(HEADER_FORMAT.encodePadded(new Header(start, salt), HEADER_BYTES));
  }

  /** Returns the salt in the file's header, and remembers it; empty if the header is damaged or another segment's. */
  public Optional<Integer> readSalt(FileHandle file, Path path) throws IOException {
    Optional<Integer> stored = HEADER_FORMAT.readBlock(file, 0, path).filter(header -> header.start().equals(start))
        .map(Header::salt);
    stored.ifPresent(this::setSalt);
    return stored;
  }

  Optional<Integer> getKnownSalt() {
    return Optional.ofNullable(salt);
  }

  public void setSalt(int salt) {
    this.salt = salt;
  }

  public String getFileName() {
    return "%s_%s_%s_%s_%s.segment".formatted(LogDirectory.formatIndex(getStartIndex()), start.position().term(),
        start.getEndOffset(), start.bytePosition(), start.timeMillis());
  }

  /** Returns the end of the log before the segment's first entry. */
  public LogTail getStart() {
    return start;
  }

  public long getStartIndex() {
    return start.getIndex();
  }

  /** Returns the file position of the frame that follows {@code tail}. */
  public long getFilePosition(LogTail tail) {
    return HEADER_BYTES + tail.bytePosition() - start.bytePosition();
  }

  CommittedTerms getCommittedTerms() {
    return committedTerms;
  }

  /** Returns the index that the writer maintains; null if the segment is sealed. */
  public @Nullable SparseIndex getUnsealedIndex() {
    return unsealedIndex;
  }

  /** Makes the segment unsealed, with an empty index, which it returns. */
  public SparseIndex unseal() {
    SparseIndex index = new SparseIndex(start, List.of());
    unsealedIndex = index;
    return index;
  }

  void seal() {
    unsealedIndex = null;
  }
}
