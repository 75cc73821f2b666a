package io.tidemark.protocol;

import io.netty.buffer.ByteBuf;
import java.util.zip.CRC32C;

/** CRC-32C over parts of a buffer. */
public final class Checksums {
  private Checksums() {}

  /** Returns the CRC-32C of {@code length} bytes at {@code index}, without moving the buffer's indexes. */
  public static int computeCrc(ByteBuf buffer, int index, int length) {
    CRC32C crc = new CRC32C();
    crc.update(buffer.nioBuffer(index, length));
    return (int) crc.getValue();
  }
}
