package io.tidemark.storage.shared;

import io.tidemark.core.log.Entry;
import io.tidemark.storage.fs.FileHandle;
import io.tidemark.storage.fs.FileSystem;
import io.tidemark.storage.fs.FileSystem.OpenOption;
import io.tidemark.storage.io.BlockWriter;
import io.tidemark.storage.io.StorageContext;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** The open end of a shared segment: a header, then records of a log id, an epoch, a checksum and an entry's frame. */
final class SharedSegmentAppender implements Closeable {
  private final SharedSegment segment;
  private final FileHandle file;
  private final BlockWriter blocks;
  private final List<ByteBuffer> unwrittenParts = new ArrayList<>();
  private int position = SharedSegment.HEADER_BYTES;

  /** Starts to overwrite or to create the segment's file. Its directory entry is durable on return. */
  SharedSegmentAppender(StorageContext context, SharedSegment segment) throws IOException {
    this.segment = segment;
    FileSystem fileSystem = context.fileSystem();
    if (fileSystem.getStatus(segment.path).isShared()) {
      fileSystem.delete(segment.path);
    }
    file = fileSystem.openFile(segment.path, OpenOption.CREATE, OpenOption.DIRECT);
    try {
      if (file.getSize() == 0) {
        fileSystem.flushDirectory(segment.path.resolveSibling(""));
      }
      blocks = new BlockWriter(file, context.allocator(), 0);
    } catch (IOException e) {
      file.close();
      throw e;
    }
    unwrittenParts
        .add(ByteBuffer.wrap(SharedSegment.HEADER_FORMAT.encodePadded(segment.header, SharedSegment.HEADER_BYTES)));
  }

  SharedSegment getSegment() {
    return segment;
  }

  /** Returns the file position of the next record. */
  int getPosition() {
    return position;
  }

  /** Buffers a view of the entry, which the caller retains until {@link #flush}. */
  void addEntry(long logId, int epoch, Entry entry) {
    unwrittenParts.add(ByteBuffer.allocate(SharedSegment.RECORD_PREFIX_BYTES).putLong(logId).putInt(epoch)
        .putInt(segment.computeChecksum(logId, epoch, entry.frame().getInt(0))).flip());
    unwrittenParts.add(entry.frame().nioBuffer(0, entry.getSize()));
    position += SharedSegment.RECORD_PREFIX_BYTES + entry.getSize();
  }

  /** Writes the buffered records and makes them durable. */
  void flush() throws IOException {
    blocks.appendBytes(unwrittenParts);
    unwrittenParts.clear();
    file.flush();
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
