package io.tidemark.server.security;

import io.tidemark.protocol.message.AccessChange;

/**
 * A committed change to grants or tokens, with who made it and when. Its encoding is a disk format.
 *
 * @param token identifies the request, so that a late retry cannot undo a later change
 * @param firstIndex that of the request, or 0 while the cluster has format 1
 */
public record AccessRecord(long token, String actor, long timeMillis, AccessChange change, long firstIndex) {}
