package io.tidemark.kafka;

import static io.tidemark.kafka.Requests.commitOffset;
import static io.tidemark.kafka.Requests.createFetch;
import static io.tidemark.kafka.Requests.fetchCommitted;
import static io.tidemark.kafka.Requests.fetchRecords;
import static io.tidemark.kafka.Requests.getPartition;
import static io.tidemark.kafka.Requests.listOffsetsOf;
import static io.tidemark.kafka.TestCluster.repeatUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.ConsumerRegistration;
import io.tidemark.protocol.model.ConsumerInfo;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** Readers whose position belongs to a deleted log, or to records that a restore has discarded. */
@ExtendWith(SharedCluster.class)
@Tag("long")
class DiscardedHistoryTest {
  private static final String GROUP = "indexer";

  private TestCluster cluster;
  private String log;
  private WireClient client;

  @BeforeEach
  void createLog(TestCluster sharedCluster) {
    cluster = sharedCluster;
    log = cluster.createLog(3);
    client = cluster.connectTo(1);
  }

  @AfterEach
  void disconnect() throws IOException {
    client.close();
  }

  @Test
  void readerAtTheEndOfADeletedLogContinuesWithTheFirstRecordOfTheNewOne() throws IOException {
    assertThat(listOffsetsOf(fetchRecords(client, log, 2))).containsExactly(2L);
    recreateLogAtItsEnd();

    assertThat(repeatUntil(() -> listOffsetsOf(fetchRecords(client, log, 3)), it -> !it.isEmpty())).startsWith(3L);
    try (WireClient other = cluster.connectTo(1)) {
      assertThat(listOffsetsOf(fetchRecords(other, log, 3))).startsWith(3L);
      assertThat(fetchRecords(other, log, 2).errorCode()).isEqualTo(Errors.POLICY_VIOLATION.code());
      assertThat(listOffsetsOf(fetchRecords(other, log, 0))).startsWith(3L);
    }
    assertThat(cluster.getAdmin().getOffsets(log).floorOffset()).isEqualTo(3);
  }

  @Test
  void newGroupStartsAtTheFirstOffsetOfARecreatedLog() {
    recreateLogAtItsEnd();

    repeatUntil(() -> fetchCommitted(client, GROUP, log).committedOffset(), offset -> offset == 3);
    assertThat(commitOffset(client, GROUP, null, log, 0)).isEqualTo(Errors.NONE);
    assertThat(fetchCommitted(client, GROUP, log).committedOffset()).isEqualTo(3);
    assertThat(commitOffset(client, GROUP, null, log, 5)).isEqualTo(Errors.NONE);
  }

  @Test
  void acceptsTheCommitOfAReaderThatContinuesInARecreatedLog() {
    assertThat(commitOffset(client, GROUP, null, log, 3)).isEqualTo(Errors.NONE);
    cluster.getAdmin().unregisterConsumer(log, GROUP);
    recreateLogAtItsEnd();

    assertThat(repeatUntil(() -> commitOffset(client, GROUP, null, log, 2),
        error -> error != Errors.UNKNOWN_TOPIC_OR_PARTITION)).isEqualTo(Errors.POLICY_VIOLATION);
    assertThat(commitOffset(client, GROUP, null, log, 5)).isEqualTo(Errors.NONE);
    assertThat(fetchCommitted(client, GROUP, log).committedOffset()).isEqualTo(5);
  }

  @Test
  void registersAGroupThatJoinsOnAConnectionThatHasUsedTheDeletedLog() {
    assertThat(fetchCommitted(client, GROUP, log).committedOffset()).isZero();
    recreateLogAtItsEnd();

    assertThat(Requests.joinGroup(client, "group-of-" + log, log).errorCode()).isZero();
    assertThat(cluster.getAdmin().listConsumers(log)).extracting(ConsumerInfo::checkpointOffset).containsExactly(3L);
  }

  @Test
  void findsATimestampOnAConnectionThatHasUsedTheDeletedLog() {
    assertThat(Requests.findOffset(client, log, 1).offset()).isZero();
    recreateLogAtItsEnd();

    assertThat(Requests.findOffset(client, log, 1).offset()).isEqualTo(3);
  }

