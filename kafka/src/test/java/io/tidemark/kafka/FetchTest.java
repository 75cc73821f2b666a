package io.tidemark.kafka;

import static io.tidemark.kafka.Requests.EARLIEST;
import static io.tidemark.kafka.Requests.allocateProducerId;
import static io.tidemark.kafka.Requests.createBatch;
import static io.tidemark.kafka.Requests.createBatchAt;
import static io.tidemark.kafka.Requests.createFetch;
import static io.tidemark.kafka.Requests.fetchRecords;
import static io.tidemark.kafka.Requests.findOffset;
import static io.tidemark.kafka.Requests.getPartition;
import static io.tidemark.kafka.Requests.listOffsetsOf;
import static io.tidemark.kafka.Requests.produceBatch;
import static io.tidemark.kafka.TestCluster.repeatUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.AppendSession;
import io.tidemark.client.LogReader;
import io.tidemark.client.ReadOptions;
import io.tidemark.protocol.model.SnapshotInfo;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.DescribeConfigsResponseData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@ExtendWith(SharedCluster.class)
class FetchTest {
  private TestCluster cluster;
  private String log;
  private WireClient client;

  @BeforeEach
  void createLog(TestCluster sharedCluster) {
    cluster = sharedCluster;
    log = cluster.createLog(10);
    client = cluster.connectTo(1);
  }

