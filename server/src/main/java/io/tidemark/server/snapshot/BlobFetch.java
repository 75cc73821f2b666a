package io.tidemark.server.snapshot;

import io.netty.buffer.Unpooled;
import io.tidemark.core.retention.BlobNames;
import io.tidemark.protocol.Checksums;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.Limits;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.message.SnapshotRequest;
import io.tidemark.protocol.model.NodeInfo;
import io.tidemark.server.archive.ArchiveAccess;
import io.tidemark.server.service.ReplicaAccess;
import io.tidemark.storage.blob.BlobStore;
import java.io.ByteArrayOutputStream;
import java.time.Duration;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.function.Consumer;

/**
 * Copies one blob from the peers to this replica. After a failure it continues at the same position on the next peer,
 * and succeeds even if each peer's copy is damaged in a different range. A peer may hold a blob of another history
 * under the same name, so after a hash mismatch it restarts at position 0, once for each peer. The last source of a
 * restored log is the archive from which it was restored.
 */
final class BlobFetch {
  private static final Duration CHUNK_TIMEOUT = Duration.ofSeconds(5);
  private static final long OVERLOAD_DELAY_NANOS = Duration.ofMillis(200).toNanos();

  private final ReplicaAccess replica;
  private final ArchiveAccess archive;
  private final String name;
  private final BlobVerifier verifier;
  private final OptionalLong pageIndex;
  /** Empty for a page whose successor is not verified yet. It is then verified after the fetch. */
  private final Optional<String> expectedHash;
  private final List<NodeInfo> peers;
  private final Runnable onDiskFull;
  private final Consumer<OptionalInt> onDone;
  private final ByteArrayOutputStream pageContent = new ByteArrayOutputStream();
  private BlobStore.Writer writer;
  private int mismatchCount;
  private long position;
  private int peerIndex;
  private int consecutiveFailureCount;

  /**
   * Begins at {@code preferredPeerId}, if that is a peer. Once the blob is durable here, {@code onDone} gets the peer
   * that supplied its end; after a failure it gets nothing. If the disk had no room, {@code onDiskFull} runs first.
   */
  BlobFetch(ArchiveAccess archive, BlobVerifier verifier, String name, int preferredPeerId, Runnable onDiskFull,
      Consumer<OptionalInt> onDone) {
    this.onDiskFull = onDiskFull;
    this.archive = archive;
    replica = archive.replica();
    this.name = name;
    this.onDone = onDone;
    this.verifier = verifier;
    pageIndex = BlobNames.parsePageIndex(name);
    expectedHash = verifier.findExpectedHash(name);
    // The leader is asked last, since it has the most other work.
    int leaderId = replica.getRaft().getLeaderId();
    peers =
        replica.listPeers().stream().sorted(Comparator.comparing((NodeInfo peer) -> peer.nodeId() != preferredPeerId)
            .thenComparing(peer -> peer.nodeId() == leaderId)).toList();
    writer = replica.getBlobStore().createWriter(name);
  }

  void requestChunk() {
    if (consecutiveFailureCount >= countSources() || replica.isBlobObsolete(name)) {
      writer.abort();
      onDone.accept(OptionalInt.empty());
      return;
    }
    if (peerIndex == peers.size()) {
      archive.readOriginalBlob(name, expectedHash, position, this::handleResponse);
      return;
    }
    replica.callPeer(peers.get(peerIndex), new SnapshotRequest.ReadBlobChunk(replica.getLogId(), name, position),
        List.of(),
        CHUNK_TIMEOUT, this::handleResponse);
  }

  private int countSources() {
    return peers.size() + (archive.isRestored() ? 1 : 0);
  }

  private void handleResponse(Response response, byte[] chunk) {
    if (response instanceof Failure failure) {
      // An overloaded peer has the blob, so the bytes that are already here stay.
      boolean isOverloaded = failure.code() == ErrorCode.OVERLOADED;
      consecutiveFailureCount = isOverloaded ? 0 : consecutiveFailureCount + 1;
      peerIndex = (peerIndex + 1) % countSources();
      replica.scheduleTask(isOverloaded ? OVERLOAD_DELAY_NANOS : 0, this::requestChunk);
      return;
    }
    consecutiveFailureCount = 0;
    position += chunk.length;
    if (pageIndex.isPresent()) {
      pageContent.writeBytes(chunk);
    }
    writer.appendChunk(Unpooled.wrappedBuffer(chunk),
        chunk.length < Limits.MAX_SNAPSHOT_CHUNK_BYTES ? this::commitBlob : this::requestChunk);
  }

  private void commitBlob() {
    byte[] content = pageContent.toByteArray();
    byte[] sha256 = pageIndex.isPresent()
        ? Checksums.createSha256().digest(content)
        : HexFormat.of().parseHex(expectedHash.orElse(""));
    Optional<BlobVerifier.Identity> identity = pageIndex.isPresent()
        ? BlobVerifier.Identity.parsePage(pageIndex.getAsLong(), content)
        : Optional.of(BlobVerifier.Identity.ofSnapshot(sha256));
    if (identity.isEmpty() || !expectedHash.stream().allMatch(identity.get().hash()::equals)) {
      writer.abort();
      restartAtNextPeer();
      return;
    }
    writer.commit(sha256, result -> {
      switch (result) {
        case COMMITTED -> {
          verifier.setIdentity(name, identity.get());
          onDone.accept(OptionalInt.of(peerIndex < peers.size() ? peers.get(peerIndex).nodeId() : 0));
        }
        case DIGEST_MISMATCH -> restartAtNextPeer();
        case DISK_FULL -> {
          onDiskFull.run();
          onDone.accept(OptionalInt.empty());
        }
      }
    });
  }

  private void restartAtNextPeer() {
    mismatchCount++;
    if (mismatchCount == countSources()) {
      onDone.accept(OptionalInt.empty());
      return;
    }
    peerIndex = mismatchCount;
    position = 0;
    pageContent.reset();
    writer = replica.getBlobStore().createWriter(name);
    requestChunk();
  }
}
