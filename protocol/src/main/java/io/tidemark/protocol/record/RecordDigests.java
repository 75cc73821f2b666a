package io.tidemark.protocol.record;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** The digest of a numbered record. Logs store sums of them, so the function is a disk format. */
public final class RecordDigests {
  private final CRC32 highChecksum = new CRC32();
  private final CRC32C lowChecksum = new CRC32C();

  private RecordDigests() {}

  /** The timestamp is left out, because by default it is the time of each attempt. */
  public static long computeDigest(long number, byte @Nullable [] key, byte @Nullable [] value, List<Header> headers) {
    RecordDigests digests = new RecordDigests();
    digests.addField(key);
    digests.addField(value);
    for (Header header : headers) {
      digests.addField(header.name().getBytes(StandardCharsets.UTF_8));
      digests.addField(header.value());
    }
    return mixBits(
        mixBits(number) ^ (digests.highChecksum.getValue() << Integer.SIZE | digests.lowChecksum.getValue()));
  }

  private void addField(byte @Nullable [] field) {
    addBytes(ByteBuffer.allocate(Integer.BYTES).putInt(field == null ? -1 : field.length).array());
    if (field != null) {
      addBytes(field);
    }
  }

  private void addBytes(byte[] bytes) {
    highChecksum.update(bytes);
    lowChecksum.update(bytes);
  }

  /** The finalizer of SplitMix64. Checksums are linear, so their plain sum would miss exchanged records. */
  static long mixBits(long value) {
    long mixed = (value ^ value >>> 30) * 0xbf58476d1ce4e5b9L;
    mixed = (mixed ^ mixed >>> 27) * 0x94d049bb133111ebL;
    return mixed ^ mixed >>> 31;
  }
}
