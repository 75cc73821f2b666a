package io.tidemark.server.snapshot;

import io.netty.buffer.ByteBuf;
import io.tidemark.core.retention.BlobNames;
import io.tidemark.protocol.Checksums;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.message.SnapshotResponse;
import io.tidemark.server.runtime.Deadlines;
import io.tidemark.server.service.ReplicaAccess;
import io.tidemark.storage.blob.BlobStore;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Writes the chunks of uploads, as the leader copies them, to this replica's disk. */
public final class SnapshotReceiver {
  private static final int MAX_COPY_COUNT = 32;
  private static final long IDLE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(60);
  /** Once its manifest is committed, a copy that gets no chunks was dropped by the leader, and repair takes over. */
  private static final long PUBLISHED_IDLE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final Pattern SHA_256 = Pattern.compile("[0-9a-fA-F]{64}");

  private static final class Copy {
    final BlobStore.Writer writer;
    long nextPosition;
    long activityNanos;
    boolean flushing;

    Copy(BlobStore.Writer writer) {
      this.writer = writer;
    }
  }

  private final ReplicaAccess replica;
  private final BlobVerifier verifier;
  private final Map<Long, Copy> copies = new TreeMap<>();

  public SnapshotReceiver(ReplicaAccess replica, BlobVerifier verifier) {
    this.replica = replica;
    this.verifier = verifier;
  }

  static boolean isSha256(String text) {
    return SHA_256.matcher(text).matches();
  }

  boolean isReceiving(long snapshotId) {
    return copies.containsKey(snapshotId);
  }

  public void writeChunk(long snapshotId, long position, ByteBuf chunk, Consumer<Response> onResponse) {
    Copy copy = position == 0 ? openCopy(snapshotId) : copies.get(snapshotId);
    if (copy == null || copy.flushing || copy.nextPosition != position) {
      onResponse.accept(replica.createFailure(ErrorCode.REPLICA_UNAVAILABLE,
          "no copy of snapshot " + snapshotId + " continues at position " + position));
      return;
    }
    copy.nextPosition += chunk.readableBytes();
    copy.activityNanos = replica.getNanoTime();
    copy.writer.appendChunk(chunk, () -> onResponse.accept(Response.DONE));
  }

  public void flushCopy(long snapshotId, String sha256, Consumer<Response> onResponse) {
    // An empty snapshot has had no chunk to open its copy.
    boolean isEmpty = HexFormat.of().formatHex(Checksums.createSha256().digest()).equals(sha256);
    Copy copy = isEmpty ? openCopy(snapshotId) : copies.get(snapshotId);
    if (copy == null || copy.flushing || !isSha256(sha256)) {
      onResponse.accept(replica.createFailure(ErrorCode.REPLICA_UNAVAILABLE,
          "no copy of snapshot " + snapshotId + " waits for a flush"));
      return;
    }
    copy.flushing = true;
    byte[] expectedSha256 = HexFormat.of().parseHex(sha256);
    copy.writer.commit(expectedSha256, result -> {
      copies.remove(snapshotId);
      if (result == BlobStore.CommitResult.COMMITTED) {
        verifier.setIdentity(BlobNames.formatSnapshotName(snapshotId),
            BlobVerifier.Identity.ofSnapshot(expectedSha256));
      }
      onResponse.accept(switch (result) {
        case COMMITTED -> new SnapshotResponse.SnapshotFlushed(replica.context().replica().getNonce());
        case DIGEST_MISMATCH -> replica.createFailure(ErrorCode.CORRUPT_DATA, "the " + copy.nextPosition
            + " bytes of snapshot " + snapshotId + " do not have SHA-256 " + sha256 + "; publish it again");
        case DISK_FULL -> replica.createFailure(ErrorCode.DISK_FULL,
            "the disk has no space for snapshot " + snapshotId + "; remove unrelated files from it");
      });
    });
  }

  /** Discards the copies whose upload has ended or stopped. */
  public void removeAbandonedCopies() {
    for (Iterator<Map.Entry<Long, Copy>> iterator = copies.entrySet().iterator(); iterator.hasNext();) {
      Map.Entry<Long, Copy> next = iterator.next();
      Copy copy = next.getValue();
      boolean isIdle = replica.getNanoTime() - computeExpiryNanos(next.getKey(), copy) >= 0;
      if (!copy.flushing && (isIdle || replica.isBlobObsolete(BlobNames.formatSnapshotName(next.getKey())))) {
        copy.writer.abort();
        iterator.remove();
      }
    }
  }

  public OptionalLong getDeadlineNanos() {
    if (copies.isEmpty()) {
      return OptionalLong.empty();
    }
    return copies.entrySet().stream().filter(entry -> !entry.getValue().flushing)
        .mapToLong(entry -> computeExpiryNanos(entry.getKey(), entry.getValue())).reduce(Deadlines::selectEarlier);
  }

  private long computeExpiryNanos(long snapshotId, Copy copy) {
    boolean isPublished = replica.getState().getSnapshots().findSnapshot(snapshotId).isPresent();
    return copy.activityNanos + (isPublished ? PUBLISHED_IDLE_TIMEOUT_NANOS : IDLE_TIMEOUT_NANOS);
  }

  private @Nullable Copy openCopy(long snapshotId) {
    String name = BlobNames.formatSnapshotName(snapshotId);
    // A blob that is held has been reported as flushed, so nothing but a repair may replace it.
    if (!copies.containsKey(snapshotId) && copies.size() < MAX_COPY_COUNT && snapshotId > 0
        && !replica.getBlobStore().containsBlob(name)) {
      copies.put(snapshotId, new Copy(replica.getBlobStore().createWriter(name)));
    }
    return copies.get(snapshotId);
  }
}
