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
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** One log with one consumer, whose instances run the loops of the manual in the background. */
final class ConsumerVariant implements AutoCloseable {
  static final String CONSUMER_NAME = "billing";
  static final String MATCHING_PREFIX = "eu";

  enum ReaderType {
    OPENED, JOINED, PROJECTION
  }

  enum Interface {
    JAVA, COMMAND_LINE, HTTP
  }

  /** Where the records are. An empty value stands for a log without an archive, or for readers without a proxy. */
  record Source(Optional<String> archiveUri, Optional<String> proxyAddress) {}

  /** A count of 0 stands for a log without partitions, or a consumer without key shards. */
  record Shape(Interface api, ReaderType type, int partitionCount, int shardCount, boolean isFiltered) {}

  record Delivery(int partition, long offset, String value) {}

  final Shape shape;
  final String logName;
  private final Queue<Delivery> deliveries = new ConcurrentLinkedQueue<>();
  private final Queue<ErrorCode> failureCodes = new ConcurrentLinkedQueue<>();
  private final TestCluster cluster;
  private final Source source;
  private final List<Thread> instances = new ArrayList<>();
  private final List<CommandInstance> commands = new ArrayList<>();
  private final Set<Thread> projectingInstances = ConcurrentHashMap.newKeySet();

  ConsumerVariant(TestCluster cluster, Source source, String logName, Shape shape) {
    this.cluster = cluster;
    this.source = source;
    this.logName = logName;
    this.shape = shape;
    Map<String, String> settings = new HashMap<>(Map.of("snapshot-policy", "position", "max-bytes", "4MiB"));
    source.archiveUri().ifPresent(uri -> settings.putAll(
        Map.of("archive-uri", uri, "archive-interval", "200ms", "segment-bytes", "4KiB", "retain-bytes", "4KiB")));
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
        .flatMap(isFiltered -> Stream.concat(Stream.of(Interface.values()).flatMap(api -> Stream.of(
            new Shape(api, ReaderType.OPENED, 0, 0, isFiltered), new Shape(api, ReaderType.OPENED, 2, 0, isFiltered),
            new Shape(api, ReaderType.JOINED, 0, 2, isFiltered), new Shape(api, ReaderType.JOINED, 2, 0, isFiltered),
            new Shape(api, ReaderType.JOINED, 2, 2, isFiltered))),
            Stream.of(new Shape(Interface.JAVA, ReaderType.PROJECTION, 0, isFiltered ? 1 : 0, isFiltered),
                new Shape(Interface.JAVA, ReaderType.PROJECTION, 0, 2, isFiltered))));
  }

  Queue<Delivery> getDeliveries() {
    commands.forEach(CommandInstance::consumeOutput);
    return deliveries;
  }

