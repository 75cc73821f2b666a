package io.tidemark.protocol.model;

import java.util.Optional;

/**
 * A leadership whose records begin at {@code firstOffset}. Its encoding is a disk format.
 *
 * @param previousId present in the record of a possible restore: the id of the last leadership before it
 */
public record LeaderEpoch(long firstOffset, long leaderEpochId, Optional<Long> previousId) {}
