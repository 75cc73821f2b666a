package io.tidemark.protocol.model;

import java.util.List;

/**
 * The latest revocations of a cluster. They include all at the offsets {@code [fromOffset, nextOffset)} of its metadata
 * log, also those of rights that were granted again.
 */
public record Revocations(long fromOffset, long nextOffset, List<RevokedGrant> grants, List<String> tokenIds) {
  public static final Revocations NONE = new Revocations(0, 0, List.of(), List.of());

  /** The latest revocation of {@code grant}, at {@code offset} of the metadata log. Its encoding is a disk format. */
  public record RevokedGrant(Grant grant, long offset) {}
}
