package io.tidemark.protocol.block;

/**
 * Consecutive positions of a log that a proxy serves to its peers.
 *
 * @param endPosition the end of what the proxy holds
 * @param limitPosition the end of what it is fetching; equal to {@code endPosition} if the range does not grow
 */
public record BlockRange(long fromPosition, long endPosition, long limitPosition) {}
