package io.tidemark.protocol;

import io.netty.buffer.ByteBuf;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.zip.CRC32C;

/** CRC-32C over parts of a buffer, and SHA-256. */
public final class Checksums {
  private Checksums() {}

  /** Returns the CRC-32C of {@code length} bytes at {@code index}, without moving the buffer's indexes. */
  public static int computeCrc(ByteBuf buffer, int index, int length) {
    CRC32C crc = new CRC32C();
    crc.update(buffer.nioBuffer(index, length));
    return (int) crc.getValue();
  }

  /** Returns a new SHA-256 digest. */
  public static MessageDigest createSha256() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("the Java platform must provide SHA-256", e);
    }
  }
}
