package io.tidemark.kafka;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.HeartbeatResponseData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/** Builds requests for partition 0 of one log, and extracts the answer for that partition. */
final class Requests {
  static final long LATEST = -1;
  static final long EARLIEST = -2;

  private Requests() {}

  static MemoryRecords createBatch(long producerId, int epoch, int sequence, String... values) {
    long timestamp = System.nanoTime() >>> 8; // Differs between a batch and its retry, as in kafkajs.
    return createBatchAt(timestamp, producerId, epoch, sequence, values);
  }

  static MemoryRecords createBatchAt(long timestamp, long producerId, int epoch, int sequence, String... values) {
    return MemoryRecords.withIdempotentRecords(Compression.NONE, producerId, (short) epoch, sequence, Arrays
        .stream(values).map(value -> new SimpleRecord(timestamp, Utils.utf8(value))).toArray(SimpleRecord[]::new));
  }

  /** Opens as kafka-clients does. Call it before any other request. */
  static void identifyAsJavaClient(WireClient client) {
    identifyClient(client, "apache-kafka-java");
  }

  /** Names the client's software, and repeats the request in a supported version. */
  static void identifyClient(WireClient client, String softwareName) {
    client.send(new ApiVersionsRequestData().setClientSoftwareName(softwareName).setClientSoftwareVersion("4"), 4);
    client.receive(0);
    client.call(new ApiVersionsRequestData(), 0);
  }

  static long allocateProducerId(WireClient client) {
    return TestCluster.repeatUntil(
        () -> client.<InitProducerIdResponseData>call(new InitProducerIdRequestData().setTransactionalId(null)),
        response -> response.errorCode() == 0).producerId();
  }

  static ProduceRequestData createProduce(String log, MemoryRecords batch) {
    ProduceRequestData request = new ProduceRequestData().setAcks((short) -1);
    request.topicData().add(new ProduceRequestData.TopicProduceData().setName(log)
        .setPartitionData(List.of(new ProduceRequestData.PartitionProduceData().setRecords(batch))));
    return request;
  }

  static ProduceResponseData.PartitionProduceResponse getPartition(ProduceResponseData response) {
    return response.responses().iterator().next().partitionResponses().getFirst();
  }

  static ProduceResponseData.PartitionProduceResponse produceBatch(WireClient client, String log, MemoryRecords batch) {
    return getPartition(client.<ProduceResponseData>call(createProduce(log, batch)));
  }

  static FetchRequestData createFetch(String log, long offset, int maxWaitMillis) {
    return new FetchRequestData().setMaxWaitMs(maxWaitMillis).setMinBytes(1)
        .setTopics(List.of(new FetchRequestData.FetchTopic().setTopic(log).setPartitions(
            List.of(new FetchRequestData.FetchPartition().setFetchOffset(offset).setPartitionMaxBytes(1 << 20)))));
  }

  static FetchResponseData.PartitionData getPartition(FetchResponseData response) {
    return response.responses().getFirst().partitions().getFirst();
  }

  /** Waits for records, or for an error. */
  static FetchResponseData.PartitionData fetchRecords(WireClient client, String log, long offset) {
    return getPartition(client.<FetchResponseData>call(createFetch(log, offset, 20_000)));
  }

  static List<Long> listOffsetsOf(FetchResponseData.PartitionData partition) {
    List<Long> offsets = new ArrayList<>();
    ((MemoryRecords) partition.records()).records().forEach(record -> offsets.add(record.offset()));
    return offsets;
  }

  static ListOffsetsRequestData createListOffsets(String log, long timestamp) {
    return new ListOffsetsRequestData().setTopics(List.of(new ListOffsetsRequestData.ListOffsetsTopic().setName(log)
        .setPartitions(List.of(new ListOffsetsRequestData.ListOffsetsPartition().setTimestamp(timestamp)))));
  }

  static ListOffsetsResponseData.ListOffsetsPartitionResponse findOffset(WireClient client, String log, long time) {
    return client.<ListOffsetsResponseData>call(createListOffsets(log, time)).topics().getFirst().partitions()
        .getFirst();
  }

