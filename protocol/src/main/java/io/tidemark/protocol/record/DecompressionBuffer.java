package io.tidemark.protocol.record;

import io.tidemark.protocol.Limits;
import io.tidemark.protocol.MalformedDataException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** A reusable array for the records of one compressed batch. It refuses to grow past the largest batch. */
final class DecompressionBuffer {
  static final int MAX_BYTES = Limits.MAX_BATCH_BYTES - RecordBatches.HEADER_BYTES;

  private byte[] array = new byte[0];
  private int size;

  /**
   * Returns a view of the decompressed records, which is valid until the next call.
   *
   * @throws MalformedDataException if {@code input} is invalid or decompresses to more than {@link #MAX_BYTES}
   */
  ByteBuffer decompress(Compression compression, byte[] input) {
    size = 0;
    try {
      compression.getCodec().decompress(input, this);
    } catch (IOException e) {
      throw new MalformedDataException(
          "the " + compression + " data of a record batch cannot be decompressed: " + e.getMessage());
    }
    return ByteBuffer.wrap(array, 0, size);
  }

  byte[] getArray() {
    return array;
  }

  int getSize() {
    return size;
  }

  int getFreeBytes() {
    return array.length - size;
  }

  /** Makes room for {@code byteCount} more bytes, or for as many as the limit allows. */
  void reserveUpTo(long byteCount) {
    if (byteCount > getFreeBytes() && array.length < MAX_BYTES) {
      array = Arrays.copyOf(array, (int) Math.min(MAX_BYTES, Math.max(size + byteCount, 2L * array.length)));
    }
  }

  /** Makes room for {@code byteCount} more bytes. */
  void reserve(long byteCount) throws IOException {
    if (byteCount < 0 || byteCount > MAX_BYTES - size) {
      throw new IOException("it exceeds " + MAX_BYTES + " bytes when decompressed; send smaller batches");
    }
    reserveUpTo(byteCount);
  }

  void addWrittenBytes(int byteCount) {
    size += byteCount;
  }
}
