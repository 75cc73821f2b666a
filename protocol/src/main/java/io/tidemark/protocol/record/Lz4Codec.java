package io.tidemark.protocol.record;

import java.io.IOException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import net.jpountz.lz4.LZ4Compressor;
import net.jpountz.lz4.LZ4Exception;
import net.jpountz.lz4.LZ4Factory;
import net.jpountz.lz4.LZ4SafeDecompressor;
import net.jpountz.xxhash.XXHash32;
import net.jpountz.xxhash.XXHashFactory;

/**
 * One LZ4 frame of independent blocks. The library's frame streams allocate two whole blocks, 128 KiB to 8 MiB, for
 * each frame, and a typical batch has a few KiB, so the frame is parsed here.
 */
@SuppressWarnings("ByteBufferBackingArray") // Each frame wraps a whole array.
enum Lz4Codec implements CompressionCodec {
  INSTANCE;

  private static final int MAGIC = 0x184D2204;
  /** Version 1 and independent blocks. The flags that may be added to it follow. */
  private static final int REQUIRED_FLAGS = 0x60;
  private static final int BLOCK_CHECKSUM_FLAG = 0x10;
  private static final int CONTENT_SIZE_FLAG = 0x08;
  private static final int CONTENT_CHECKSUM_FLAG = 0x04;
  private static final int OPTIONAL_FLAGS = BLOCK_CHECKSUM_FLAG | CONTENT_SIZE_FLAG | CONTENT_CHECKSUM_FLAG;
  private static final int DESCRIPTOR_64_KIB = 0x40;
  private static final int BLOCK_BYTES = 64 << 10;
  private static final int UNCOMPRESSED_BLOCK_BIT = 1 << 31;
  /** The header with a content size, and the end mark. */
  private static final int FRAME_OVERHEAD_BYTES = 19;
  private static final LZ4Compressor COMPRESSOR = LZ4Factory.fastestInstance().fastCompressor();
  private static final LZ4SafeDecompressor DECOMPRESSOR = LZ4Factory.fastestInstance().safeDecompressor();
  private static final XXHash32 HASH = XXHashFactory.safeInstance().hash32();

  @Override
  public ByteBuffer compress(byte[] input) {
    int blockCount = input.length / BLOCK_BYTES + 1;
    int blockBound = Integer.BYTES + COMPRESSOR.maxCompressedLength(Math.min(input.length, BLOCK_BYTES));
    byte[] output = new byte[FRAME_OVERHEAD_BYTES + blockCount * blockBound];
    ByteBuffer frame = ByteBuffer.wrap(output).order(ByteOrder.LITTLE_ENDIAN);
    frame.putInt(MAGIC).put((byte) (REQUIRED_FLAGS | CONTENT_SIZE_FLAG)).put((byte) DESCRIPTOR_64_KIB);
    frame.putLong(input.length).put(computeHeaderChecksum(frame));
    for (int index = 0; index < input.length; index += BLOCK_BYTES) {
      int length = Math.min(BLOCK_BYTES, input.length - index);
      int compressedLength = COMPRESSOR.compress(input, index, length, output, frame.position() + Integer.BYTES);
      if (compressedLength < length) {
        frame.putInt(compressedLength).position(frame.position() + compressedLength);
      } else {
        frame.putInt(length | UNCOMPRESSED_BLOCK_BIT).put(input, index, length);
      }
    }
    return frame.putInt(0).flip();
  }

  @Override
  public void decompress(byte[] input, DecompressionBuffer output) throws IOException {
    try {
      readFrame(ByteBuffer.wrap(input).order(ByteOrder.LITTLE_ENDIAN), output);
    } catch (BufferUnderflowException e) {
      throw new IOException("the frame is truncated", e);
    }
  }

  private static void readFrame(ByteBuffer frame, DecompressionBuffer output) throws IOException {
    checkFormat(frame.getInt() == MAGIC, "the magic number is wrong");
    int flags = frame.get();
    int descriptor = frame.get();
    checkFormat((flags & ~OPTIONAL_FLAGS) == REQUIRED_FLAGS && (descriptor & ~0x30) == DESCRIPTOR_64_KIB,
        "expected a version 1 frame of independent blocks without a dictionary");
    int maxBlockBytes = 1 << (8 + 2 * (descriptor >> 4));
    boolean hasContentSize = (flags & CONTENT_SIZE_FLAG) != 0;
    long contentBytes = hasContentSize ? frame.getLong() : 0;
    checkFormat(computeHeaderChecksum(frame) == frame.get(), "the header checksum does not match");
    output.reserve(contentBytes);
    for (int header = frame.getInt(); header != 0; header = frame.getInt()) {
      int index = frame.position();
      int length = header & ~UNCOMPRESSED_BLOCK_BIT;
      checkFormat(length <= maxBlockBytes && length <= frame.remaining(), "a block length is out of range");
      if (header != length) {
        output.reserve(length);
        frame.get(output.getArray(), output.getSize(), length);
        output.addWrittenBlock(length);
      } else {
        output.reserveUpTo(hasContentSize ? 0 : maxBlockBytes);
        try {
          output.addWrittenBlock(DECOMPRESSOR.decompress(frame.array(), index, length, output.getArray(),
              output.getSize(), Math.min(maxBlockBytes, output.getFreeBytes())));
        } catch (LZ4Exception e) {
          // The library reports a full output like an invalid block.
          output.checkLimit(maxBlockBytes);
          throw new IOException("a block is invalid", e);
        }
        frame.position(index + length);
      }
      checkFormat((flags & BLOCK_CHECKSUM_FLAG) == 0 || frame.getInt() == HASH.hash(frame.array(), index, length, 0),
          "a block checksum does not match");
    }
    checkFormat(
        (flags & CONTENT_CHECKSUM_FLAG) == 0 || frame.getInt() == HASH.hash(output.getArray(), 0, output.getSize(), 0),
        "the content checksum does not match");
    checkFormat(!hasContentSize || contentBytes == output.getSize(), "the content size does not match");
    checkFormat(!frame.hasRemaining(), "bytes follow the frame");
  }

  /** Covers the bytes between the magic number and the position. */
  private static byte computeHeaderChecksum(ByteBuffer frame) {
    return (byte) (HASH.hash(frame.array(), Integer.BYTES, frame.position() - Integer.BYTES, 0) >> 8);
  }

  private static void checkFormat(boolean condition, String problem) throws IOException {
    if (!condition) {
      throw new IOException(problem);
    }
  }
}
