package io.tidemark.core.retention;

import io.tidemark.protocol.ShardNames;
import io.tidemark.protocol.message.Command;
import io.tidemark.protocol.message.ConsumerCommand;
import io.tidemark.protocol.message.SnapshotCommand;
import io.tidemark.protocol.model.RecordFilter;

/** Estimates the heap that a log's consumers and snapshot manifests take. */
public final class ConsumerMemory {
  private static final int FIXED_BYTES = 600;
  private static final int HEADER_BYTES = 128;
  /** A log with fewer manifests may always publish, because it needs new snapshots to free space. */
  private static final int MIN_REFUSED_MANIFEST_COUNT = 256;

  private ConsumerMemory() {}

  public static long estimateUsedBytes(RetentionState state) {
    return state.getData().consumers.values().stream()
        .mapToLong(consumer -> estimateBytes(consumer.name(), consumer.owner(), consumer.filter())
            + consumer.kafkaMetadata().map(String::length).orElse(0))
        .sum()
        + state.getSnapshots().listSnapshots().stream()
            .mapToLong(snapshot -> FIXED_BYTES + 2L * (snapshot.uri().length() + snapshot.actor().length())).sum();
  }

  /** Returns what {@code command} would add. */
  public static long estimateAddedBytes(RetentionState state, Command command) {
    if (command instanceof SnapshotCommand.PublishExternalSnapshot publish) {
      return state.getSnapshots().listSnapshots().size() < MIN_REFUSED_MANIFEST_COUNT ? 0
          : FIXED_BYTES + 2L * publish.uri().length();
    }
    if (!(command instanceof ConsumerCommand.RegisterConsumer register)
        || state.getData().consumers.containsKey(register.name())
        || state.getData().consumers.containsKey(ShardNames.formatName(register.name(), 0))) {
      return 0;
    }
    return Math.clamp(register.shardCount(), 1, RecordFilter.MAX_SHARD_COUNT)
        * estimateBytes(register.name(), register.owner(), register.filter());
  }

  private static long estimateBytes(String name, String owner, RecordFilter filter) {
    long sizeBytes = FIXED_BYTES + 2L * (name.length() + owner.length()) + filter.key().map(key -> key.length).orElse(0)
        + filter.keyPrefix().map(prefix -> prefix.length).orElse(0);
    for (var header : filter.headerValues().entrySet()) {
      sizeBytes += HEADER_BYTES + header.getKey().length() + header.getValue().length;
    }
    return sizeBytes;
  }
}
