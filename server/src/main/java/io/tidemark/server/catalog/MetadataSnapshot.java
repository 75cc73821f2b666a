package io.tidemark.server.catalog;

import io.tidemark.protocol.codec.Codec;
import io.tidemark.server.security.AccessStore;

/**
 * Everything that a prefix of the metadata log has built. Its encoding is a disk format.
 *
 * @param access the grants and tokens, as {@link AccessStore#encodePolicy} returns them
 * @param leaderEpochId that of the last record that the catalog covers, or 0
 */
@SuppressWarnings("ArrayRecordComponent") // Snapshots are only encoded, never compared.
public record MetadataSnapshot(Catalog.Image catalog, byte[] access, long leaderEpochId) {
  public static final Codec<MetadataSnapshot> CODEC = Codec.of(MetadataSnapshot.class);
}
