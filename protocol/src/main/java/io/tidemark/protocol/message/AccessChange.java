package io.tidemark.protocol.message;

import io.tidemark.protocol.Tokens;
import io.tidemark.protocol.codec.WireTag;
import io.tidemark.protocol.model.Grant;

/** A change to the cluster's grants or tokens. Changes are stored in the metadata log, so this is a disk format. */
public sealed interface AccessChange {
  /** Adds a grant, unless it exists. */
  @WireTag(1)
  record AddGrant(Grant grant) implements AccessChange {}

  /** Removes the grant that equals {@code grant}. */
  @WireTag(2)
  record RemoveGrant(Grant grant) implements AccessChange {}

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
}
