package io.tidemark.server.read;

import org.jspecify.annotations.Nullable;

/**
 * A subscription's one read in progress.
 *
 * @param offset the lowest offset that it needs
 * @param fetch the request for blocks that the read continues, if any
 */
record PendingRead(Subscription subscription, long offset, BlockCursor.@Nullable Fetch fetch, int maxBytes) {}
