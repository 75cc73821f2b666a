package io.tidemark.faulttests.run;

import io.tidemark.client.LogRecord;
import io.tidemark.client.ShardedConsumer;
import io.tidemark.faulttests.history.Event;
import io.tidemark.protocol.model.ConsumerInfo;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.zip.CRC32C;

/** Runs one instance of a sharded consumer per step. Some end without leaving, as a killed process does. */
final class ShardInstance implements Worker {
  static final String CONSUMER_NAME = "sharded";
  static final int SHARD_COUNT = 4;

  private static final int MAX_INSTANCE_MILLIS = 15_000;
  private static final double ABANDON_CHANCE = 0.2;

  private final Map<Integer, Long> epochs = new HashMap<>();

  @Override
  public void runStep(RecordingClient client, BooleanSupplier isRunning) {
    long endMicros = client.history.getTimeMicros() + 1_000L * client.random.nextInt(MAX_INSTANCE_MILLIS);
    try (ShardedConsumer instance = client.client.joinConsumer(client.logName, CONSUMER_NAME)) {
      while (isRunning.getAsBoolean() && client.history.getTimeMicros() < endMicros) {
        pollShards(client, instance);
        if (client.random.nextInt(10) == 0) {
          commitCheckpoints(client, instance);
        }
      }
      if (client.random.nextDouble() < ABANDON_CHANCE) {
        instance.suspend(0);
      }
    }
  }

  private void pollShards(RecordingClient client, ShardedConsumer instance) {
    long start = client.history.getTimeMicros();
    Map<Integer, List<LogRecord>> recordsByShard = new HashMap<>();
    instance.poll(RecordingClient.POLL_TIMEOUT)
        .forEach(record -> recordsByShard.computeIfAbsent(computeShard(record), _ -> new ArrayList<>()).add(record));
    Event.Interval time = client.history.measureSince(start);
    if (!instance.listShards().containsAll(recordsByShard.keySet())) {
      throw new IllegalStateException("got records of " + recordsByShard.keySet() + " with " + instance.listShards());
    }
    for (int shard : instance.listShards()) {
      ConsumerInfo opened = instance.getShardInfo(shard);
      if (epochs.getOrDefault(shard, 0L) != opened.epoch()) {
        epochs.put(shard, opened.epoch());
        client.history
            .writeEvent(new Event.ConsumerOpen(time, opened.name(), opened.epoch(), opened.checkpointOffset()));
      }
      List<LogRecord> records = recordsByShard.getOrDefault(shard, List.of());
      client.history.writeEvent(new Event.ShardRead(time, opened.name(), opened.epoch(), instance.getNextOffset(shard),
          records.stream().map(LogRecord::offset).toList(), records.stream()
              .map(record -> Digests.digestRecord(record.timestampMillis(), record.key(), record.value(),
                  record.headers()))
              .toList()));
    }
  }

  /** The consumer does not report which shards were fenced, so each outcome is unknown. */
  private static void commitCheckpoints(RecordingClient client, ShardedConsumer instance) {
    for (int shard : instance.listShards()) {
      ConsumerInfo opened = instance.getShardInfo(shard);
      client.history.writeEvent(new Event.Checkpoint(client.history.measureInstant(), opened.name(), opened.epoch(),
          instance.getNextOffset(shard), Event.Outcome.UNKNOWN));
    }
    instance.checkpoint();
  }

  private static int computeShard(LogRecord record) {
    byte[] key = record.key();
    if (key == null) {
      return (int) (record.offset() % SHARD_COUNT);
    }
    CRC32C checksum = new CRC32C();
    checksum.update(key);
    return (int) (checksum.getValue() % SHARD_COUNT);
  }
}
