package io.tidemark.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.ClientOptions;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("long")
class UnavailablePartitionTest {
  private static final int KAFKAJS_METADATA_VERSION = 6;
  private static final List<TopicPartition> PARTITIONS =
      List.of(new TopicPartition("orders", 0), new TopicPartition("orders", 1));

  @Test
  void groupGetsAPartitionOnlyWhileThatHasAMajority(@TempDir Path directory) throws IOException {
    try (var cluster = new TestCluster(directory, 6, Map.of("rebalance-delay", "off", "leader-balance-interval", "off"),
        ClientOptions.DEFAULTS)) {
      cluster.getAdmin().createPartitionedLog("orders", 2, Map.of("max-bytes", "16MiB"));
      cluster.moveLog("orders:0", List.of(1, 2, 3, 4, 5));
      cluster.moveLog("orders:1", List.of(2, 3, 4, 5, 6));
      List.of(4, 5, 6).forEach(cluster::stopNode);

      JoinGroupResponseData member = joinGroup(cluster, "");
      assertThat(syncGroup(cluster, member)).containsExactly(PARTITIONS.getFirst());

      cluster.startNode(6);
      try (WireClient client = connectToCoordinator(cluster)) {
        TestCluster.waitUntil(() -> Requests.sendHeartbeat(client, "billing", member) == Errors.REBALANCE_IN_PROGRESS);
      }
      assertThat(syncGroup(cluster, joinGroup(cluster, member.memberId()))).isEqualTo(PARTITIONS);
    }
  }

  @Test
  void runningClientsContinueWithTheAvailablePartition(@TempDir Path directory) throws IOException {
    try (var cluster = new TestCluster(directory, 6, Map.of("rebalance-delay", "off", "leader-balance-interval", "off"),
        ClientOptions.DEFAULTS)) {
      cluster.getAdmin().createPartitionedLog("orders", 2, Map.of("max-bytes", "16MiB"));
      cluster.moveLog("orders:0", List.of(1, 2, 3, 4, 5));
      cluster.moveLog("orders:1", List.of(2, 3, 4, 5, 6));
      cluster.moveLog("tidemark.metadata", List.of(1, 2, 3, 4, 5));
      cluster.moveLeader("tidemark.metadata", 1);
      JoinGroupResponseData member = joinGroup(cluster, "");
      assertThat(syncGroup(cluster, member)).isEqualTo(PARTITIONS);
      List.of(4, 5, 6).forEach(cluster::stopNode);

      try (WireClient client = connectToCoordinator(cluster)) {
        OffsetCommitRequestData commit = Requests.createCommit("billing", "orders", 0).setMemberId(member.memberId())
            .setGenerationIdOrMemberEpoch(member.generationId());
        commit.topics().getFirst().partitions().getFirst().setPartitionIndex(1);
        TestCluster.waitUntil(() -> client.<OffsetCommitResponseData>call(commit).topics().getFirst().partitions()
            .getFirst().errorCode() == Errors.REBALANCE_IN_PROGRESS.code());
        assertThat(syncGroup(cluster, joinGroup(cluster, member.memberId()))).containsExactly(PARTITIONS.getFirst());

        // A reader with assign.
        TestCluster.waitUntil(() -> Requests.commitOffset(client, "exporter", null, "orders", 0) == Errors.NONE);

        var request = new MetadataRequestData()
            .setTopics(List.of(new MetadataRequestData.MetadataRequestTopic().setName("orders")));
        TestCluster.waitUntil(() -> listPartitionErrors(client.call(request)).contains(Errors.LEADER_NOT_AVAILABLE));
        assertThat(listPartitionErrors(client.call(request, KAFKAJS_METADATA_VERSION))).containsOnly(Errors.NONE);
      }
    }
  }

