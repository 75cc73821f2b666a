package io.tidemark.archive;

import io.tidemark.protocol.codec.Codec;
import io.tidemark.protocol.model.ArchiveRef;
import io.tidemark.protocol.model.ObjectSlice;
import java.util.List;
import java.util.Optional;

/**
 * The content of an {@link ArchiveRef} above level 0.
 *
 * @param checkpointIndex at level 1, the index before the segment of which the object is a part
 * @param checkpoint at level 1, the state at {@code checkpointIndex} if the object begins there
 */
public record IndexNode(List<ArchiveRef> children, long checkpointIndex, Optional<ObjectSlice> checkpoint) {
  static final Codec<IndexNode> CODEC = Codec.of(IndexNode.class);
}
