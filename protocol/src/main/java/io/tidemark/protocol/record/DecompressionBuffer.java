package io.tidemark.protocol.record;

import io.tidemark.protocol.BatchTooLargeException;
import io.tidemark.protocol.Limits;
import io.tidemark.protocol.MalformedDataException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.xerial.snappy.SnappyError;

/** A reusable array for the records of one compressed batch. It refuses to grow past the largest batch. */
final class DecompressionBuffer {
  static final int MAX_BYTES = Limits.MAX_BATCH_BYTES - RecordBatches.HEADER_BYTES;

  private static final int MAX_STORED_BYTES = Limits.MAX_STORED_BATCH_BYTES - RecordBatches.HEADER_BYTES;

  private static final class SizeLimitException extends IOException {
    private static final long serialVersionUID = 1;

    SizeLimitException(int maxBytes) {
      super("it exceeds " + maxBytes + " bytes when decompressed; send smaller batches");
    }
  }

  private final boolean requiresPortable;
  /** Becomes {@link #MAX_STORED_BYTES} only for a batch that needs it, so that no other batch allocates more. */
  private int maxBytes = MAX_BYTES;
  private byte[] array = new byte[0];
  private int size;
  private boolean hasEmptyBlock;

  /** {@code requiresPortable} is for new batches. A stored one may precede that rule, and must stay readable. */
  DecompressionBuffer(boolean requiresPortable) {
    this.requiresPortable = requiresPortable;
  }

  /** Returns the records, or null if they are invalid or exceed {@code limitBytes}. */
  static @Nullable ByteBuffer tryDecompress(Compression compression, byte[] input, int limitBytes) {
    DecompressionBuffer buffer = new DecompressionBuffer(false);
    buffer.maxBytes = limitBytes;
    try {
      return buffer.runCodec(compression, input);
    } catch (IOException e) {
      return null;
    }
  }

  /**
   * Returns a view of the decompressed records, which is valid until the next call.
   *
   * @throws MalformedDataException if {@code input} is invalid, or decompresses to more than {@link #MAX_BYTES} for
   *         a new batch or {@link #MAX_STORED_BYTES} for a stored one
   */
  ByteBuffer decompress(Compression compression, byte[] input) {
    try {
      return runCodec(compression, input);
    } catch (IOException e) {
      if (!requiresPortable && maxBytes < MAX_STORED_BYTES) {
        maxBytes = MAX_STORED_BYTES;
        return decompress(compression, input);
      }
      String message = "the " + compression + " data of a record batch cannot be decompressed: " + e.getMessage();
      throw e instanceof SizeLimitException ? new BatchTooLargeException(message) : new MalformedDataException(message);
    }
  }

  private ByteBuffer runCodec(Compression compression, byte[] input) throws IOException {
    size = 0;
    hasEmptyBlock = false;
    try {
      compression.getCodec().decompress(input, this);
    } catch (LinkageError | SnappyError e) {
      throw new CodecUnavailableException(compression, e);
    }
    return ByteBuffer.wrap(array, 0, size);
  }

  boolean requiresPortable() {
    return requiresPortable;
  }

  /** Checks a condition on valid compressed data that the decoder of some Kafka client relies on. */
  void checkPortable(boolean condition, String problem) throws IOException {
    if (requiresPortable && !condition) {
      throw new IOException(problem + ", which some Kafka clients cannot read");
    }
  }

  /** Like {@link #addWrittenBytes}, for a block of a stream whose readers may take an empty block for the end. */
  void addWrittenBlock(int byteCount) throws IOException {
    checkPortable(!hasEmptyBlock || byteCount == 0, "data follows an empty block");
    hasEmptyBlock |= byteCount == 0;
    addWrittenBytes(byteCount);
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
    if (byteCount > getFreeBytes() && array.length < maxBytes) {
      array = Arrays.copyOf(array, (int) Math.min(maxBytes, Math.max(size + byteCount, 2L * array.length)));
    }
  }

  /** Makes room for {@code byteCount} more bytes. */
  void reserve(long byteCount) throws IOException {
    checkLimit(byteCount);
    reserveUpTo(byteCount);
  }

  /** Throws unless the limit allows {@code byteCount} more bytes. */
  void checkLimit(long byteCount) throws IOException {
    if (byteCount < 0 || byteCount > maxBytes - size) {
      throw new SizeLimitException(maxBytes);
    }
  }

  void addWrittenBytes(int byteCount) {
    size += byteCount;
  }
}