  /** kafkajs repeats a failed automatic commit only with its next batch, or before it joins again. */
  @Test
  void rebalancesAfterAFailedCommitOfKafkajs(@TempDir Path directory) throws IOException {
    try (var cluster = new TestCluster(directory, 6, Map.of("rebalance-delay", "off", "leader-balance-interval", "off"),
        ClientOptions.DEFAULTS)) {
      String log = cluster.createLog(2);
      cluster.moveLog(log, List.of(2, 3, 4, 5, 6));
      cluster.moveLeader("tidemark.metadata", 1);
      try (WireClient client = cluster.connectTo(1)) {
        JoinGroupResponseData member = TestCluster.repeatUntil(
            () -> client.<JoinGroupResponseData>call(Requests.createKafkajsJoin("billing", log)),
            response -> response.errorCode() == 0);
        client.call(Requests.createSync("billing", member));
        List.of(4, 5, 6).forEach(cluster::stopNode);
        assertThat(Requests.commitOffset(client, "billing", member, log, 2))
            .isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS);

        cluster.startNode(6);
        TestCluster.waitUntil(() -> Requests.sendHeartbeat(client, "billing", member) == Errors.REBALANCE_IN_PROGRESS);
      }
    }
  }

  @Test
  void tellsEachClientToRepeatItsOffsetFetchWithAnErrorThatItRetries(@TempDir Path directory) throws IOException {
    try (var cluster = new TestCluster(directory, 3)) {
      String log = cluster.createLog(1);
      try (WireClient librdkafka = cluster.connectTo(1); WireClient javaClient = cluster.connectTo(1)) {
        Requests.identifyClient(librdkafka, "confluent-kafka-python");
        Requests.identifyAsJavaClient(javaClient);
        List.of(2, 3).forEach(cluster::stopNode);

        OffsetFetchResponseData response = librdkafka.call(Requests.createOffsetFetch("billing", log));
        assertThat(response.errorCode()).isZero();
        assertThat(response.topics().getFirst().partitions().getFirst().errorCode())
            .isEqualTo(Errors.UNSTABLE_OFFSET_COMMIT.code());
        assertThat(response.topics().getFirst().partitions().getFirst().committedOffset()).isEqualTo(-1_000);
        assertThat(javaClient.<OffsetFetchResponseData>call(Requests.createOffsetFetch("billing", log)).errorCode())
            .isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS.code());
      }
    }
  }

  private static List<Errors> listPartitionErrors(MetadataResponseData response) {
    return response.topics().find("orders").partitions().stream().map(found -> Errors.forCode(found.errorCode()))
        .toList();
  }

  private static WireClient connectToCoordinator(TestCluster cluster) {
    return cluster.connectTo(cluster.findCoordinator());
  }

  private static JoinGroupResponseData joinGroup(TestCluster cluster, String memberId) {
    return TestCluster.repeatUntil(() -> {
      try (WireClient client = connectToCoordinator(cluster)) {
        JoinGroupRequestData join = Requests.createJoin("billing", memberId, "orders");
        join.protocols().add(new JoinGroupRequestData.JoinGroupRequestProtocol().setName("custom")
            .setMetadata(join.protocols().iterator().next().metadata()));
        return client.<JoinGroupResponseData>call(join);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }, response -> response.errorCode() == 0);
  }

  /** Assigns all partitions to the only member, and returns those that it gets. */
  private static List<TopicPartition> syncGroup(TestCluster cluster, JoinGroupResponseData member) throws IOException {
    SyncGroupRequestData request = Requests.createSync("billing", member);
    request.assignments().getFirst().setAssignment(
        Utils.toArray(ConsumerProtocol.serializeAssignment(new ConsumerPartitionAssignor.Assignment(PARTITIONS))));
    try (WireClient client = connectToCoordinator(cluster)) {
      return ConsumerProtocol
          .deserializeAssignment(ByteBuffer.wrap(client.<SyncGroupResponseData>call(request).assignment()))
          .partitions();
    }
  }
}
