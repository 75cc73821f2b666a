package io.tidemark.storage.segment;

import io.tidemark.core.log.Entry;
import io.tidemark.storage.fs.AsyncWriter;
import io.tidemark.storage.fs.DiskFullException;
import io.tidemark.storage.fs.FileHandle;
import io.tidemark.storage.fs.FileSystem.OpenOption;
import io.tidemark.storage.io.BlockWriter;
import io.tidemark.storage.io.StorageContext;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The open end of an unsealed segment. */
public final class SegmentAppender implements Closeable {
  private final Segment segment;
  private final SparseIndex index;
  private final int salt;
  private final FileHandle file;
  private final BlockWriter blocks;
  private final List<ByteBuffer> unwrittenParts = new ArrayList<>();
  private boolean flushRequired;
  private boolean written;

  /** Continues the file at {@code position}; at 0, it begins with the segment's header. */
  public SegmentAppender(StorageContext context, Path path, Segment segment, long position) throws IOException {
    this.segment = segment;
    this.index = Objects.requireNonNull(segment.getUnsealedIndex());
    this.salt = segment.getKnownSalt().orElseThrow();
    this.file = context.fileSystem().openFile(path, position == 0 ? OpenOption.CREATE : OpenOption.WRITE,
        OpenOption.DIRECT);
    try {
      this.blocks = new BlockWriter(file, context.allocator(), position);
    } catch (IOException e) {
      file.close();
      throw e;
    }
    if (position == 0) {
      unwrittenParts.add(segment.encodeHeader(salt));
    }
  }

  public Segment getSegment() {
    return segment;
  }

  /** Buffers a view of the entry, which the caller retains until {@link #flush}. */
  public void addEntry(Entry entry) {
    Segment.encodeFrame(entry, salt, unwrittenParts);
    index.addEntry(entry.header());
  }

  /** Extends the file to {@code sizeBytes}, durably after {@link #flush}. Returns whether the space is reserved. */
  public boolean tryAllocate(long sizeBytes) throws IOException {
    long oldSizeBytes = file.getSize();
    try {
      boolean isAllocated = file.allocate(sizeBytes);
      flushRequired |= isAllocated;
      return isAllocated;
    } catch (DiskFullException _) {
      // The file system may have allocated a part.
      file.truncate(oldSizeBytes);
      return false;
    }
  }

  /** Writes the buffered entries and makes them durable. */
  public void flush() throws IOException {
    if (!unwrittenParts.isEmpty()) {
      blocks.appendBytes(unwrittenParts);
      unwrittenParts.clear();
      written = true;
      flushRequired = true;
    }
    if (flushRequired) {
      flushRequired = false;
      file.flush();
    }
  }

  /** Only a blocking write finds out whether the file system allows direct I/O, so one must come first. */
  public boolean canStartFlush(long sizeBytes) {
    return written && sizeBytes <= BlockWriter.MAX_ASYNC_BYTES;
  }

  /** Like {@link #flush}, without blocking, if {@link #canStartFlush} allows the size of the buffered entries. */
  public void startFlush(AsyncWriter writer, Consumer<@Nullable IOException> onDone) throws IOException {
    blocks.startAppend(unwrittenParts, writer, onDone);
    unwrittenParts.clear();
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
