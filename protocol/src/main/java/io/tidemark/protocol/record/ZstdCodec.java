package io.tidemark.protocol.record;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import java.io.IOException;
import java.nio.ByteBuffer;

/** Zstandard frames. Single-call decompression allocates no window, whatever size the frame declares. */
enum ZstdCodec implements CompressionCodec {
  INSTANCE;

  private static final int LEVEL = 1;
  /** The first estimate for a frame that does not state its content size. */
  private static final int EXPECTED_RATIO = 8;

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
