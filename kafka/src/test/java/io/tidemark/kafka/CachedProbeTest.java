package io.tidemark.kafka;

import static io.tidemark.kafka.TestCluster.repeatUntil;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** kafkajs caches a probe until its next error. With one, it can repeat a send with keys if its broker changes. */
@ExtendWith(SharedCluster.class)
class CachedProbeTest {
  private static final Errors REFUSAL = Errors.NOT_LEADER_OR_FOLLOWER;

  private TestCluster cluster;
  private WireClient client;
  private long producerId;
  private String topic;
  private long timestamp = 10_000;

  @BeforeEach
  void createTopic(TestCluster sharedCluster) {
    cluster = sharedCluster;
    client = cluster.connectTo(1);
    producerId = Requests.allocateProducerId(client);
    topic = "probed-by-" + producerId;
    cluster.getAdmin().createPartitionedLog(topic, 3, Map.of("max-bytes", "1MiB"));
    repeatUntil(this::listLedPartitions, indexes -> indexes.size() == 3);
  }

  @AfterEach
  void disconnect() throws IOException {
    client.close();
  }

  @Test
  void makesAProducerRotateIfOneOfItsLastBatchesHasAKey() throws IOException {
    repeatUntil(() -> sendRecord(0, 0, "key"), Errors.NONE::equals);
    storeRecordAndReconnect(1);

    for (int partitionIndex : List.of(1, 2)) {
      assertThat(sendRecord(partitionIndex, 0, null)).isEqualTo(REFUSAL);
      assertThat(listLedPartitions()).containsExactly(0, 1, 2);
    }
    assertThat(sendRecord(0, 1, null)).isEqualTo(Errors.NONE);
    assertThat(listEndOffsets()).containsExactly(2L, 0L, 0L);
  }

  /** A known issue if its next send has keys: nothing replaces that probe. */
  @Test
  void probesAProducerWithoutKeys() throws IOException {
    storeRecordAndReconnect(0);

    assertThat(sendRecord(1, 0, null)).isEqualTo(REFUSAL);
    assertThat(listLedPartitions()).containsExactly(0);
    assertThat(sendRecord(0, 0, null)).isEqualTo(Errors.NONE);
    assertThat(listEndOffsets()).containsExactly(1L, 0L, 0L);
  }

  private void storeRecordAndReconnect(int sequence) throws IOException {
    repeatUntil(() -> sendRecord(0, sequence, null), Errors.NONE::equals);
    client.close();
    client = cluster.connectTo(1);
  }

  private Errors sendRecord(int partitionIndex, int sequence, String key) {
    timestamp += 1_000;
    ProduceRequestData request = Requests.createProduce(topic, MemoryRecords.withIdempotentRecords(Compression.NONE,
        producerId, (short) 0, sequence, new SimpleRecord(timestamp, key == null ? null : Utils.utf8(key),
            Utils.utf8("value"))));
    request.topicData().iterator().next().partitionData().getFirst().setIndex(partitionIndex);
    return Errors.forCode(Requests.getPartition(client.<ProduceResponseData>call(request)).errorCode());
  }

  private List<Long> listEndOffsets() {
    return IntStream.range(0, 3).mapToObj(index -> cluster.getEndOffset(topic + ":" + index)).toList();
  }

  private List<Integer> listLedPartitions() {
    MetadataResponseData response = client.call(
        new MetadataRequestData().setTopics(List.of(new MetadataRequestData.MetadataRequestTopic().setName(topic))));
    return response.topics().find(topic).partitions().stream().filter(partition -> partition.leaderId() >= 0)
        .map(MetadataResponseData.MetadataResponsePartition::partitionIndex).toList();
  }
}