  @AfterEach
  void disconnect() throws IOException {
    client.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"none", "gzip", "snappy", "lz4", "zstd"})
  void servesTheProducersBytesUnconverted(String codec) {
    MemoryRecords batch = MemoryRecords.withIdempotentRecords(Compression.of(codec).build(), allocateProducerId(client),
        (short) 0, 0, new SimpleRecord(7, Utils.utf8("key"), Utils.utf8("value".repeat(100))));
    assertThat(produceBatch(client, log, batch).baseOffset()).isEqualTo(10);

    ByteBuffer expected = batch.buffer().slice().putLong(0, 10);
    assertThat(((MemoryRecords) fetchRecords(client, log, 10).records()).buffer()).isEqualTo(expected);
    try (LogReader reader = cluster.getClient().openReader(log, ReadOptions.fromOffset(10))) {
      assertThat(reader.poll(Duration.ofSeconds(20)).iterator().next().value()).asString()
          .isEqualTo("value".repeat(100));
    }
  }

  @Test
  void failsAReadBelowTheFloorAndPublishesTheSnapshot() {
    SnapshotInfo snapshot = cluster.trimLog(log, 5);
    for (long offset : List.of(4L, 0L, -1L, -2L)) {
      var partition = fetchRecords(client, log, offset);
      assertThat(partition.errorCode()).isEqualTo(Errors.POLICY_VIOLATION.code());
      assertThat(listOffsetsOf(partition)).isEmpty();
    }
    assertThat(findOffset(client, log, 1).errorCode()).isEqualTo(Errors.POLICY_VIOLATION.code());

    DescribeConfigsResponseData response = client.call(new DescribeConfigsRequestData().setResources(List
        .of(new DescribeConfigsRequestData.DescribeConfigsResource().setResourceType((byte) 2).setResourceName(log))));
    assertThat(response.results().getFirst().configs()).extracting(it -> it.name() + "=" + it.value())
        .contains("tidemark.floor.offset=5",
            "tidemark.snapshot=id:" + snapshot.snapshotId() + " offset:5 kind:default");
  }

  @Test
  void startsAReaderWithoutAGroupAtTheFloorAndHoldsNothingForIt() {
    cluster.trimLog(log, 5);
    assertThat(findOffset(client, log, EARLIEST).offset()).isEqualTo(5);
    assertThat(listOffsetsOf(fetchRecords(client, log, 5))).startsWith(5L);
    assertThat(cluster.getAdmin().listConsumers(log)).isEmpty();
  }

  @Test
  void waitsAndThenReportsAnOffsetBeyondTheEndAsNotAvailable() {
    long startNanos = System.nanoTime();
    var partition = getPartition(client.<FetchResponseData>call(createFetch(log, 11, 100)));
    assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThanOrEqualTo(Duration.ofMillis(100));
    assertThat(partition.errorCode()).isEqualTo(Errors.OFFSET_NOT_AVAILABLE.code());
    assertThat(partition.highWatermark()).isEqualTo(-1);
  }

  @Test
  void answersAWaitingFetchWhenARecordIsCommitted() {
    var empty = getPartition(client.<FetchResponseData>call(createFetch(log, 10, 0)));
    assertThat(empty.highWatermark()).isEqualTo(10);
    assertThat(listOffsetsOf(empty)).isEmpty();

    client.send(createFetch(log, 10, 60_000));
    cluster.appendRecords(log, 1);
    assertThat(listOffsetsOf(getPartition(client.<FetchResponseData>receive()))).containsExactly(10L);
  }

  @Test
  void returnsLargePartsOfABacklogAmongManyPartitionsWithoutRecords() {
    try (AppendSession session = cluster.getClient().openSession(log)) {
      for (int count = 0; count < 200; count++) {
        session.append(null, new byte[16_000]).join();
      }
    }
    FetchRequestData request = createFetch(log, 10, 20_000);
    List<FetchRequestData.FetchPartition> partitions = new ArrayList<>(request.topics().getFirst().partitions());
    while (partitions.size() < 512) {
      partitions.add(new FetchRequestData.FetchPartition().setPartition(partitions.size()));
    }
    request.topics().getFirst().setPartitions(partitions);
    FetchRequestData.FetchPartition backlog = partitions.getFirst();

    int maxRecordCount = 0;
    for (int fetchCount = 0; backlog.fetchOffset() < 210; fetchCount++) {
      assertThat(fetchCount).as("fetches up to offset %s", backlog.fetchOffset()).isLessThan(10_000);
      int recordCount = listOffsetsOf(getPartition(client.<FetchResponseData>call(request))).size();
      maxRecordCount = Math.max(maxRecordCount, recordCount);
      backlog.setFetchOffset(backlog.fetchOffset() + recordCount);
    }

    // An equal share of the read-ahead holds five records.
    assertThat(maxRecordCount).isGreaterThan(10);
  }

  @Test
  void returnsOneBatchIfTheLimitIsSmallerAndFollowsSeeks() {
    for (long offset : List.of(0L, 1L, 2L, 2L, 8L, 3L, 4L)) {
      FetchResponseData response = client.call(createFetch(log, offset, 20_000).setMaxBytes(1));
      assertThat(listOffsetsOf(getPartition(response))).containsExactly(offset);
    }
  }

  @Test
  void readsMoreThanItsCreditWithoutAGap() {
    long producerId = allocateProducerId(client);
    for (int sequence = 0; sequence < 200; sequence += 2) {
      produceBatch(client, log, createBatch(producerId, 0, sequence, "x".repeat(2_000), "y"));
    }
    List<Long> offsets = new ArrayList<>();
    while (offsets.size() < 210) {
      FetchRequestData request = createFetch(log, offsets.size(), 20_000);
      request.topics().getFirst().partitions().getFirst().setPartitionMaxBytes(5_000);
      var partition = getPartition(client.<FetchResponseData>call(request));
      assertThat(partition.records().sizeInBytes()).isBetween(1, 5_000);
      offsets.addAll(listOffsetsOf(partition));
    }
    assertThat(offsets).isEqualTo(LongStream.range(0, 210).boxed().toList());
  }

  @Test
  void reportsTheCurrentHighWatermarkWhileTheReadAheadIsFull() {
    long producerId = allocateProducerId(client);
    FetchRequestData request = createFetch(log, 10, 0);
    request.topics().getFirst().partitions().getFirst().setPartitionMaxBytes(1);
    client.call(request);
    for (int sequence = 0; sequence < 5; sequence++) {
      produceBatch(client, log, createBatch(producerId, 0, sequence, "x".repeat(20_000)));
    }
    assertThat(getPartition(client.<FetchResponseData>call(request)).highWatermark()).isEqualTo(15);
  }

  @Test
  void findsTheFirstRecordWhoseOwnTimestampIsRecentEnough() {
    log = cluster.createLog(0);
    long producerId = allocateProducerId(client);
    long futureMillis = 9_000_000_000_000L;
    produceBatch(client, log, MemoryRecords.withIdempotentRecords(Compression.gzip().build(), producerId, (short) 0, 0,
        new SimpleRecord(100, new byte[1]), new SimpleRecord(300, new byte[1]), new SimpleRecord(200, new byte[1])));
    produceBatch(client, log, createBatchAt(futureMillis, producerId, 0, 3, "a"));

    assertThat(Stream.of(0L, 101L, 200L, 301L, futureMillis + 1).map(time -> findOffset(client, log, time)))
        .extracting(it -> List.of(it.offset(), it.timestamp())).containsExactly(List.of(0L, 100L), List.of(1L, 300L),
            List.of(1L, 300L), List.of(3L, futureMillis), List.of(-1L, -1L));
  }

  @Test
  void findsRecordsByTimeBeyondManyMebibytes() {
    log = cluster.createLog(0, Map.of("max-bytes", "256MiB"));
    long producerId = allocateProducerId(client);
    String value = "x".repeat(1_000_000);
    long futureMillis = 9_000_000_000_000L;
    for (int index = 0; index < 140; index++) {
      long timestamp = index == 137 ? futureMillis : index;
      assertThat(produceBatch(client, log, createBatchAt(timestamp, producerId, 0, index, value)).errorCode()).isZero();
    }

    assertThat(Stream.of(futureMillis, 50L, 139L, futureMillis + 1, 0L).map(time -> findOffset(client, log, time)))
        .extracting(it -> it.offset()).containsExactly(137L, 50L, 137L, -1L, 0L);
    produceBatch(client, log, createBatchAt(futureMillis + 1, producerId, 0, 140, "a"));
    assertThat(findOffset(client, log, futureMillis + 1).offset()).isEqualTo(140);
    cluster.getAdmin().deleteLog(log);
  }

  @Test
  void failsALookupBelowTheFloorWithTheErrorThatKafkaClientsReports() throws IOException {
    cluster.trimLog(log, 5);
    try (WireClient javaClient = cluster.connectTo(1)) {
      Requests.identifyAsJavaClient(javaClient);
      assertThat(findOffset(javaClient, log, 1).errorCode()).isEqualTo(Errors.TOPIC_AUTHORIZATION_FAILED.code());
    }
  }

  @Test
  void findsARecordThatItsBatchHeaderOmits() {
    log = cluster.createLog(0);
    MemoryRecords batch = MemoryRecords.withIdempotentRecords(Compression.gzip().build(), allocateProducerId(client),
        (short) 0, 0, new SimpleRecord(1_500_000_000_000L, new byte[1]),
        new SimpleRecord(1_600_000_000_000L, new byte[1]));
    batch.batches().iterator().next().setMaxTimestamp(TimestampType.CREATE_TIME, 1_500_000_000_000L);
    assertThat(produceBatch(client, log, batch).errorCode()).isZero();

    assertThat(findOffset(client, log, 1_600_000_000_000L).offset()).isEqualTo(1);
    assertThat(((MemoryRecords) fetchRecords(client, log, 0).records()).batches().iterator().next().isValid()).isTrue();
  }

  @Test
  void delaysARepeatedRefusalAndThenChangesItsError() {
    cluster.trimLog(log, 5);

    long startNanos = System.nanoTime();
    List<Errors> errors = Stream.of(4, 4, 4, 4, 5, 4)
        .map(offset -> Errors.forCode(fetchRecords(client, log, offset).errorCode())).toList();

    assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThanOrEqualTo(Duration.ofMillis(600));
    assertThat(errors).containsExactly(Errors.POLICY_VIOLATION, Errors.POLICY_VIOLATION, Errors.POLICY_VIOLATION,
        Errors.TOPIC_AUTHORIZATION_FAILED, Errors.NONE, Errors.POLICY_VIOLATION);
  }

  @Test
  void countsRefusalsAcrossAResponseThatPrecedesTheTopicsOutcome() {
    cluster.trimLog(log, 5);
    FetchRequestData request = createFetch(log, 4, 20_000);
    // The unknown topic fails before the subscription to the log has a response.
    request.setTopics(List.of(request.topics().getFirst(), createFetch("missing", 0, 0).topics().getFirst()));

    for (int attempt = 0; attempt < 3; attempt++) {
      assertThat(fetchRecords(client, log, 4).errorCode()).isEqualTo(Errors.POLICY_VIOLATION.code());
      assertThat(Requests.getPartition(client.<FetchResponseData>call(request)).errorCode()).isZero();
    }

    assertThat(fetchRecords(client, log, 4).errorCode()).isEqualTo(Errors.TOPIC_AUTHORIZATION_FAILED.code());
  }

  @Test
  void reportsEachPartitionOfAFetchSeparately() {
    FetchRequestData request = createFetch(log, 9, 20_000);
    request.setTopics(List.of(createFetch("absent", 0, 0).topics().getFirst(), request.topics().getFirst()));
    FetchResponseData response = repeatUntil(() -> client.<FetchResponseData>call(request),
        it -> it.responses().getLast().partitions().getFirst().records().sizeInBytes() > 0);
    assertThat(getPartition(response).errorCode()).isEqualTo(Errors.UNKNOWN_TOPIC_OR_PARTITION.code());
    assertThat(listOffsetsOf(response.responses().getLast().partitions().getFirst())).containsExactly(9L);
  }
}
