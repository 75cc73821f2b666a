package io.tidemark.faulttests.run;

import io.tidemark.protocol.record.Header;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Hashes of records and snapshots. */
final class Digests {
  /** Marks the records of a producer that neither takes nor reports a timestamp, such as kcat. */
  static final String UNTIMED_HEADER = "untimed";

  private Digests() {}

  /** Returns 64 bits of a SHA-256 over all that a producer gives a record. Null and empty arrays differ. */
  static long digestRecord(long timestampMillis, byte @Nullable [] key, byte @Nullable [] value, List<Header> headers) {
    MessageDigest digest = createDigest();
    if (headers.stream().noneMatch(header -> header.name().equals(UNTIMED_HEADER))) {
      digest.update(ByteBuffer.allocate(Long.BYTES).putLong(timestampMillis).array());
    }
    addField(digest, key);
    addField(digest, value);
    for (Header header : headers) {
      addField(digest, header.name().getBytes(StandardCharsets.UTF_8));
      addField(digest, header.value());
    }
    return ByteBuffer.wrap(digest.digest()).getLong();
  }

  static String digestSnapshot(byte[] content) {
    return HexFormat.of().formatHex(createDigest().digest(content));
  }

  private static void addField(MessageDigest digest, byte @Nullable [] field) {
    digest.update(ByteBuffer.allocate(Integer.BYTES).putInt(field == null ? -1 : field.length).array());
    if (field != null) {
      digest.update(field);
    }
  }

  private static MessageDigest createDigest() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every Java platform must provide SHA-256", e);
    }
  }
}
