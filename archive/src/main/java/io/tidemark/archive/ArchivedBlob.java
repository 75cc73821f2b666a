package io.tidemark.archive;

import io.tidemark.archive.store.ObjectStore;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * A stored snapshot or decision page, as parts of {@link #PART_BYTES}; the last is shorter, and may be empty.
 * {@code key} holds the hash that verifies the content, so all uploads of it write the same bytes.
 */
public record ArchivedBlob(ObjectStore store, String key) {
  public static final int PART_BYTES = 4 << 20;

  /** Finds a decision page whose hash is not known. */
  public static CompletableFuture<ArchivedBlob> findDecisionPage(ObjectStore store, ArchiveKeys keys, long pageIndex) {
    String prefix = ArchiveKeys.formatName(pageIndex, 0) + "-";
    return store.listNames(keys.getDecisionDirectory(), prefix, 1)
        .thenApply(names -> names.stream().filter(name -> name.startsWith(prefix) && name.contains("."))
            .map(name -> name.substring(prefix.length(), name.indexOf('.'))).findFirst().orElse(""))
        .thenApply(hash -> new ArchivedBlob(store, keys.formatDecisionKey(pageIndex, hash)));
  }

  /** {@code position} is a multiple of {@link #PART_BYTES}. */
  public CompletableFuture<Void> putPart(long position, byte[] content) {
    return store.putObject(formatPartKey(position), List.of(content));
  }

  /** Returns the unverified bytes from {@code position} to the end of their part, or at most {@code maxBytes}. */
  public CompletableFuture<byte[]> readBytes(long position, int maxBytes) {
    return store.readObject(formatPartKey(position), (int) (position % PART_BYTES), maxBytes);
  }

  private String formatPartKey(long position) {
    return key + "." + position / PART_BYTES;
  }
}