  static JoinGroupRequestData createJoin(String group, String memberId, String log) {
    var request = new JoinGroupRequestData().setGroupId(group).setMemberId(memberId).setProtocolType("consumer")
        .setSessionTimeoutMs(60_000).setRebalanceTimeoutMs(60_000);
    request.protocols().add(new JoinGroupRequestData.JoinGroupRequestProtocol().setName("range").setMetadata(
        Utils.toArray(
            ConsumerProtocol.serializeSubscription(new ConsumerPartitionAssignor.Subscription(List.of(log))))));
    return request;
  }

  static SyncGroupRequestData createSync(String group, JoinGroupResponseData member) {
    return new SyncGroupRequestData().setGroupId(group).setMemberId(member.memberId())
        .setGenerationId(member.generationId())
        .setAssignments(member.members().stream().map(other -> new SyncGroupRequestData.SyncGroupRequestAssignment()
            .setMemberId(other.memberId()).setAssignment(Utils.utf8(other.memberId()))).toList());
  }

  /** Joins as the only member, and completes the rebalance unless the join is refused. */
  static JoinGroupResponseData joinGroup(WireClient client, String group, String log) {
    JoinGroupResponseData member = client.call(createJoin(group, "", log));
    if (member.errorCode() == 0) {
      client.<SyncGroupResponseData>call(createSync(group, member));
    }
    return member;
  }

  /** kafkajs is known by the name of its assignor. */
  static JoinGroupRequestData createKafkajsJoin(String group, String log) {
    JoinGroupRequestData join = createJoin(group, "", log);
    join.protocols().add(new JoinGroupRequestData.JoinGroupRequestProtocol().setName("RoundRobinAssigner")
        .setMetadata(join.protocols().iterator().next().metadata()));
    return join;
  }

  static HeartbeatRequestData createHeartbeat(String group, JoinGroupResponseData member) {
    return new HeartbeatRequestData().setGroupId(group).setMemberId(member.memberId())
        .setGenerationId(member.generationId());
  }

  static Errors sendHeartbeat(WireClient client, String group, JoinGroupResponseData member) {
    return Errors.forCode(client.<HeartbeatResponseData>call(createHeartbeat(group, member)).errorCode());
  }

  static OffsetCommitRequestData createCommit(String group, String log, long offset) {
    return new OffsetCommitRequestData().setGroupId(group)
        .setTopics(List.of(new OffsetCommitRequestData.OffsetCommitRequestTopic().setName(log).setPartitions(
            List.of(new OffsetCommitRequestData.OffsetCommitRequestPartition().setCommittedOffset(offset)))));
  }

  /** {@code member} is null for a client outside the group's membership. */
  static Errors commitOffset(WireClient client, String group, @Nullable JoinGroupResponseData member, String log,
      long offset) {
    return commitOffset(client, group, member, log, offset, "");
  }

  static Errors commitOffset(WireClient client, String group, @Nullable JoinGroupResponseData member, String log,
      long offset, String metadata) {
    OffsetCommitRequestData request = createCommit(group, log, offset);
    request.topics().getFirst().partitions().getFirst().setCommittedMetadata(metadata);
    if (member != null) {
      request.setMemberId(member.memberId()).setGenerationIdOrMemberEpoch(member.generationId());
    }
    return Errors.forCode(
        client.<OffsetCommitResponseData>call(request).topics().getFirst().partitions().getFirst().errorCode());
  }

  static OffsetFetchRequestData createOffsetFetch(String group, String log) {
    return new OffsetFetchRequestData().setGroupId(group).setTopics(
        List.of(new OffsetFetchRequestData.OffsetFetchRequestTopic().setName(log).setPartitionIndexes(List.of(0))));
  }

  static OffsetFetchResponseData.OffsetFetchResponsePartition fetchCommitted(WireClient client, String group,
      String log) {
    return client.<OffsetFetchResponseData>call(createOffsetFetch(group, log)).topics().getFirst().partitions()
        .getFirst();
  }
}
