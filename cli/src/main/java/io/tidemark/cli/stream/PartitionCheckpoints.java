package io.tidemark.cli.stream;

import io.tidemark.client.PartitionTasks;
import io.tidemark.client.PartitionedReader;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;

/** The checkpoints of {@code read --commit} on a partitioned log that are not known to be committed. */
final class PartitionCheckpoints {
  private record Checkpoint(long offset, CompletableFuture<Long> result) {}

  private final PartitionedReader reader;
  private final Map<Integer, Checkpoint> pendingByPartition = new HashMap<>();

  PartitionCheckpoints(PartitionedReader reader) {
    this.reader = reader;
  }

  void startCheckpoint(int partition, long offset) {
    pendingByPartition.put(partition, new Checkpoint(offset, reader.checkpointAsync(partition, offset)));
  }

  /** A checkpoint that failed during an outage is repeated, even if its partition gets no more records. */
  void repeatFailedCheckpoints() {
    pendingByPartition.values().removeIf(checkpoint -> checkpoint.result().state() == Future.State.SUCCESS);
    pendingByPartition.replaceAll((partition, checkpoint) -> checkpoint.result().isCompletedExceptionally()
        ? new Checkpoint(checkpoint.offset(), reader.checkpointAsync(partition, checkpoint.offset()))
        : checkpoint);
  }

  void awaitCheckpoints() {
    List<Map.Entry<Integer, Checkpoint>> pending = List.copyOf(pendingByPartition.entrySet());
    PartitionTasks.runAll(pending.size(), index -> {
      reader.checkpoint(pending.get(index).getKey(), pending.get(index).getValue().offset());
      return index;
    });
  }
}
