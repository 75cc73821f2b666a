package io.tidemark.protocol.message;

import io.tidemark.protocol.Tokens;
import io.tidemark.protocol.codec.WireTag;
import io.tidemark.protocol.model.Grant;
import io.tidemark.protocol.model.Quota;
import java.util.Optional;

/** A change to the cluster's grants, tokens or quotas. The metadata log stores it, so this is a disk format. */
public sealed interface AccessChange {
  /** Adds a grant, unless it exists. */
  @WireTag(1)
  record AddGrant(Grant grant) implements AccessChange {}

  /** Removes the grant that equals {@code grant}. */
  @WireTag(2)
  record RemoveGrant(Grant grant) implements AccessChange {}

  /** Like {@link RemoveGrant}, but it is no revocation, so a restore may add the grant again. Needs format 5. */
  @WireTag(71)
  record RollBackGrant(Grant grant) implements AccessChange {}

  /**
   * Adds a token that the client generated.
   *
   * @param hash see {@link Tokens#computeHash}
   * @param lifetimeMillis how long the token is valid, or 0 for no limit
   */
  @WireTag(3)
  record AddToken(String user, String hash, long lifetimeMillis) implements AccessChange {}

  /** Revokes a token, also for the connections that it has opened. */
  @WireTag(4)
  record RemoveToken(String tokenId) implements AccessChange {}

  /**
   * Changes the given limits of a user's quota, and keeps the others. {@link Quota#UNLIMITED} removes a limit, and a
   * quota without any limit is removed. Needs format 3.
   */
  @WireTag(62)
  record SetQuota(String user, Optional<Long> appendBytesPerSecond, Optional<Long> readBytesPerSecond,
      Optional<Long> connections) implements AccessChange {
    /** Returns the change that sets all three limits. */
    public static SetQuota of(Quota quota) {
      return new SetQuota(quota.user(), Optional.of(quota.appendBytesPerSecond()),
          Optional.of(quota.readBytesPerSecond()), Optional.of(quota.connections()));
    }

    /** Returns the quota that replaces {@code previous}. */
    public Quota applyTo(Quota previous) {
      return new Quota(user, appendBytesPerSecond.orElse(previous.appendBytesPerSecond()),
          readBytesPerSecond.orElse(previous.readBytesPerSecond()), connections.orElse(previous.connections()));
    }
  }

  /** Removes a user's quota, which must exist. Needs format 3. */
  @WireTag(63)
  record RemoveQuota(String user) implements AccessChange {}

  /**
   * Suspends all grants and tokens, because a restore of the metadata log may have lost revocations. Only nodes commit
   * it, and it applies once per {@code restoreId}. Needs format 4.
   */
  @WireTag(5)
  record SuspendRights(long restoreId) implements AccessChange {}

  /** Ends the suspension of the grants and tokens, if there is one. Needs format 4. */
  @WireTag(6)
  record ConfirmRights() implements AccessChange {}
}
