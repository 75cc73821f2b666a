package io.tidemark.storage.fs;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;

/** An open file, used by one thread at a time. Reads and writes advance the buffer's position. */
public interface FileHandle extends Closeable {
  /** Reads until {@code target} is full or the file ends, and returns the number of bytes read. */
  int read(ByteBuffer target, long position) throws IOException;

  /** Writes all remaining bytes of {@code source}, extending the file as needed. A failure may leave some written. */
  void write(ByteBuffer source, long position) throws IOException;

  /** Makes the content and size durable. After a failure, the unflushed writes may be lost although reads show them. */
  void flush() throws IOException;

  long getSize() throws IOException;

  /** Shortens the file to {@code size}, which is at most its current size. */
  void truncate(long size) throws IOException;

  /** Extends a shorter file to {@code size} with reserved space that reads as zeros. May do nothing if unsupported. */
  void allocate(long size) throws IOException;
}
