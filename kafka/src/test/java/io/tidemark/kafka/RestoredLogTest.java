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
import java.util.List;
import java.util.stream.Stream;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Logs that were restored to offset 2, and have grown to offset 10 since. */
@Tag("long")
class RestoredLogTest {
  private static TestCluster cluster;
  private static String fetchedLog;
  private static String committedLog;

  @BeforeAll
  static void restoreNode(@TempDir Path directory) throws IOException {
    cluster = new TestCluster(directory, 1);
    fetchedLog = cluster.createLog(2);
    committedLog = cluster.createLog(2);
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
    List.of(fetchedLog, committedLog).forEach(log -> cluster.appendRecords(log, 3));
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
  void servesAnOffsetAboveTheRestoreOnlyToTheConnectionThatReachedItUntilResumed() throws IOException {
    try (WireClient stale = cluster.connectTo(1); WireClient current = cluster.connectTo(1)) {
      for (long offset = 2; offset < 10;) {
        offset = listOffsetsOf(fetchRecords(current, fetchedLog, offset)).getLast() + 1;
      }
      assertThat(listOffsetsOf(fetchRecords(current, fetchedLog, 5))).startsWith(5L);
      var withheld = Requests.getPartition(stale.<FetchResponseData>call(Requests.createFetch(fetchedLog, 5, 100)));
      assertThat(listOffsetsOf(withheld)).isEmpty();
      assertThat(withheld.highWatermark()).isEqualTo(-1);

      assertThat(cluster.getAdmin().resumeKafkaReads(fetchedLog)).isTrue();
      assertThat(listOffsetsOf(fetchRecords(stale, fetchedLog, 5))).startsWith(5L);
      assertThat(cluster.getAdmin().resumeKafkaReads(fetchedLog)).isFalse();
    }
  }

  @Test
  void refusesCommitsAboveTheRestoreUntilTheLogOrTheConsumerIsResumed() throws IOException {
    try (WireClient client = cluster.connectTo(1)) {
      Requests.identifyClient(client, "librdkafka");
      JoinGroupResponseData member =
          repeatUntil(() -> Requests.joinGroup(client, "members", committedLog), it -> it.errorCode() == 0);
      assertThat(commitOffset(client, "members", member, committedLog, 2)).isEqualTo(Errors.NONE);
      assertThat(commitOffset(client, "members", member, committedLog, 5)).isEqualTo(Errors.POLICY_VIOLATION);
      assertThat(commitOffset(client, "absent", null, committedLog, 5)).isEqualTo(Errors.POLICY_VIOLATION);

      cluster.getAdmin().resumeConsumer(committedLog, "registered");
      assertThat(commitOffset(client, "registered", null, committedLog, 5)).isEqualTo(Errors.NONE);

      cluster.getAdmin().resumeKafkaReads(committedLog);
      assertThat(commitOffset(client, "members", member, committedLog, 5)).isEqualTo(Errors.NONE);
      assertThat(commitOffset(client, "absent", null, committedLog, 5)).isEqualTo(Errors.NONE);
    }
  }
}
