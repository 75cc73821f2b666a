package io.tidemark.server.snapshot;

import io.netty.buffer.ByteBufUtil;
import io.tidemark.core.retention.BlobNames;
import io.tidemark.core.retention.DecisionLog;
import io.tidemark.protocol.Checksums;
import io.tidemark.protocol.MalformedDataException;
import io.tidemark.protocol.model.Decision;
import io.tidemark.protocol.model.SnapshotInfo;
import io.tidemark.server.service.ReplicaAccess;
import java.security.MessageDigest;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Compares the content of blobs with the applied state. Names repeat in the histories before and after a restore, so a
 * snapshot is identified by its manifest's SHA-256, and a page by the hash chain that ends in the state.
 */
public final class BlobVerifier {
  /** Above the size of a page whose every text has the maximum length. */
  public static final int MAX_PAGE_BYTES = 8 << 20;
  private static final int HASH_STEP_BYTES = 256 << 10;

  /**
   * @param hash the SHA-256 of a snapshot, or the hash of a page's last decision
   * @param previousHash the {@code hash} of the preceding page; empty for a snapshot
   */
  record Identity(String hash, String previousHash) {
    static Identity ofSnapshot(byte[] sha256) {
      return new Identity(HexFormat.of().formatHex(sha256), "");
    }

    /** Returns the identity of the page that begins with the first of {@code decisions}. */
    static Identity ofPage(List<Decision> decisions) {
      return new Identity(decisions.get(DecisionLog.DECISIONS_PER_PAGE - 1).hash(),
          decisions.getFirst().previousHash());
    }

    /** Returns empty if {@code content} is not a valid page with {@code pageIndex}. */
    static Optional<Identity> parsePage(long pageIndex, byte[] content) {
      try {
        return Optional.of(ofPage(DecisionLog.decodePage(pageIndex, content)));
      } catch (MalformedDataException e) {
        return Optional.empty();
      }
    }
  }

  /** The hash that the page with {@code pageIndex} must have. */
  private record ChainPosition(long pageIndex, String hash) {}

  private final ReplicaAccess replica;
  private final Map<String, Identity> identitiesByName = new HashMap<>();
  /** The blobs of earlier runs whose identity has not been read yet. */
  private final Set<String> loadingNames;
  /** The blobs of earlier runs that this run has not replaced. */
  private final Set<String> inheritedNames;
  private ChainPosition newestPage = new ChainPosition(-1, "");
  /** The newest sealed page that is not verified. The chain tells no hash of an older one. */
  private ChainPosition unverifiedPage = newestPage;

  public BlobVerifier(ReplicaAccess replica) {
    this.replica = replica;
    loadingNames = new TreeSet<>(replica.getBlobStore().listBlobs());
    inheritedNames = new TreeSet<>(loadingNames);
  }

  /** Reads the identities of the blobs of earlier runs. {@code onDamage} gets the names of unreadable ones. */
  public void startLoading(Consumer<String> onDamage) {
    loadIdentities(loadingNames.stream().filter(name -> BlobNames.parsePageIndex(name).isPresent())
        .sorted(Comparator.comparingLong(name -> -BlobNames.parsePageIndex(name).orElseThrow())).toList().iterator(),
        onDamage);
    loadIdentities(
        loadingNames.stream().filter(name -> BlobNames.parsePageIndex(name).isEmpty()).toList().iterator(),
        onDamage);
  }

  /** Runs {@code onDone} once {@code name} is no longer loading, which may be within this call. */
  void loadIdentity(String name, Consumer<String> onDamage, Runnable onDone) {
    if (!isLoading(name)) {
      onDone.run();
      return;
    }
    readIdentity(name, identity -> {
      // A blob that was replaced during the read already has its new identity.
      if (loadingNames.remove(name) && replica.getBlobStore().containsBlob(name)) {
        identity.ifPresentOrElse(value -> identitiesByName.put(name, value), () -> onDamage.accept(name));
      }
      if (loadingNames.isEmpty()) {
        replica.context().requestDeadlineCheck();
      }
      onDone.run();
    });
  }

  void setIdentity(String name, Identity identity) {
    loadingNames.remove(name);
    inheritedNames.remove(name);
    identitiesByName.put(name, identity);
  }

  void removeIdentities(Predicate<String> isDeleted) {
    identitiesByName.keySet().removeIf(isDeleted);
  }

  boolean isInherited(String name) {
    return inheritedNames.contains(name);
  }

  boolean hasLoadingBlobs() {
    return !loadingNames.isEmpty();
  }

  boolean isLoading(String name) {
    return loadingNames.contains(name);
  }

  /** Returns whether the identity of {@code name} is known and differs from {@code expectedHash}. */
  boolean hasOtherHash(String name, String expectedHash) {
    Identity identity = identitiesByName.get(name);
    return identity != null && !identity.hash().equals(expectedHash);
  }

  /** Returns whether {@code name} is known to have the content that the applied state requires. */
  public boolean isVerified(String name) {
    Identity identity = identitiesByName.get(name);
    return identity != null && findExpectedHash(name).filter(identity.hash()::equals).isPresent();
  }

