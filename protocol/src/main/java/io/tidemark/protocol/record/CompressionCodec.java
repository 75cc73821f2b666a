package io.tidemark.protocol.record;

import java.io.IOException;
import java.nio.ByteBuffer;

/** One compression format, in the framing that Kafka clients use. Thread-safe. */
interface CompressionCodec {
  /** Returns the compressed form of {@code input}, between the position and the limit of the result. */
  ByteBuffer compress(byte[] input) throws IOException;

  /** Appends the decompressed form of {@code input} to {@code output}. */
  void decompress(byte[] input, DecompressionBuffer output) throws IOException;
}
