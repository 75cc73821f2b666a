package io.tidemark.kafka;

import static io.tidemark.kafka.Requests.commitOffset;
import static io.tidemark.kafka.Requests.fetchRecords;
import static io.tidemark.kafka.Requests.listOffsetsOf;
import static io.tidemark.kafka.TestCluster.repeatUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.ConsumerRegistration;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Logs that had five records, and were restored to offset 2. All but one have got eight new records since. */
@Tag("long")
class RestoredLogTest {
  private static TestCluster cluster;
  private static String fetchedLog;
  private static String committedLog;
  private static String idleLog;

  @BeforeAll
  static void restoreNode(@TempDir Path directory) throws IOException {
    cluster = new TestCluster(directory, 1);
    fetchedLog = cluster.createLog(2);
    committedLog = cluster.createLog(2);
    idleLog = cluster.createLog(2);
    cluster.getAdmin().registerConsumer(committedLog, ConsumerRegistration.fromFloor("registered"));
    cluster.stopNode(1);
    Path data = directory.resolve("data-1");
    Path backup = directory.resolve("backup");
    try (Stream<Path> paths = Files.walk(data)) {
      for (Path path : paths.toList()) {
        Files.copy(path, backup.resolve(data.relativize(path)));
      }
    }
    cluster.startNode(1);
    List.of(fetchedLog, committedLog, idleLog).forEach(log -> cluster.appendRecords(log, 3));
    cluster.stopNode(1);
    Files.move(data, directory.resolve("discarded"));
    Files.move(backup, data);
    cluster.startNode(1);
    List.of(fetchedLog, committedLog).forEach(log -> cluster.appendRecords(log, 8));
    cluster.findCoordinator();
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void readerCrossesTheLostRange() throws IOException {
    long toOffset = getRangeEnd(fetchedLog);
    try (WireClient client = cluster.connectTo(1)) {
      List<Long> offsets = new ArrayList<>();
      while (offsets.size() < 10) {
        long offset = offsets.isEmpty() ? 0 : offsets.getLast() + 1;
        offsets.addAll(
            repeatUntil(() -> listOffsetsOf(fetchRecords(client, fetchedLog, offset)), found -> !found.isEmpty()));
      }

      assertThat(offsets).containsExactlyElementsOf(
          LongStream.concat(LongStream.range(0, 2), LongStream.range(toOffset, toOffset + 8)).boxed().toList());
    }
  }

  @Test
  void fetchInsideTheLostRangeGetsNoRecordAndThenAPolicyViolation() throws IOException {
    try (WireClient client = cluster.connectTo(1)) {
      var refused = repeatUntil(() -> {
        var partition = Requests.getPartition(client.<FetchResponseData>call(Requests.createFetch(fetchedLog, 5, 100)));
        assertThat(listOffsetsOf(partition)).isEmpty();
        return partition;
      }, partition -> partition.errorCode() != 0);

      assertThat(Errors.forCode(refused.errorCode())).isEqualTo(Errors.POLICY_VIOLATION);
    }
  }

  /** Kafka Streams restores a store until its position equals the end. */
  @Test
  void consumerReachesTheEndOfARangeThatNoRecordFollows() {
    var partition = new TopicPartition(idleLog, 0);
    long toOffset = getRangeEnd(idleLog);
    try (var consumer =
        new KafkaConsumer<>(Map.<String, Object>of("bootstrap.servers", cluster.getKafkaAddress(1).toString()),
            new ByteArrayDeserializer(), new ByteArrayDeserializer())) {
      consumer.assign(List.of(partition));
      consumer.seek(partition, 0);
      List<Long> offsets = new ArrayList<>();

      repeatUntil(() -> {
        consumer.poll(Duration.ofMillis(100)).forEach(record -> offsets.add(record.offset()));
        return consumer.position(partition);
      }, position -> position == toOffset);

      assertThat(offsets).containsExactly(0L, 1L);
      assertThat(consumer.endOffsets(List.of(partition))).containsEntry(partition, toOffset);
    }
  }

  @Test
  void refusesCommitsInsideTheLostRangeEvenAfterAResumption() throws IOException {
    long newOffset = getRangeEnd(committedLog) + 3;
    try (WireClient client = cluster.connectTo(1)) {
      Requests.identifyClient(client, "librdkafka");
      JoinGroupResponseData member =
          repeatUntil(() -> Requests.joinGroup(client, "members", committedLog), it -> it.errorCode() == 0);
      assertThat(commitOffset(client, "members", member, committedLog, 2)).isEqualTo(Errors.NONE);
      cluster.getAdmin().resumeConsumer(committedLog, "registered");

      assertThat(commitOffset(client, "members", member, committedLog, 5)).isEqualTo(Errors.POLICY_VIOLATION);
      assertThat(commitOffset(client, "absent", null, committedLog, 5)).isEqualTo(Errors.POLICY_VIOLATION);
      assertThat(commitOffset(client, "registered", null, committedLog, 5)).isEqualTo(Errors.POLICY_VIOLATION);

      assertThat(commitOffset(client, "members", member, committedLog, newOffset)).isEqualTo(Errors.NONE);
      assertThat(commitOffset(client, "absent", null, committedLog, newOffset)).isEqualTo(Errors.NONE);
      assertThat(commitOffset(client, "registered", null, committedLog, newOffset)).isEqualTo(Errors.NONE);
    }
  }

  private static long getRangeEnd(String logName) {
    return repeatUntil(() -> cluster.getAdmin().getLostRanges(logName).ranges(), ranges -> !ranges.isEmpty()).getFirst()
        .toOffset();
  }
}
