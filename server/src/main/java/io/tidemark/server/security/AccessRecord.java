package io.tidemark.server.security;

import io.tidemark.protocol.message.AccessChange;
import io.tidemark.protocol.model.Identity;
import java.util.Optional;

/**
 * A committed change to grants or tokens, with who made it and when. Its encoding is a disk format.
 *
 * @param token identifies the request, so that a late retry cannot undo a later change
 * @param firstIndex that of the request, or 0 while the cluster has format 1
 * @param sender whose rights the change needs when it is applied; empty if they cannot be revoked, and in format 1
 */
public record AccessRecord(long token, String actor, long timeMillis, AccessChange change, long firstIndex,
    Optional<Sender> sender) {
  /** {@code needsGrant} is false for a user in {@code admin-users}, who can lose only the token. */
  public record Sender(Identity identity, boolean needsGrant) {}
}
