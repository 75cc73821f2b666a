package io.tidemark.core.retention;

import io.tidemark.protocol.message.RetentionResponse;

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
}