  /** Returns one for each instance that has ended by itself. */
  Queue<ErrorCode> getFailureCodes() {
    commands.forEach(CommandInstance::consumeOutput);
    return failureCodes;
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
    // Large records in entries of their own fill segments, which then leave the disks.
    String padding = source.archiveUri().isPresent() ? " ".repeat(1000) : "";
    for (String name : listPartitionNames()) {
      try (AppendSession session = cluster.client.openSession(name)) {
        for (int index = 0; index < recordCount; index++) {
          session.append(encodeText(keyPrefix + index), encodeText(value + padding));
          if (!padding.isEmpty()) {
            session.flush();
          }
        }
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
    return getFailureCodes().size() == instances.size() + commands.size();
  }

  /** Returns whether some records of each partition are only in the archive. */
  boolean hasLeftDisks() {
    return listPartitionNames().stream().allMatch(name -> cluster.admin.getLogStatus(name).replicas().stream()
        .allMatch(replica -> replica.status().filter(status -> status.localFloorOffset() > 0).isPresent()));
  }

  /** Returns false while an instance of a sharded projection has not had a shard. It may not have started yet. */
  boolean hasStartedProjections() {
    return shape.type() != ReaderType.PROJECTION || shape.shardCount() < 2
        || projectingInstances.size() == instances.size();
  }

  void startInstance() {
    if (shape.api() == Interface.COMMAND_LINE) {
      ProcessBuilder command =
          cluster.createCommand("read", logName, "--consumer", CONSUMER_NAME, "--commit", "--follow", "--json");
      if (shape.type() == ReaderType.JOINED) {
        command.command().add("--join");
      }
      source.proxyAddress().ifPresent(address -> command.command().add("--proxy=" + address));
      commands.add(new CommandInstance(command, this::recordLine));
      return;
    }
    Thread instance = new Thread(() -> {
      try {
        if (shape.api() == Interface.HTTP) {
          runHttpInstance();
        } else {
          runInstance(cluster.client);
        }
      } catch (TidemarkException e) {
        failureCodes.add(e.getCode());
      } catch (CancellationException | InterruptedException ignored) {
        // The test has ended.
      }
    });
    instances.add(instance);
    instance.start();
  }

  @Override
  public void close() {
    instances.forEach(Thread::interrupt);
    commands.forEach(CommandInstance::close);
  }

  @Override
  public String toString() {
    return shape.toString();
  }

  private void runHttpInstance() throws InterruptedException {
    var instance = new HttpInstance(cluster.httpUrl + "/logs/" + logName, this::recordLine);
    if (shape.type() == ReaderType.JOINED) {
      instance.runJoinLoop(CONSUMER_NAME);
    } else {
      instance.runReadLoop(CONSUMER_NAME, shape.partitionCount(),
          source.proxyAddress().map(address -> "&proxy=" + address).orElse(""));
    }
  }

  private void runInstance(TidemarkClient client) {
    ReadOptions readOptions = source.proxyAddress().map(ReadOptions.fromCheckpoint(CONSUMER_NAME)::proxy)
        .orElse(ReadOptions.fromCheckpoint(CONSUMER_NAME));
    if (shape.type() == ReaderType.OPENED) {
      try (PartitionedReader reader = client.openPartitionedConsumer(logName, readOptions.follow(true))) {
        while (!reader.isAtEnd()) {
          reader.poll(Duration.ofHours(1)).ifPresent(batch -> {
            batch.records().forEach(record -> recordDelivery(batch.partition(), record));
            reader.checkpoint(batch.partition(), batch.records().nextOffset());
          });
        }
      }
    } else if (shape.type() == ReaderType.JOINED) {
      try (ShardedConsumer consumer = client.joinConsumer(logName, readOptions)) {
        while (true) {
          consumer.poll(Duration.ofHours(1)).forEach(record -> recordDelivery(consumer.getPartition(), record));
          try {
            consumer.checkpoint();
          } catch (TidemarkException e) {
            if (e.getCode() != ErrorCode.DISK_FULL) {
              throw e;
            }
          }
        }
      }
    } else {
      var options = ProjectionOptions.of(logName, CONSUMER_NAME, "sums").withSnapshotInterval(Duration.ZERO);
      if (shape.shardCount() == 0) {
        new ProjectionRunner(client, options, new RecordingProjection()).run();
      } else {
        Thread instance = Thread.currentThread();
        new ShardedProjectionRunner(client, options, shard -> {
          projectingInstances.add(instance);
          return new RecordingProjection();
        }).run();
      }
    }
  }

  private void recordDelivery(int partition, LogRecord record) {
    deliveries
        .add(new Delivery(partition, record.offset(), new String(record.value(), StandardCharsets.UTF_8).strip()));
  }

  private void recordLine(JsonNode line) {
    if (line.has("error")) {
      failureCodes.add(ErrorCode.valueOf(line.get("error").asString()));
    } else if (line.has("value")) {
      deliveries.add(new Delivery(line.path("partition").asInt(0), line.get("offset").asLong(),
          line.get("value").asString().strip()));
    }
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
