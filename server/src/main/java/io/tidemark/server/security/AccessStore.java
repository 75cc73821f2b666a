package io.tidemark.server.security;

import io.tidemark.archive.ArchivedAccess;
import io.tidemark.protocol.Partitions;
import io.tidemark.protocol.Tokens;
import io.tidemark.protocol.codec.Codec;
import io.tidemark.protocol.message.AccessChange;
import io.tidemark.protocol.model.Grant;
import io.tidemark.storage.fs.FileSystem;
import io.tidemark.storage.io.StorageContext;
import io.tidemark.storage.io.ValueFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's copy of the grants and tokens. It follows the metadata log and is kept in the data directory, so that a
 * restarted node enforces the same rights while the metadata log has no majority. Thread-safe.
 */
public final class AccessStore {
  private static final Logger LOGGER = LoggerFactory.getLogger(AccessStore.class);
  private static final String FILE_NAME = "access";

  private final AccessPolicy policy = new AccessPolicy();
  private final ValueFile<AccessPolicy.Image> file;
  private final Executor executor;
  private final Executor retryExecutor;
  /**
   * The rights after exactly the records that the catalog covers, until the node has read the metadata log to its end.
   * They then replace {@code policy}, whose stored copy may be ahead of the catalog or from a history that a restore
   * has discarded.
   */
  private volatile @Nullable AccessPolicy replayed = new AccessPolicy();
  private volatile boolean complete;
  /** The id of the last restore of the metadata log that this process has noticed, or 0. */
  private volatile long restoreId;
  private boolean modified;
  private boolean writing;

  /** Loads the stored copy, if there is one. {@code retryExecutor} delays the next attempt after a failed write. */
  public AccessStore(StorageContext storage, Path dataDirectory, Executor retryExecutor) throws IOException {
    this.retryExecutor = retryExecutor;
    file = openFile(storage.fileSystem(), dataDirectory);
    executor = storage.maintenanceExecutor();
    file.readValue().ifPresent(image -> {
      policy.restoreImage(image);
      complete = true;
    });
  }

  /** Deletes the rights in a data directory that may be a restored backup, before a store loads them. Blocks. */
  public static void deleteStoredCopy(FileSystem fileSystem, Path dataDirectory) throws IOException {
    openFile(fileSystem, dataDirectory).deleteValue();
  }

  private static ValueFile<AccessPolicy.Image> openFile(FileSystem fileSystem, Path dataDirectory) {
    return new ValueFile<>(fileSystem, dataDirectory.toAbsolutePath().resolve(FILE_NAME), "TMAC",
        AccessPolicy.Image.class);
  }

  /** Applies the record at {@code offset} of the metadata log. Records that the copy already covers are skipped. */
  public synchronized void applyRecord(long offset, AccessRecord record, int catalogFormat) {
    AccessPolicy replaying = replayed;
    if (replaying != null) {
      replaying.applyRecord(offset, record, catalogFormat);
    }
    if (policy.applyRecord(offset, record, catalogFormat)) {
      modified = true;
      if (complete && !record.isReceipt()) {
        LOGGER.info("{} {}", record.actor(), describeChange(record.getEffectiveChange()));
      }
    }
  }

  /** Reports that the node has read the metadata log to its end, and stores the copy in the background. */
  public synchronized void markCaughtUp() {
    AccessPolicy replaying = replayed;
    if (replaying != null) {
      AccessPolicy.Image enforced = policy.createImage();
      AccessPolicy.Image current = replaying.createImage();
      // A restore that looks like a power loss shows only in a copy that has the lost revocations.
      if (enforced.nextOffset() > current.nextOffset() && enforced.changeMillis() > current.changeMillis()
          && replaying.hasRightsBeyond(policy) && (restoreId == 0 || replaying.hasRecordedRestore(restoreId))) {
        restoreId = enforced.changeMillis();
      }
      modified |= enforced.nextOffset() + current.nextOffset() > 0;
      policy.restoreImage(current);
      replayed = null;
    }
    complete = true;
    startWrite();
  }

  /** Reports that the metadata log no longer has the records that were applied, and is read again from its start. */
  public synchronized void discardHistory() {
    replayed = new AccessPolicy();
    complete = false;
  }

  /** Reports that the stored copy may be from a backup. No right counts until the node has read the metadata log. */
  public synchronized void distrustStoredCopy() {
    if (complete && !isCaughtUp()) {
      complete = false;
      executor.execute(this::deleteFile);
    }
  }

  /** Reports the last restore that the metadata log has recorded. Unless that is confirmed, it suspends the rights. */
  public void reportRestore(long id) {
    restoreId = id;
  }

  /** Returns the id of a restore for which the metadata log lacks an {@link AccessChange.SuspendRights}. */
  public OptionalLong findUnrecordedRestore() {
    long id = restoreId;
    return id == 0 || policy.hasRecordedRestore(id) ? OptionalLong.empty() : OptionalLong.of(id);
  }

