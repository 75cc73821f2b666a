package io.tidemark.server.metadata;

import io.tidemark.protocol.codec.Codec;
import io.tidemark.protocol.codec.WireTag;
import io.tidemark.protocol.model.LogSettings;
import java.util.List;

/** The value of a record in the metadata log. Its encoding is a disk format. */
public sealed interface CatalogRecord {
  Codec<CatalogRecord> CODEC = Codec.of(CatalogRecord.class);

  /**
   * Creates a log whose id is the record's offset plus 1, unless the name is taken.
   *
   * @param foundingNonces the process nonces of the voters that were running; replaying the record founds nothing
   */
  @WireTag(1)
  record LogCreated(String name, long token, List<Integer> voters, List<Long> foundingNonces, LogSettings settings,
      long budgetBytes) implements CatalogRecord {}

  /** Removes a log from the catalog. */
  @WireTag(2)
  record LogDeleted(long logId) implements CatalogRecord {}
}
