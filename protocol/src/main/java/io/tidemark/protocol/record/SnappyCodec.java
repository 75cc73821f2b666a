package io.tidemark.protocol.record;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.xerial.snappy.Snappy;

/**
 * Snappy, as one raw block (librdkafka) or as the chunks of snappy-java's stream format (Java clients). That library's
 * own stream allocates whatever length a block declares, so the chunks are parsed here.
 */
enum SnappyCodec implements CompressionCodec {
  INSTANCE;

  private static final byte[] STREAM_MAGIC = {(byte) 0x82, 'S', 'N', 'A', 'P', 'P', 'Y', 0};
  private static final int STREAM_HEADER_BYTES = 16;

  @Override
  public ByteBuffer compress(byte[] input) throws IOException {
    return ByteBuffer.wrap(Snappy.compress(input));
  }

  @Override
  public void decompress(byte[] input, DecompressionBuffer output) throws IOException {
    if (input.length < STREAM_HEADER_BYTES
        || !Arrays.equals(input, 0, STREAM_MAGIC.length, STREAM_MAGIC, 0, STREAM_MAGIC.length)) {
      decompressBlock(input, 0, input.length, output);
      return;
    }
    ByteBuffer chunks = ByteBuffer.wrap(input).position(STREAM_MAGIC.length);
    int version = chunks.getInt();
    int compatibleVersion = chunks.getInt();
    output.checkPortable(version == 1 && compatibleVersion == 1, "the stream has a version other than 1");
    while (chunks.hasRemaining()) {
      int length = chunks.remaining() < Integer.BYTES ? -1 : chunks.getInt();
      if (length < 0 || length > chunks.remaining()) {
        throw new IOException("the chunk at byte " + chunks.position() + " is truncated");
      }
      decompressBlock(input, chunks.position(), length, output);
      chunks.position(chunks.position() + length);
    }
  }

  private static void decompressBlock(byte[] input, int index, int length, DecompressionBuffer output)
      throws IOException {
    output.reserve(Snappy.uncompressedLength(input, index, length));
    output.addWrittenBlock(Snappy.uncompress(input, index, length, output.getArray(), output.getSize()));
  }
}
