package io.tidemark.client.internal;

import io.tidemark.protocol.Limits;
import java.security.MessageDigest;
import java.util.HexFormat;

/** What uploads and downloads of stored snapshots share. */
final class SnapshotChunks {
  /** Small enough for ordinary heap allocation, and for a chunk to cross a slow link within the silence limit. */
  static final int CHUNK_BYTES = Limits.MAX_SNAPSHOT_CHUNK_BYTES / 4;
  static final int WINDOW_CHUNKS = 4;

  private SnapshotChunks() {}

  static int getChunkLength(long position, long sizeBytes) {
    return (int) Math.min(CHUNK_BYTES, sizeBytes - position);
  }

  static String finishDigest(MessageDigest digest) {
    return HexFormat.of().formatHex(digest.digest());
  }
}
