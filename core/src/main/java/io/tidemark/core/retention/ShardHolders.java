package io.tidemark.core.retention;

import io.tidemark.protocol.ShardNames;

/** Reads which shards of a consumer an instance may be reading. */
public final class ShardHolders {
  private ShardHolders() {}

  /**
   * Returns whether shard {@code index} of {@code shardCount} is in this log, and no instance has ever opened it.
   * An instance that is cut off learns of neither an operator's checkpoint nor a repeated registration.
   */
  public static boolean isUnopened(RetentionState state, String consumerName, int index, int shardCount) {
    ConsumerRecord shard = state.getData().consumers.get(ShardNames.formatName(consumerName, index));
    return shard != null && shard.filter().shardCount() == shardCount
        && shard.ownership().isEmpty();
  }
}
