package io.tidemark.protocol.model;

import java.util.Optional;

/**
 * The offsets from {@code fromOffset} up to {@code floorOffset}, which a reader can no longer get, and what replaces
 * them.
 *
 * @param snapshot a snapshot at or above the floor; absent only for a consumer evicted from a log without snapshots
 * @param kindMatches false if the consumer declared a snapshot kind and {@code snapshot} has another
 * @param decisionId the decision that evicted the consumer, or 0
 */
public record MissingRange(long fromOffset, long floorOffset, Optional<SnapshotInfo> snapshot, boolean kindMatches,
    long decisionId) {}