  @Test
  void servesNoRecordAtAPositionOfADeletedLog() {
    assertThat(listOffsetsOf(fetchRecords(client, log, 2))).containsExactly(2L);
    recreateLog();

    for (int attempt = 0; attempt < 3; attempt++) {
      var partition = fetchWithoutWaiting(3);
      assertThat(partition.errorCode()).as("an error would send the client to another node").isZero();
      assertThat(listOffsetsOf(partition)).isEmpty();
    }
    assertThat(listOffsetsOf(repeatUntil(() -> fetchRecords(client, log, 0), it -> it.errorCode() == 0)))
        .startsWith(0L);
    assertThat(listOffsetsOf(fetchRecords(client, log, 3))).startsWith(3L);
  }

  @Test
  void servesAReaderThatReturnsAfterReadingTheNewLogOnAnotherConnection() throws IOException {
    cluster.appendRecords(log, 4);
    assertThat(listOffsetsOf(fetchRecords(client, log, 6))).containsExactly(6L);
    recreateLog();
    try (WireClient other = cluster.connectTo(1)) {
      long offset = 0;
      while (offset < 5) {
        offset = listOffsetsOf(fetchRecords(other, log, offset)).getLast() + 1;
      }
    }
    cluster.appendRecords(log, 1);

    assertThat(repeatUntil(() -> listOffsetsOf(fetchWithoutWaiting(5)), it -> !it.isEmpty())).containsExactly(5L);
  }

  @Test
  void servesAPositionThatWasBeyondTheEndOnlyIfItIsACheckpoint() {
    assertThat(fetchWithoutWaiting(4).errorCode()).isEqualTo(Errors.OFFSET_NOT_AVAILABLE.code());
    cluster.appendRecords(log, 2);
    assertThat(listOffsetsOf(getPartition(client.<FetchResponseData>call(createFetch(log, 4, 200))))).isEmpty();

    cluster.getAdmin().registerConsumer(log, ConsumerRegistration.fromOffset(GROUP, 4));
    assertThat(listOffsetsOf(fetchRecords(client, log, 4))).containsExactly(4L);
  }

  @Test
  void refusesACommitOfAPositionOfADeletedLog() {
    assertThat(fetchCommitted(client, GROUP, log).committedOffset()).isZero();
    recreateLog();

    assertThat(repeatUntil(() -> commitOffset(client, GROUP, null, log, 3),
        error -> error != Errors.UNKNOWN_TOPIC_OR_PARTITION)).isEqualTo(Errors.POLICY_VIOLATION);
    assertThat(fetchCommitted(client, GROUP, log).committedOffset()).isZero();
    assertThat(commitOffset(client, GROUP, null, log, 3)).isEqualTo(Errors.NONE);
  }

  @Test
  void refusesACommitOfAPositionThatWasBeyondTheEnd() {
    assertThat(commitOffset(client, GROUP, null, log, 4)).isEqualTo(Errors.POLICY_VIOLATION);
    cluster.appendRecords(log, 2);
    for (long offset : List.of(4L, 5L)) {
      assertThat(commitOffset(client, GROUP, null, log, offset)).isEqualTo(Errors.POLICY_VIOLATION);
    }
    assertThat(fetchCommitted(client, GROUP, log).committedOffset()).isZero();
    assertThat(commitOffset(client, GROUP, null, log, 5)).isEqualTo(Errors.NONE);
  }

  private FetchResponseData.PartitionData fetchWithoutWaiting(long offset) {
    return getPartition(client.<FetchResponseData>call(createFetch(log, offset, 0)));
  }

  private void recreateLog() {
    cluster.getAdmin().deleteLog(log);
    cluster.getAdmin().createLog(log, Map.of("max-bytes", "1MiB"), 0);
    cluster.appendRecords(log, 5);
  }

  private void recreateLogAtItsEnd() {
    cluster.getAdmin().deleteLog(log);
    cluster.getAdmin().createLog(log, Map.of("max-bytes", "1MiB"));
    cluster.appendRecords(log, 5);
  }
}
