package io.tidemark.protocol.record;

import io.netty.buffer.ByteBuf;

/** The zigzag variable-length integers of the record format. */
final class Varints {
  private Varints() {}

  static int computeSize(long value) {
    return (Long.SIZE + 6 - Long.numberOfLeadingZeros(encodeZigzag(value) | 1)) / 7;
  }

  static void write(ByteBuf output, long value) {
    long remaining = encodeZigzag(value);
    while ((remaining & ~0x7FL) != 0) {
      output.writeByte((int) (remaining | 0x80));
      remaining >>>= 7;
    }
    output.writeByte((int) remaining);
  }

  static long decodeZigzag(long encoded) {
    return (encoded >>> 1) ^ -(encoded & 1);
  }

  private static long encodeZigzag(long value) {
    return (value << 1) ^ (value >> 63);
  }
}
