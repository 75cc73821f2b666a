package io.tidemark.server.security;

import io.tidemark.protocol.FormatVersion;
import io.tidemark.protocol.message.AccessChange;
import io.tidemark.protocol.model.Identity;
import java.util.Optional;

/**
 * A committed change to grants or tokens, with who made it and when. Its encoding is a disk format.
 *
 * @param token identifies the request, so that a late retry cannot undo a later change
 * @param firstIndex that of the request, or 0 while the cluster has format 1
 * @param sender whose rights the change needs when it is applied; empty if they cannot be revoked, and in format 1
 * @param newerChange replaces {@code change} if present. Older releases skip it, and apply a change without effect
 */
public record AccessRecord(long token, String actor, long timeMillis, AccessChange change, long firstIndex,
    Optional<Sender> sender, Optional<AccessChange> newerChange) {
  /** No token has this id. */
  private static final AccessChange NO_CHANGE = new AccessChange.RemoveToken("none");

  public AccessRecord(long token, String actor, long timeMillis, AccessChange change, long firstIndex,
      Optional<Sender> sender) {
    this(token, actor, timeMillis, change, firstIndex, sender, Optional.empty());
  }

  /** Returns the record that suspends the rights after a restore. Its token says whether there are any. */
  static AccessRecord createSuspension(long restoreId, boolean hasRights, String actor, long timeMillis) {
    long token = SuspensionTokens.getSuspensionToken(restoreId);
    return new AccessRecord(hasRights ? token : SuspensionTokens.getReceiptToken(token), actor, timeMillis,
        new AccessChange.SuspendRights(restoreId), 0, Optional.empty());
  }

  /** Returns a record without effect whose token says that a suspension was confirmed. */
  static AccessRecord createReceipt(long suspensionToken, String actor, long timeMillis) {
    return new AccessRecord(SuspensionTokens.getReceiptToken(suspensionToken), actor, timeMillis, NO_CHANGE, 0,
        Optional.empty());
  }

  /** Returns whether the record changes no right in this release. */
  boolean isReceipt() {
    return getEffectiveChange().equals(NO_CHANGE);
  }

  /** Returns an equivalent record that every node of a cluster with {@code clusterFormat} decodes. */
  public AccessRecord adaptToFormat(int clusterFormat) {
    return clusterFormat < FormatVersion.V4
        && (change instanceof AccessChange.SuspendRights || change instanceof AccessChange.ConfirmRights)
            ? new AccessRecord(token, actor, timeMillis, NO_CHANGE, firstIndex, sender, Optional.of(change))
            : this;
  }

  AccessChange getEffectiveChange() {
    return newerChange.orElse(change);
  }

  /** {@code needsGrant} is false for a user in {@code admin-users}, who can lose only the token. */
  public record Sender(Identity identity, boolean needsGrant) {}
}