  /** Returns whether {@code name} is known to belong to another history than the applied state. */
  boolean isMismatched(String name) {
    return findExpectedHash(name).filter(hash -> hasOtherHash(name, hash)).isPresent();
  }

  /** Includes at most one page, because only its replacement has the expected hash of the preceding one. */
  List<String> listMismatchedNames() {
    if (identitiesByName.isEmpty()) {
      return List.of();
    }
    verifyChain();
    // isMismatched would search all manifests for each of them.
    Stream<String> snapshotNames = replica.getState().getSnapshots().listSnapshots().stream()
        .filter(snapshot -> snapshot.form() == SnapshotInfo.Form.STORED
            && hasOtherHash(BlobNames.formatSnapshotName(snapshot.snapshotId()), snapshot.sha256()))
        .map(snapshot -> BlobNames.formatSnapshotName(snapshot.snapshotId()));
    return Stream.concat(snapshotNames,
        Stream.of(BlobNames.formatPageName(unverifiedPage.pageIndex())).filter(this::isMismatched)).toList();
  }

  /** Returns empty if the state does not require {@code name}, or if nothing tells the hash of that page. */
  public Optional<String> findExpectedHash(String name) {
    OptionalLong snapshotId = BlobNames.parseSnapshotId(name);
    if (snapshotId.isPresent()) {
      return replica.getState().getSnapshots().findSnapshot(snapshotId.getAsLong())
          .filter(snapshot -> snapshot.form() == SnapshotInfo.Form.STORED).map(SnapshotInfo::sha256);
    }
    verifyChain();
    long pageIndex = BlobNames.parsePageIndex(name).orElse(-1);
    if (pageIndex < replica.getState().getDecisions().getFirstPageIndex() || pageIndex > newestPage.pageIndex()) {
      return Optional.empty();
    }
    if (pageIndex < unverifiedPage.pageIndex()) {
      // The newer page may be lost on every replica.
      return findConfirmedPage(pageIndex).map(Identity::hash)
          .or(() -> findConfirmedPage(pageIndex + 1).map(Identity::previousHash));
    }
    return pageIndex == unverifiedPage.pageIndex()
        ? Optional.of(unverifiedPage.hash())
        : Optional.ofNullable(identitiesByName.get(name)).map(Identity::hash);
  }

  private Optional<Identity> findConfirmedPage(long pageIndex) {
    return Optional.ofNullable(identitiesByName.get(BlobNames.formatPageName(pageIndex)))
        .filter(identity -> replica.getState().getDecisions().confirmsPageHash(pageIndex, identity.hash()));
  }

  /** Follows the chain from the state to older pages, as far as their identities are known and match. */
  private void verifyChain() {
    DecisionLog decisions = replica.getState().getDecisions();
    ChainPosition newest = new ChainPosition(decisions.getNextPageIndex() - 1, decisions.getLastSealedHash());
    if (!newest.equals(newestPage)) {
      newestPage = newest;
      unverifiedPage = newest;
    }
    while (unverifiedPage.pageIndex() >= decisions.getFirstPageIndex()) {
      Identity identity = identitiesByName.get(BlobNames.formatPageName(unverifiedPage.pageIndex()));
      if (identity == null || !identity.hash().equals(unverifiedPage.hash())) {
        return;
      }
      unverifiedPage = new ChainPosition(unverifiedPage.pageIndex() - 1, identity.previousHash());
    }
  }

  private void loadIdentities(Iterator<String> names, Consumer<String> onDamage) {
    while (names.hasNext()) {
      String name = names.next();
      if (isLoading(name)) {
        loadIdentity(name, onDamage, () -> loadIdentities(names, onDamage));
        return;
      }
    }
  }

  private void readIdentity(String name, Consumer<Optional<Identity>> onRead) {
    OptionalLong pageIndex = BlobNames.parsePageIndex(name);
    if (pageIndex.isPresent()) {
      replica.getBlobStore().readBlob(name, 0, MAX_PAGE_BYTES, content -> onRead.accept(
          content.flatMap(bytes -> Identity.parsePage(pageIndex.getAsLong(), ByteBufUtil.getBytes(bytes)))));
    } else {
      replica.getBlobStore().readSha256(name, sha256 -> sha256.ifPresentOrElse(
          bytes -> onRead.accept(Optional.of(Identity.ofSnapshot(bytes))),
          () -> hashSnapshot(name, 0, Checksums.createSha256(), onRead)));
    }
  }

  private void hashSnapshot(String name, long position, MessageDigest digest, Consumer<Optional<Identity>> onRead) {
    replica.getBlobStore().readBlob(name, position, HASH_STEP_BYTES, content -> {
      if (content.isEmpty()) {
        onRead.accept(Optional.empty());
        return;
      }
      digest.update(content.get().nioBuffer());
      if (content.get().readableBytes() < HASH_STEP_BYTES) {
        onRead.accept(Optional.of(Identity.ofSnapshot(digest.digest())));
      } else {
        hashSnapshot(name, position + HASH_STEP_BYTES, digest, onRead);
      }
    });
  }
}
