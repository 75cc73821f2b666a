package io.tidemark.protocol.record;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/** The gzip file format. */
enum GzipCodec implements CompressionCodec {
  INSTANCE;

  private static final int STREAM_BUFFER_BYTES = 8 << 10;

  @Override
  public ByteBuffer compress(byte[] input) throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try (OutputStream stream = new GZIPOutputStream(output, STREAM_BUFFER_BYTES)) {
      stream.write(input);
    }
    return ByteBuffer.wrap(output.toByteArray());
  }

  @Override
  public void decompress(byte[] input, DecompressionBuffer output) throws IOException {
    try (InputStream stream = new GZIPInputStream(new ByteArrayInputStream(input), STREAM_BUFFER_BYTES)) {
      for (int first = stream.read(); first >= 0; first = stream.read()) {
        output.reserve(1);
        output.reserveUpTo(STREAM_BUFFER_BYTES);
        output.getArray()[output.getSize()] = (byte) first;
        output.addWrittenBytes(1);
        output.addWrittenBytes(stream.readNBytes(output.getArray(), output.getSize(), output.getFreeBytes()));
      }
    }
  }
}
