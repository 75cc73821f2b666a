package io.tidemark.examples;

import io.tidemark.client.AppendSession;
import io.tidemark.client.ConsumerRegistration;
import io.tidemark.client.LogRecord;
import io.tidemark.client.PartitionedReader;
import io.tidemark.client.Projection;
import io.tidemark.client.ProjectionOptions;
import io.tidemark.client.ProjectionRunner;
import io.tidemark.client.ReadOptions;
import io.tidemark.client.ShardedConsumer;
import io.tidemark.client.ShardedProjectionRunner;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.TidemarkException;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.Partitions;
import io.tidemark.protocol.model.ConsumerInfo;
import io.tidemark.protocol.model.RecordFilter;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** One log with one consumer, whose instances run the loop of the user guide on their own threads. */
final class ConsumerVariant implements AutoCloseable {
  static final String CONSUMER_NAME = "billing";
  static final String MATCHING_PREFIX = "eu";

  enum ReaderType {
    OPENED, JOINED, PROJECTION
  }

  /** A count of 0 stands for a log without partitions, or a consumer without key shards. */
  record Shape(ReaderType type, int partitionCount, int shardCount, boolean isFiltered) {}

  record Delivery(int partition, long offset, String value) {}

  final Shape shape;
  final String logName;
  final Queue<Delivery> deliveries = new ConcurrentLinkedQueue<>();
  /** One for each instance that has ended by itself. */
  final Queue<ErrorCode> failureCodes = new ConcurrentLinkedQueue<>();
  private final TestCluster cluster;
  private final List<Thread> instances = new ArrayList<>();

  ConsumerVariant(TestCluster cluster, String logName, Shape shape) {
    this.cluster = cluster;
    this.logName = logName;
    this.shape = shape;
    Map<String, String> settings = Map.of("snapshot-policy", "position", "max-bytes", "4MiB");
    if (shape.partitionCount() == 0) {
      cluster.admin.createLog(logName, settings);
    } else {
      cluster.admin.createPartitionedLog(logName, shape.partitionCount(), settings);
    }
    registerConsumer(shape.isFiltered());
  }

  /** Returns each combination that the client supports. */
  static Stream<Shape> streamShapes() {
    return Stream.of(false, true)
        .flatMap(isFiltered -> Stream.of(new Shape(ReaderType.OPENED, 0, 0, isFiltered),
            new Shape(ReaderType.OPENED, 2, 0, isFiltered), new Shape(ReaderType.JOINED, 0, 2, isFiltered),
            new Shape(ReaderType.JOINED, 2, 0, isFiltered), new Shape(ReaderType.JOINED, 2, 2, isFiltered),
            new Shape(ReaderType.PROJECTION, 0, isFiltered ? 1 : 0, isFiltered),
            new Shape(ReaderType.PROJECTION, 0, 2, isFiltered)));
  }

  void registerConsumer(boolean isFiltered) {
    cluster.admin.registerConsumer(logName,
        ConsumerRegistration.fromFloor(CONSUMER_NAME).withShardCount(shape.shardCount()).withFilter(
            isFiltered ? RecordFilter.ALL.withKeyPrefix(encodeText(MATCHING_PREFIX)) : RecordFilter.ALL));
  }

  List<String> listPartitionNames() {
    return shape.partitionCount() == 0 ? List.of(logName)
        : IntStream.range(0, shape.partitionCount()).mapToObj(index -> Partitions.formatName(logName, index)).toList();
  }

  /** Appends {@code recordCount} records with different keys to each partition. */
  void appendRecords(String keyPrefix, String value, int recordCount) {
    for (String name : listPartitionNames()) {
      try (AppendSession session = cluster.client.openSession(name)) {
        IntStream.range(0, recordCount)
            .forEach(index -> session.append(encodeText(keyPrefix + index), encodeText(value)));
      }
    }
  }

  List<ConsumerInfo> listConsumers() {
    return listPartitionNames().stream().flatMap(name -> cluster.admin.listConsumers(name).stream()).toList();
  }

  boolean hasCheckpoint(long offset) {
    return listConsumers().stream().allMatch(consumer -> consumer.checkpointOffset() == offset);
  }

  boolean hasEnded() {
    return failureCodes.size() == instances.size();
  }

  void startInstance() {
    Thread instance = new Thread(() -> {
      try {
        runInstance(cluster.client);
      } catch (TidemarkException e) {
        failureCodes.add(e.getCode());
      } catch (CancellationException ignored) {
        // The test has ended.
      }
    });
    instances.add(instance);
    instance.start();
  }

  @Override
  public void close() {
    instances.forEach(Thread::interrupt);
  }

  @Override
  public String toString() {
    return shape.toString();
  }

  private void runInstance(TidemarkClient client) {
    if (shape.type() == ReaderType.OPENED) {
      try (PartitionedReader reader =
          client.openPartitionedConsumer(logName, ReadOptions.fromCheckpoint(CONSUMER_NAME).follow(true))) {
        while (!reader.isAtEnd()) {
          reader.poll(Duration.ofHours(1)).ifPresent(batch -> {
            batch.records().forEach(record -> recordDelivery(batch.partition(), record));
            reader.checkpoint(batch.partition(), batch.records().nextOffset());
          });
        }
      }
    } else if (shape.type() == ReaderType.JOINED) {
      try (ShardedConsumer consumer = client.joinConsumer(logName, CONSUMER_NAME)) {
        while (true) {
          consumer.poll(Duration.ofHours(1)).forEach(record -> recordDelivery(consumer.getPartition(), record));
          consumer.checkpoint();
        }
      }
    } else {
      var options = ProjectionOptions.of(logName, CONSUMER_NAME, "sums").withSnapshotInterval(Duration.ZERO);
      if (shape.shardCount() == 0) {
        new ProjectionRunner(client, options, new RecordingProjection()).run();
      } else {
        new ShardedProjectionRunner(client, options, shard -> new RecordingProjection()).run();
      }
    }
  }

  private void recordDelivery(int partition, LogRecord record) {
    deliveries.add(new Delivery(partition, record.offset(), new String(record.value(), StandardCharsets.UTF_8)));
  }

  private static byte[] encodeText(String text) {
    return text.getBytes(StandardCharsets.UTF_8);
  }

  private final class RecordingProjection implements Projection {
    @Override
    public void applyRecord(LogRecord record) {
      recordDelivery(0, record);
    }

    @Override
    public void writeSnapshot(OutputStream output) {}

    @Override
    public void restoreSnapshot(long offset, InputStream input) {}
  }
}
