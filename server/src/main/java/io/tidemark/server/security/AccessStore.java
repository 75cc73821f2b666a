package io.tidemark.server.security;

import io.tidemark.protocol.Tokens;
import io.tidemark.protocol.codec.Codec;
import io.tidemark.protocol.message.AccessChange;
import io.tidemark.storage.StorageContext;
import io.tidemark.storage.ValueFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Executor;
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
  private volatile boolean complete;
  private boolean modified;
  private boolean writing;

  /** Loads the stored copy, if there is one. */
  public AccessStore(StorageContext storage, Path dataDirectory) throws IOException {
    file = new ValueFile<>(storage.fileSystem(), dataDirectory.toAbsolutePath().resolve(FILE_NAME), "TMAC",
        AccessPolicy.Image.class);
    executor = storage.maintenanceExecutor();
    file.readValue().ifPresent(image -> {
      policy.restoreImage(image);
      complete = true;
    });
  }

  /** Applies the record at {@code offset} of the metadata log. Records that the copy already covers are skipped. */
  public synchronized void applyRecord(long offset, AccessRecord record) {
    if (policy.applyRecord(offset, record)) {
      modified = true;
      if (complete) {
        LOGGER.info("{} {}", record.actor(), describeChange(record.change()));
      }
    }
  }

  /** Reports that the node has read the metadata log to its end, and stores the copy in the background. */
  public synchronized void markCaughtUp() {
    complete = true;
    if (modified && !writing) {
      writing = true;
      modified = false;
      executor.execute(this::writeFile);
    }
  }

  /** Returns the grants and tokens for a snapshot of the metadata log. */
  public byte[] encodePolicy() {
    return Codec.of(AccessPolicy.Image.class).encode(policy.createImage());
  }

  /** Takes over the result of {@link #encodePolicy}, unless this copy is newer. */
  public synchronized void restorePolicy(byte[] encoded) {
    modified |= policy.restoreImage(Codec.of(AccessPolicy.Image.class).decode(encoded));
  }

  /** Returns false while a node without a stored copy replays the log, whose old records grant revoked rights. */
  boolean isComplete() {
    return complete;
  }

  AccessPolicy getPolicy() {
    return policy;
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
      return;
    }
    synchronized (this) {
      writing = false;
      markCaughtUp();
    }
  }

  private static String describeChange(AccessChange change) {
    return switch (change) {
      case AccessChange.AddGrant add -> "added " + add.grant();
      case AccessChange.RemoveGrant remove -> "removed " + remove.grant();
      case AccessChange.AddToken add -> "created token " + Tokens.getTokenId(add.hash()) + " for user " + add.user();
      case AccessChange.RemoveToken remove -> "revoked token " + remove.tokenId();
    };
  }
}
