package io.tidemark.core.retention;

import io.tidemark.protocol.ShardNames;
import io.tidemark.protocol.message.Command;
import io.tidemark.protocol.message.ConsumerCommand;
import io.tidemark.protocol.message.SnapshotCommand;
import io.tidemark.protocol.model.RecordFilter;
import io.tidemark.protocol.model.SnapshotInfo;
import java.util.List;

/** Estimates the heap that a log's consumers, their declarations and its snapshot manifests take. */
public final class ConsumerMemory {
  private static final int FIXED_BYTES = 600;
  private static final int DECLARATION_BYTES = 100;
  private static final int HEADER_BYTES = 128;
  /** A kind that a cut needs may always have this many manifests, so that a full log keeps its way out. */
  private static final int MIN_MANIFESTS_PER_KIND = 4;
  /** A Kafka commit may always have this much metadata, which covers that of Kafka Streams. */
  private static final int MIN_METADATA_LENGTH = 256;

  private ConsumerMemory() {}

  public static long estimateUsedBytes(RetentionState state) {
    RetentionData data = state.getData();
    long consumerBytes = data.consumers.values().stream()
        .mapToLong(consumer -> estimateBytes(consumer.name(), consumer.owner(), consumer.filter())
            + 2L * consumer.kafkaMetadata().map(String::length).orElse(0))
        .sum();
    long declarationBytes = data.declarations.listDeclarations().stream().mapToLong(declaration -> DECLARATION_BYTES
        + declaration.name().length() + estimateFilterBytes(declaration.filter())).sum();
    return consumerBytes + declarationBytes + data.snapshots.listSnapshots().stream()
        .mapToLong(snapshot -> FIXED_BYTES + 2L * (snapshot.uri().length() + snapshot.actor().length())).sum();
  }

  /** Returns what {@code command} would add, or 0 if it must not be refused for that. */
  public static long estimateAddedBytes(RetentionState state, Command command) {
    RetentionData data = state.getData();
    return switch (command) {
      case ConsumerCommand.RegisterConsumer register when !data.consumers.containsKey(register.name())
          && !data.consumers.containsKey(ShardNames.formatName(register.name(), 0)) ->
          Math.clamp(register.shardCount(), 1, RecordFilter.MAX_SHARD_COUNT)
              * estimateBytes(register.name(), register.owner(), register.filter());
      case ConsumerCommand.DeclareConsumer declare when !data.declarations.containsName(declare.name()) ->
          DECLARATION_BYTES + declare.name().length();
      case ConsumerCommand.CheckpointCommand checkpoint when checkpoint.kafkaCommit().isPresent() ->
          estimateMetadataGrowth(data, checkpoint.name(), checkpoint.kafkaCommit().get().metadata());
      case SnapshotCommand.PublishExternalSnapshot publish when addsOptionalManifest(data, publish.kind()) ->
          FIXED_BYTES + 2L * publish.uri().length();
      case SnapshotCommand.BeginSnapshot begin when addsOptionalManifest(data, begin.kind()) -> FIXED_BYTES;
      default -> 0;
    };
  }

  /** A registration or declaration on partition 0 is copied to every other, so it is refused before it changes any. */
  public static int countAffectedPartitions(RetentionState state, Command command) {
    return (command instanceof ConsumerCommand.RegisterConsumer register && !register.isPartitionOnly()
        || command instanceof ConsumerCommand.DeclareConsumer) && state.getData().isFirstPartition()
            ? state.getData().descriptor.partitionCount() : 1;
  }

  private static long estimateMetadataGrowth(RetentionData data, String consumerName, String metadata) {
    ConsumerRecord consumer = data.consumers.get(consumerName);
    int storedLength = consumer == null ? 0 : consumer.kafkaMetadata().map(String::length).orElse(0);
    return 2L * Math.max(0, metadata.length() - Math.max(MIN_METADATA_LENGTH, storedLength));
  }

  /** Returns whether a snapshot would neither replace another, nor be one of the first few of a needed kind. */
  private static boolean addsOptionalManifest(RetentionData data, String requestedKind) {
    String kind = requestedKind.isEmpty() ? SnapshotInfo.DEFAULT_KIND : requestedKind;
    List<SnapshotInfo> snapshots = data.snapshots.listSnapshots();
    long kindCount = snapshots.stream().filter(snapshot -> snapshot.kind().equals(kind)).count();
    boolean isNeeded = snapshots.size() < MIN_MANIFESTS_PER_KIND || snapshots.getLast().kind().equals(kind)
        || data.budget.settings().snapshotKinds().contains(kind)
        || data.consumers.values().stream().anyMatch(consumer -> consumer.snapshotKind().equals(kind));
    return kindCount < data.budget.settings().snapshotsPerKind() && !(isNeeded && kindCount < MIN_MANIFESTS_PER_KIND);
  }

  private static long estimateBytes(String name, String owner, RecordFilter filter) {
    return FIXED_BYTES + 2L * (name.length() + owner.length()) + estimateFilterBytes(filter);
  }

  private static long estimateFilterBytes(RecordFilter filter) {
    long sizeBytes =
        (long) filter.key().map(key -> key.length).orElse(0)
            + filter.keyPrefix().map(prefix -> prefix.length).orElse(0);
    for (var header : filter.headerValues().entrySet()) {
      sizeBytes += HEADER_BYTES + header.getKey().length() + header.getValue().length;
    }
    return sizeBytes;
  }
}