  /** Returns the record that {@link #findUnrecordedRestore} asks for. */
  public AccessRecord createSuspension(String actor, long timeMillis) {
    return AccessRecord.createSuspension(restoreId, policy.hasRights(), actor, timeMillis);
  }

  /** Returns the grants and tokens for a snapshot of the metadata log. */
  public synchronized byte[] encodePolicy() {
    return Codec.of(AccessPolicy.Image.class).encode(Objects.requireNonNullElse(replayed, policy).createImage());
  }

  /** Continues from the result of {@link #encodePolicy}. The enforced rights never go back to an older version. */
  public synchronized void restorePolicy(byte[] encoded) {
    AccessPolicy.Image image = Codec.of(AccessPolicy.Image.class).decode(encoded);
    AccessPolicy replaying = replayed;
    if (replaying != null) {
      replaying.restoreImage(image);
    }
    if (image.nextOffset() > policy.getNextOffset()) {
      policy.restoreImage(image);
      modified = true;
    }
  }

  /** Returns a number that changes with the result of {@link #describeAccess}. */
  public long getVersion() {
    return complete && !isSuspended() ? policy.getNextOffset() : 0;
  }

  /** Returns the grants on a log or partition, and their users' tokens and quotas; none until the copy is enforced. */
  public ArchivedAccess describeAccess(String clusterUuid, String name) {
    String logName = Partitions.getLogName(name);
    return describeGrants(clusterUuid, grant -> Grant.matchesPattern(grant.logPattern(), logName));
  }

  /** Like {@link #describeAccess}, for all logs. */
  public ArchivedAccess describeSiteAccess(String clusterUuid) {
    return describeGrants(clusterUuid, _ -> true);
  }

  /** Returns whether this process has read the metadata log to its end. */
  boolean isCaughtUp() {
    return replayed == null;
  }

  /** Returns false while a node without a stored copy replays the log, whose old records grant revoked rights. */
  boolean isComplete() {
    return complete;
  }

  /** Returns whether no grant or token counts, because a restore may have undone its revocation. */
  boolean isSuspended() {
    // The policy records a restore after it has suspended the rights, so this order misses neither.
    return findUnrecordedRestore().isPresent() || policy.isSuspended();
  }

  AccessPolicy getPolicy() {
    return policy;
  }

  private ArchivedAccess describeGrants(String clusterUuid, Predicate<Grant> filter) {
    if (!complete || isSuspended()) {
      return new ArchivedAccess(List.of(), List.of(), List.of(), clusterUuid, 0, 0);
    }
    AccessPolicy.Image image = policy.createImage();
    List<Grant> grants = image.grants().stream().filter(filter).toList();
    Set<String> users = grants.stream().map(Grant::user).collect(Collectors.toSet());
    return new ArchivedAccess(grants, image.tokens().stream().filter(token -> users.contains(token.info().user()))
        .map(token -> new ArchivedAccess.Token(token.info().user(), token.hash(), token.info().expiresMillis()))
        .toList(), image.quotas().stream().filter(quota -> users.contains(quota.user())).toList(), clusterUuid,
        image.nextOffset(), image.changeMillis());
  }

  private synchronized void startWrite() {
    // Until a restore is recorded, the stored copy may be the only evidence of it.
    if (complete && modified && !writing && findUnrecordedRestore().isEmpty()) {
      writing = true;
      modified = false;
      executor.execute(this::writeFile);
    }
  }

  /** A later run may no longer notice the restore. Holds the lock, so that it deletes no newer copy. */
  private synchronized void deleteFile() {
    try {
      if (!complete) {
        file.deleteValue();
      }
    } catch (IOException e) {
      LOGGER.warn(
          "cannot delete the restored grants and tokens, so a restart without a majority would enforce them: {}",
          e.toString());
    }
  }

  private void writeFile() {
    try {
      file.writeValue(policy.createImage());
    } catch (IOException e) {
      LOGGER.warn("cannot store the grants and tokens, so a restart without a majority would find older ones: {}",
          e.toString());
      synchronized (this) {
        writing = false;
        modified = true;
      }
      retryExecutor.execute(this::startWrite);
      return;
    }
    synchronized (this) {
      writing = false;
      startWrite();
    }
  }

  private static String describeChange(AccessChange change) {
    return switch (change) {
      case AccessChange.AddGrant add -> "added " + add.grant();
      case AccessChange.RemoveGrant remove -> "removed " + remove.grant();
      case AccessChange.RollBackGrant rollback -> "rolled back " + rollback.grant();
      case AccessChange.AddToken add -> "created token " + Tokens.getTokenId(add.hash()) + " for user " + add.user();
      case AccessChange.RemoveToken remove -> "revoked token " + remove.tokenId();
      case AccessChange.SetQuota set -> "applied " + set;
      case AccessChange.RemoveQuota remove -> "removed the quota of user " + remove.user();
      case AccessChange.SuspendRights _ -> "suspended the grants and tokens, because the metadata log was restored; "
          + "repeat the revocations since its copy, and run 'tidemark access confirm'";
      case AccessChange.ConfirmRights _ -> "confirmed the grants and tokens";
    };
  }
}
