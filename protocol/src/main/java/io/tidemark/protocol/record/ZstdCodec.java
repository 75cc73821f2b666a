package io.tidemark.protocol.record;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/** Zstandard frames. Single-call decompression allocates no window, whatever size the frame declares. */
enum ZstdCodec implements CompressionCodec {
  INSTANCE;

  private static final int LEVEL = 1;
  /** The first estimate for a frame that does not state its content size. */
  private static final int EXPECTED_RATIO = 8;
  private static final int MAGIC = 0xFD2FB528;
  private static final int DESCRIPTOR_INDEX = 4;
  private static final int SINGLE_SEGMENT_FLAG = 0x20;
  /** The default limit of the streaming decoder, which kafka-clients uses. */
  private static final long MAX_WINDOW_BYTES = 128 << 20;
  private static final int COMPARISON_CHUNK_BYTES = 64 << 10;

  @Override
  public ByteBuffer compress(byte[] input) {
    return ByteBuffer.wrap(Zstd.compress(input, LEVEL));
  }

  @Override
  public void decompress(byte[] input, DecompressionBuffer output) throws IOException {
    if (input.length == 0) {
      throw new IOException("it is empty");
    }
    long contentBytes = Zstd.getFrameContentSize(input);
    output.reserveUpTo(contentBytes > 0
        ? Math.min(contentBytes, DecompressionBuffer.MAX_BYTES)
        : (long) EXPECTED_RATIO * input.length);
    try (ZstdDecompressCtx context = new ZstdDecompressCtx()) {
      while (!tryDecompress(context, input, output)) {
        output.reserve(output.getFreeBytes() + 1L);
      }
    }
    if (output.requiresPortable()) {
      checkPortableFrame(input, output);
    }
  }

  /** {@code input} has been decompressed into {@code output}, so its frames are complete. See RFC 8878, 3.1.1. */
  private static void checkPortableFrame(byte[] input, DecompressionBuffer output) throws IOException {
    output.checkPortable(ByteBuffer.wrap(input).order(ByteOrder.LITTLE_ENDIAN).getInt() == MAGIC
        && Zstd.findFrameCompressedSize(input) == input.length, "it is not exactly one standard frame");
    if ((input[DESCRIPTOR_INDEX] & SINGLE_SEGMENT_FLAG) != 0) {
      return;
    }
    int windowDescriptor = Byte.toUnsignedInt(input[DESCRIPTOR_INDEX + 1]);
    long windowBytes = (8L + (windowDescriptor & 7)) << (7 + (windowDescriptor >> 3));
    output.checkPortable(windowBytes <= MAX_WINDOW_BYTES, "its window exceeds 128 MiB");
    output.checkPortable(output.getSize() <= windowBytes || matchesStreamingDecoder(input, output),
        "it refers to data outside its window");
  }

  /** The streaming decoder keeps only the window, whereas single-call decompression can refer to all its output. */
  private static boolean matchesStreamingDecoder(byte[] input, DecompressionBuffer output) {
    try (InputStream stream = new ZstdInputStreamNoFinalizer(new ByteArrayInputStream(input))) {
      byte[] chunk = new byte[COMPARISON_CHUNK_BYTES];
      for (int index = 0; index < output.getSize(); index += chunk.length) {
        int length = stream.readNBytes(chunk, 0, chunk.length);
        if (!Arrays.equals(chunk, 0, length, output.getArray(), index,
            Math.min(index + chunk.length, output.getSize()))) {
          return false;
        }
      }
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  /** Returns false if {@code output} is too small. */
  private static boolean tryDecompress(ZstdDecompressCtx context, byte[] input, DecompressionBuffer output)
      throws IOException {
    try {
      output.addWrittenBytes(context.decompressByteArray(output.getArray(), output.getSize(), output.getFreeBytes(),
          input, 0, input.length));
      return true;
    } catch (ZstdException e) {
      if (e.getErrorCode() == Zstd.errDstSizeTooSmall()) {
        return false;
      }
      throw new IOException(e.getMessage(), e);
    }
  }
}
