package io.tidemark.protocol.model;

import java.util.List;

/**
 * The latest revocations of a cluster. They include all at the offsets {@code [fromOffset, nextOffset)} of its metadata
 * log, also those of rights that were granted again.
 */
public record Revocations(long fromOffset, long nextOffset, List<Grant> grants, List<String> tokenIds) {
  public static final Revocations NONE = new Revocations(0, 0, List.of(), List.of());
}
