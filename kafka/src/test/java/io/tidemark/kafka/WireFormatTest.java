package io.tidemark.kafka;

import static io.tidemark.kafka.Requests.LATEST;
import static io.tidemark.kafka.Requests.createBatch;
import static io.tidemark.kafka.Requests.createCommit;
import static io.tidemark.kafka.Requests.createFetch;
import static io.tidemark.kafka.Requests.createHeartbeat;
import static io.tidemark.kafka.Requests.createJoin;
import static io.tidemark.kafka.Requests.createListOffsets;
import static io.tidemark.kafka.Requests.createOffsetFetch;
import static io.tidemark.kafka.Requests.createProduce;
import static io.tidemark.kafka.Requests.createSync;
import static io.tidemark.kafka.Requests.getPartition;
import static io.tidemark.kafka.Requests.listOffsetsOf;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.CreateTopicsResponseData;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.DescribeConfigsResponseData;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.DescribeGroupsResponseData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.HeartbeatResponseData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.ListGroupsResponseData;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.SaslHandshakeRequestData;
import org.apache.kafka.common.message.SaslHandshakeResponseData;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Uses every advertised version that kafka-clients can still encode. */
@ExtendWith(SharedCluster.class)
class WireFormatTest {
  private static TestCluster cluster;
  private static String log;
  private WireClient client;

  @BeforeAll
  static void createLog(TestCluster sharedCluster) {
    cluster = sharedCluster;
    log = cluster.createLog(3);
  }

  @BeforeEach
  void connect() {
    client = cluster.connectTo(1);
  }

  @AfterEach
  void disconnect() throws IOException {
    client.close();
  }

  @Test
  void advertisesExactlyTheServedVersionsAlsoToANewerClient() {
    client.send(new ApiVersionsRequestData().setClientSoftwareName("a").setClientSoftwareVersion("1"), 4);
    ApiVersionsResponseData refusal = client.receive(0);
    assertThat(refusal.errorCode()).isEqualTo(Errors.UNSUPPORTED_VERSION.code());
    assertThat(refusal.apiKeys().stream().collect(Collectors.toMap(key -> (int) key.apiKey(),
        key -> List.of((int) key.minVersion(), (int) key.maxVersion())))).isEqualTo(WireClient.VERSIONS);

    for (int version : listVersions(ApiKeys.API_VERSIONS)) {
      assertThat(client.<ApiVersionsResponseData>call(new ApiVersionsRequestData(), version).apiKeys())
          .isEqualTo(refusal.apiKeys());
    }
  }

  @Test
  void describesALogAsATopicWithOnePartition() {
    var request = new MetadataRequestData().setTopics(Stream.of(log, "absent", "in valid", "tidemark.metadata")
        .map(name -> new MetadataRequestData.MetadataRequestTopic().setName(name)).toList());
    for (int version : listVersions(ApiKeys.METADATA)) {
      MetadataResponseData response = client.call(request, version);
      assertThat(response.brokers().find(1).port()).isEqualTo(cluster.getKafkaAddress(1).port());
      assertThat(response.topics()).extracting(topic -> Errors.forCode(topic.errorCode())).containsExactly(Errors.NONE,
          Errors.UNKNOWN_TOPIC_OR_PARTITION, Errors.INVALID_TOPIC_EXCEPTION, Errors.UNKNOWN_TOPIC_OR_PARTITION);
      assertThat(response.topics().find(log).partitions()).singleElement()
          .returns(1, MetadataResponseData.MetadataResponsePartition::leaderId);
      MetadataResponseData all = client.call(new MetadataRequestData().setTopics(version == 0 ? List.of() : null),
          version);
      assertThat(all.topics()).extracting(topic -> topic.name()).contains(log).doesNotContain("absent");
    }
  }

  @Test
  void producesAndFetches() {
    String ownLog = cluster.createLog(0);
    long offset = 0;
    for (int version : listVersions(ApiKeys.PRODUCE)) {
      InitProducerIdResponseData producer = client.call(new InitProducerIdRequestData().setTransactionalId(null),
          version % 2);
      ProduceResponseData response = client.call(createProduce(ownLog, createBatch(producer.producerId(), 0, 0, "a")),
          version);
      assertThat(getPartition(response).baseOffset()).isEqualTo(offset++);
    }
    for (int version : listVersions(ApiKeys.FETCH)) {
      var partition = getPartition(client.<FetchResponseData>call(createFetch(log, 2, 20_000), version));
      assertThat(listOffsetsOf(partition)).containsExactly(2L);
      assertThat(List.of(partition.highWatermark(), partition.lastStableOffset())).containsOnly(3L);
    }
    for (int version : listVersions(ApiKeys.LIST_OFFSETS)) {
      ListOffsetsResponseData response = client.call(createListOffsets(log, LATEST), version);
      assertThat(response.topics().getFirst().partitions().getFirst().offset()).isEqualTo(3);
    }
  }

