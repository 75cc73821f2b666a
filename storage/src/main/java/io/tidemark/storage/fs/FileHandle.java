package io.tidemark.storage.fs;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.slf4j.LoggerFactory;

/** An open file, used by one thread at a time. Reads and writes advance the buffer's position. */
public interface FileHandle extends Closeable {
  /**
   * Reads until {@code target} is full or the file ends, and returns the number of bytes read.
   *
   * @throws UnreadableBlockException without advancing {@code target}, if a block in the range cannot be read
   */
  int read(ByteBuffer target, long position) throws IOException;

  /**
   * Like {@link #read}, but a block that fails twice reads as zeros. Checksums then reject it like any other damage,
   * and a repair overwrites the whole block, which makes the device remap it.
   */
  default int readOrZeroFill(ByteBuffer target, long position) throws IOException {
    try {
      return read(target, position);
    } catch (UnreadableBlockException e) {
      LoggerFactory.getLogger(FileHandle.class).warn("Reading block by block from position {}: {}", position,
          e.getMessage());
    }
    int totalBytes = Math.clamp(getSize() - position, 0, target.remaining());
    int start = target.position();
    for (int doneBytes = 0; doneBytes < totalBytes;) {
      int length = (int) Math.min(FileSystem.BLOCK_BYTES - (position + doneBytes) % FileSystem.BLOCK_BYTES,
          target.remaining() - doneBytes);
      try {
        read(target.slice(start + doneBytes, length), position + doneBytes);
      } catch (UnreadableBlockException _) {
        target.put(start + doneBytes, new byte[length]);
      }
      doneBytes += length;
    }
    target.position(start + totalBytes);
    return totalBytes;
  }

  /** Writes all remaining bytes of {@code source}, extending the file as needed. A failure may leave some written. */
  void write(ByteBuffer source, long position) throws IOException;

  /** Makes the content and size durable. After a failure, the unflushed writes may be lost although reads show them. */
  void flush() throws IOException;

  long getSize() throws IOException;

  /** Shortens the file to {@code size}, which is at most its current size. */
  void truncate(long size) throws IOException;

  /**
   * Extends a shorter file to {@code size} with reserved space that reads as zeros. Returns false, and does nothing, if
   * the file system cannot reserve space.
   */
  boolean allocate(long size) throws IOException;
}
