package io.tidemark.client;

import io.tidemark.protocol.Names;
import java.io.IOException;
import java.security.MessageDigest;
import java.util.HexFormat;

/** Checks a snapshot against the hexadecimal SHA-256 that its writer computed. An empty one is unknown. */
final class SnapshotChecksum {
  private SnapshotChecksum() {}

  static void requireValid(String sha256) {
    if (!sha256.matches("(\\p{XDigit}{64})?")) {
      throw new IllegalArgumentException("sha256 " + Names.quote(sha256) + " must have 64 hexadecimal digits");
    }
  }

  static void requireMatch(String expectedSha256, MessageDigest digest, long sizeBytes) throws IOException {
    String sha256 = HexFormat.of().formatHex(digest.digest());
    if (!expectedSha256.isEmpty() && !expectedSha256.equalsIgnoreCase(sha256)) {
      throw new IOException("the snapshot's " + sizeBytes + " bytes have SHA-256 " + sha256 + ", expected "
          + expectedSha256 + "; wait for its writer to finish, or write it again");
    }
  }
}