  @Test
  void coordinatesAGroup() {
    for (int step = 0; step <= 7; step++) {
      String group = "group-" + step;
      FindCoordinatorResponseData coordinator = callInVersion(new FindCoordinatorRequestData().setKey(group), step);
      assertThat(coordinator.port()).isEqualTo(cluster.getKafkaAddress(1).port());
      JoinGroupResponseData member = callInVersion(createJoin(group, "", log), step);
      assertThat(member.leader()).isEqualTo(member.memberId());
      SyncGroupResponseData synced = callInVersion(createSync(group, member), step);
      assertThat(synced.assignment()).isEqualTo(Utils.utf8(member.memberId()));
      HeartbeatResponseData heartbeat = callInVersion(createHeartbeat(group, member), step);
      assertThat(heartbeat.errorCode()).isZero();
      callInVersion(createCommit(group, log, 2).setMemberId(member.memberId())
          .setGenerationIdOrMemberEpoch(member.generationId()), step);
      OffsetFetchResponseData committed = callInVersion(createOffsetFetch(group, log), step);
      assertThat(committed.topics().getFirst().partitions().getFirst().committedOffset()).isEqualTo(2);
      assertThat(describeGroup(group, step).members()).extracting(it -> it.memberId())
          .containsExactly(member.memberId());

      var leave = new LeaveGroupRequestData().setGroupId(group);
      callInVersion(step < 3
          ? leave.setMemberId(member.memberId())
          : leave.setMembers(List.of(new LeaveGroupRequestData.MemberIdentity().setMemberId(member.memberId()))), step);
      assertThat(describeGroup(group, step).groupState()).isEqualTo("Empty");
      ListGroupsResponseData listed = callInVersion(new ListGroupsRequestData(), step);
      assertThat(listed.groups()).extracting(it -> it.groupId()).contains(group);
    }
    assertThat(describeGroup("absent", 4).groupState()).isEqualTo("Dead");
  }

  @Test
  void createsAndDescribesTopics() {
    for (int version : listVersions(ApiKeys.CREATE_TOPICS)) {
      String name = "created-" + version;
      assertThat(createTopic(name, 1, "max-bytes", version)).isEqualTo(Errors.NONE);
      DescribeConfigsResponseData response = client.call(new DescribeConfigsRequestData().setResources(
          List.of(new DescribeConfigsRequestData.DescribeConfigsResource().setResourceType((byte) 2)
              .setResourceName(name).setConfigurationKeys(List.of("max-bytes")))),
          version - 1);
      assertThat(response.results().getFirst().configs()).extracting(it -> it.value()).containsExactly("2097152");
    }
    assertThat(createTopic("created-2", 1, "max-bytes", 4)).isEqualTo(Errors.TOPIC_ALREADY_EXISTS);
    assertThat(createTopic("refused", 4097, "max-bytes", 4)).isEqualTo(Errors.INVALID_PARTITIONS);
    assertThat(createTopic("refused", 1, "cleanup.policy", 4)).isEqualTo(Errors.INVALID_CONFIG);
  }

  @Test
  void refusesTheConsumerProtocolWithItsRemedy() {
    for (int version : listVersions(ApiKeys.CONSUMER_GROUP_HEARTBEAT)) {
      ConsumerGroupHeartbeatResponseData response =
          client.call(new ConsumerGroupHeartbeatRequestData().setGroupId("billing"), version);
      assertThat(response.errorCode()).isEqualTo(Errors.UNSUPPORTED_VERSION.code());
      assertThat(response.errorMessage()).contains("set group.protocol=classic");
    }
  }

  @Test
  void offersNoSaslMechanismWithoutTls() {
    SaslHandshakeResponseData response = client.call(new SaslHandshakeRequestData().setMechanism("PLAIN"));
    assertThat(response.errorCode()).isEqualTo(Errors.UNSUPPORTED_SASL_MECHANISM.code());
  }

  @ParameterizedTest
  @ValueSource(strings = {"7fffffff", "ffffffff", "00000000", "0000000a 0017 0002 00000001 ffff",
      "0000000a 0003 0009 00000001 ffff", "0000000e 0003 0001 00000001 ffff 7fffffff",
      "00000010 0003 0001 00000001 ffff 00000001 7fff", "00000014 0000 0002 00000001 ffff ffff 00000000 00000000"})
  void closesTheConnectionAfterAnInvalidFrame(String frame) throws IOException {
    client.sendBytes(HexFormat.of().parseHex(frame.replace(" ", "")));
    assertThat(client.isClosedByServer()).isTrue();
  }

  private Errors createTopic(String name, int partitionCount, String setting, int version) {
    var topic = new CreateTopicsRequestData.CreatableTopic().setName(name).setNumPartitions(partitionCount)
        .setReplicationFactor((short) 1);
    topic.configs().add(new CreateTopicsRequestData.CreatableTopicConfig().setName(setting).setValue("2097152"));
    CreateTopicsRequestData request = new CreateTopicsRequestData();
    request.topics().add(topic);
    return Errors.forCode(client.<CreateTopicsResponseData>call(request, version).topics().find(name).errorCode());
  }

  private DescribeGroupsResponseData.DescribedGroup describeGroup(String group, int version) {
    return this.<DescribeGroupsResponseData>callInVersion(new DescribeGroupsRequestData().setGroups(List.of(group)),
        version).groups().getFirst();
  }

  /** Uses the version that is nearest to {@code version}. */
  private <T extends ApiMessage> T callInVersion(
      ApiMessage request, int version) {
    List<Integer> versions = listVersions(ApiKeys.forId(request.apiKey()));
    return client.call(request, Math.clamp(version, versions.getFirst(), versions.getLast()));
  }

  private static List<Integer> listVersions(ApiKeys key) {
    List<Integer> range = WireClient.VERSIONS.get((int) key.id);
    return IntStream.rangeClosed(Math.max(range.getFirst(), key.oldestVersion()), range.getLast()).boxed().toList();
  }
}
