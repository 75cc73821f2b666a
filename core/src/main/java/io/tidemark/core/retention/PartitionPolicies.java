package io.tidemark.core.retention;

import io.tidemark.protocol.FormatVersion;
import io.tidemark.protocol.message.ConsumerResponse;
import io.tidemark.protocol.message.RetentionResponse;
import java.util.List;
import java.util.Optional;

/** Reads what a partition knows about its whole log. */
public final class PartitionPolicies {
  private PartitionPolicies() {}

  public static RetentionResponse.LogPolicy getLogPolicy(RetentionState state) {
    return new RetentionResponse.LogPolicy(state.getSettings(), state.getData().declarations.listDeclarations());
  }

  /** Returns whether a consumer of the whole log holds this partition's floor without being registered here. */
  public static boolean hasPendingConsumer(RetentionState state) {
    return state.getData().streamPendingConsumers().findAny().isPresent();
  }

  /**
   * Describes the consumer {@code name}, or all its shards. Returns empty before format 4, because a client puts the
   * changes into a position token that a node of format 3 cannot parse.
   */
  public static Optional<ConsumerResponse.ConsumerChanges> findChanges(RetentionState state, String name,
      int clusterFormat) {
    RetentionData data = state.getData();
    if (Math.max(clusterFormat, data.formatVersion) < FormatVersion.V4) {
      return Optional.empty();
    }
    List<ConsumerRecord> consumers = Optional.ofNullable(data.consumers.get(name)).map(List::of)
        .orElseGet(() -> ShardSet.findShards(data, name).shards());
    return Optional.of(new ConsumerResponse.ConsumerChanges(
        consumers.stream().flatMap(consumer -> consumer.ownership().stream()).anyMatch(PartitionPolicies::isTakenOver),
        consumers.stream().mapToLong(ConsumerRecord::evictionDecisionId).max().orElse(0)));
  }

  /** The checkpoints of a reader that has not opened the consumer outdate no position token. */
  private static boolean isTakenOver(Ownership ownership) {
    return ownership.holder() != Ownership.Holder.READER || ownership.takeoverEndOffset() > 0
        || ownership.epochUse().awaitsReader();
  }
}
