package io.tidemark.protocol.message;

import io.tidemark.protocol.codec.WireTag;

/** A request about identities and rights, which any node answers. */
public sealed interface AccessRequest extends Message {
  /**
   * Commits a change. Answered with {@link Response.Done}.
   *
   * @param token a random nonzero number; a retry with the same token has no further effect
   * @param firstIndex as in {@link NodeRequest}
   */
  @WireTag(212)
  record ChangeAccess(long token, AccessChange change, long firstIndex) implements AccessRequest {
    /** Creates a request without {@code firstIndex}. */
    public ChangeAccess(long token, AccessChange change) {
      this(token, change, 0);
    }
  }

  /** Answered with an {@link AccessList} of the sender's own grants, tokens and quota, and those that it manages. */
  @WireTag(213)
  record ListAccess() implements AccessRequest {}
}
