package io.tidemark.kafka;

import static io.tidemark.kafka.Requests.EARLIEST;
import static io.tidemark.kafka.Requests.LATEST;
import static io.tidemark.kafka.Requests.allocateProducerId;
import static io.tidemark.kafka.Requests.commitOffset;
import static io.tidemark.kafka.Requests.createBatch;
import static io.tidemark.kafka.Requests.createFetch;
import static io.tidemark.kafka.Requests.createJoin;
import static io.tidemark.kafka.Requests.createProduce;
import static io.tidemark.kafka.Requests.fetchCommitted;
import static io.tidemark.kafka.Requests.fetchRecords;
import static io.tidemark.kafka.Requests.findOffset;
import static io.tidemark.kafka.Requests.joinGroup;
import static io.tidemark.kafka.Requests.listOffsetsOf;
import static io.tidemark.kafka.Requests.produceBatch;
import static io.tidemark.kafka.Requests.sendHeartbeat;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.tidemark.client.ClientOptions;
import io.tidemark.protocol.Tokens;
import io.tidemark.protocol.message.AccessChange;
import io.tidemark.protocol.model.Address;
import io.tidemark.protocol.model.Grant;
import io.tidemark.protocol.model.Quota;
import io.tidemark.protocol.model.Right;
import io.tidemark.server.security.CertificateAuthority;
import io.tidemark.transport.tls.TlsContext;
import io.tidemark.transport.tls.TlsFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.CreateTopicsResponseData;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.DescribeConfigsResponseData;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.DescribeGroupsResponseData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.ListGroupsResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.SaslAuthenticateRequestData;
import org.apache.kafka.common.message.SaslAuthenticateResponseData;
import org.apache.kafka.common.message.SaslHandshakeRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Each user has all rights on the log but one. */
@Tag("long")
class SecurityTest {
  private static final Duration VALIDITY = Duration.ofDays(1);

  private static CertificateAuthority authority;
  private static TlsFiles nodeFiles;
  private static TestCluster cluster;
  private static String log;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    authority = CertificateAuthority.create(directory.resolve("tls"), "test");
    nodeFiles = authority.issueNodeCertificate(1, List.of("127.0.0.1"), VALIDITY);
    cluster = new TestCluster(directory, 1,
        Map.of("tls-ca-file", nodeFiles.caFile().toString(), "tls-certificate-file",
            nodeFiles.certificateFile().orElseThrow().toString(), "tls-key-file",
            nodeFiles.keyFile().orElseThrow().toString(), "admin-users", "admin", "authentication-timeout", "2s"),
        ClientOptions.builder().tls(TlsContext.loadForClient(authority.issueUserCertificate("admin", VALIDITY)))
            .build());
    log = cluster.createLog(3);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @EnumSource(names = {"APPEND", "READ", "CHECKPOINT", "ADMIN"})
  void deniesOnlyTheRequestsOfTheMissingRight(Right missing) throws IOException {
    String user = "without-" + missing.getKey();
    Arrays.stream(Right.values()).filter(right -> right != missing).forEach(right -> grantRight(user, right, "log-*"));
    Function<Right, Errors> onTopic = right -> right == missing ? Errors.TOPIC_AUTHORIZATION_FAILED : Errors.NONE;
    Errors onGroup = missing == Right.CHECKPOINT ? Errors.GROUP_AUTHORIZATION_FAILED : Errors.NONE;

    try (WireClient client = connectWith(authority.issueUserCertificate(user, VALIDITY))) {
      assertThat(produceBatch(client, log, createBatch(allocateProducerId(client), 0, 0, "a")).errorCode())
          .isEqualTo(onTopic.apply(Right.APPEND).code());
      assertThat(fetchRecords(client, log, 0).errorCode()).isEqualTo(onTopic.apply(Right.READ).code());
      assertThat(commitOffset(client, user, null, log, 1)).isEqualTo(onGroup);
      assertThat(joinGroup(client, user, log).errorCode()).isEqualTo(onGroup.code());

      var topic = new CreateTopicsRequestData.CreatableTopic().setName("log-" + user).setNumPartitions(1)
          .setReplicationFactor((short) -1);
      topic.configs().add(new CreateTopicsRequestData.CreatableTopicConfig().setName("max-bytes").setValue("1MiB"));
      CreateTopicsRequestData request = new CreateTopicsRequestData();
      request.topics().add(topic);
      assertThat(client.<CreateTopicsResponseData>call(request).topics().iterator().next().errorCode())
          .isEqualTo(onTopic.apply(Right.ADMIN).code());
    }
  }

  @Test
  void hidesALogAndItsGroupsFromAUserWithoutAnyRight() throws IOException {
    grantRight("owner", Right.CHECKPOINT, log);
    try (WireClient owner = connectWith(authority.issueUserCertificate("owner", VALIDITY));
        WireClient outsider = connectWith(authority.issueUserCertificate("outsider", VALIDITY))) {
      JoinGroupResponseData member = joinGroup(owner, "private", log);
      assertThat(commitOffset(owner, "private", member, log, 1)).isEqualTo(Errors.NONE);

      assertThat(outsider.<MetadataResponseData>call(new MetadataRequestData().setTopics(null)).topics()).isEmpty();
      assertThat(outsider.<ListGroupsResponseData>call(new ListGroupsRequestData()).groups()).isEmpty();
      assertThat(findOffset(outsider, log, LATEST).errorCode()).isEqualTo(Errors.TOPIC_AUTHORIZATION_FAILED.code());
      DescribeConfigsResponseData configs = outsider.call(new DescribeConfigsRequestData().setResources(List.of(
          new DescribeConfigsRequestData.DescribeConfigsResource().setResourceType((byte) 2).setResourceName(log))));
      assertThat(configs.results().getFirst().errorCode()).isEqualTo(Errors.TOPIC_AUTHORIZATION_FAILED.code());
      DescribeGroupsResponseData described =
          outsider.call(new DescribeGroupsRequestData().setGroups(List.of("private")));
      JoinGroupResponseData joinedWithoutTopics =
          outsider.call(createJoin("private", "", log).setProtocolType("other"));
      assertThat(List.of(described.groups().getFirst().errorCode(), joinedWithoutTopics.errorCode(),
          fetchCommitted(outsider, "private", log).errorCode(), sendHeartbeat(outsider, "private", member).code()))
          .containsOnly(Errors.GROUP_AUTHORIZATION_FAILED.code());
    }
  }

  @Test
  void keepsAUserWithoutTheRightOutOfAGroupThatReadsNoLogYet() throws IOException {
    grantRight("reader", Right.READ, log);
    grantRight("member", Right.CHECKPOINT, "future-*");
    JoinGroupRequestData withoutTopics = createJoin("unused", "", log).setProtocolType("other");
    try (WireClient reader = connectWith(authority.issueUserCertificate("reader", VALIDITY));
        WireClient member = connectWith(authority.issueUserCertificate("member", VALIDITY))) {
      assertThat(reader.<JoinGroupResponseData>call(withoutTopics).errorCode())
          .isEqualTo(Errors.GROUP_AUTHORIZATION_FAILED.code());
      assertThat(member.<JoinGroupResponseData>call(withoutTopics).errorCode()).isZero();
    }
  }

  @Test
  void separatesTheGroupsOfUsersWhoShareOnlyTheName() throws IOException {
    String otherLog = cluster.createLog(2);
    grantRight("first-team", Right.CHECKPOINT, otherLog);
    grantRight("second-team", Right.CHECKPOINT, log);
    try (WireClient first = connectWith(authority.issueUserCertificate("first-team", VALIDITY));
        WireClient second = connectWith(authority.issueUserCertificate("second-team", VALIDITY))) {
      JoinGroupResponseData firstMember = joinGroup(first, "shared", otherLog);
      assertThat(commitOffset(second, "shared", null, log, 0)).isEqualTo(Errors.NONE);
      JoinGroupResponseData secondMember = joinGroup(second, "shared", log);

      assertThat(secondMember.members()).hasSize(1);
      assertThat(commitOffset(first, "shared", firstMember, otherLog, 2)).isEqualTo(Errors.NONE);
      assertThat(commitOffset(second, "shared", secondMember, log, 1)).isEqualTo(Errors.NONE);
      assertThat(joinGroup(first, "shared", log).errorCode()).isEqualTo(Errors.GROUP_AUTHORIZATION_FAILED.code());
      assertThat(List.of(sendHeartbeat(first, "shared", firstMember), sendHeartbeat(second, "shared", secondMember)))
          .containsOnly(Errors.NONE);
    }
  }

  @Test
  void separatesTeamsInGroupThatReadsNoLog() throws IOException {
    grantRight("worker", Right.CHECKPOINT, "workers-*");
    grantRight("colleague", Right.CHECKPOINT, "workers-offsets");
    grantRight("stranger", Right.CHECKPOINT, "strangers-*");
    try (WireClient worker = connectWith(authority.issueUserCertificate("worker", VALIDITY));
        WireClient colleague = connectWith(authority.issueUserCertificate("colleague", VALIDITY));
        WireClient stranger = connectWith(authority.issueUserCertificate("stranger", VALIDITY))) {
      stranger.call(createJoin("workers", "", log).setProtocolType("other"));
      JoinGroupResponseData joined = worker.call(createJoin("workers", "", log).setProtocolType("connect"));

      assertThat(joined.errorCode()).isZero();
      assertThat(joined.members()).hasSize(1);
      assertThat(colleague.<JoinGroupResponseData>call(createJoin("workers", "", log).setProtocolType("other"))
          .errorCode()).isEqualTo(Errors.INCONSISTENT_GROUP_PROTOCOL.code());
    }
  }

  @Test
  void requiresNoRightOnALogToWhichTheGroupNoLongerSubscribes() throws IOException {
    String formerLog = cluster.createLog(1);
    grantRight("old-member", Right.CHECKPOINT, "log-*");
    grantRight("new-member", Right.CHECKPOINT, log);
    try (WireClient oldMember = connectWith(authority.issueUserCertificate("old-member", VALIDITY));
        WireClient newMember = connectWith(authority.issueUserCertificate("new-member", VALIDITY))) {
      String memberId = joinGroup(oldMember, "moving", formerLog).memberId();
      oldMember.call(createJoin("moving", memberId, log).setRebalanceTimeoutMs(1));

      assertThat(newMember.<JoinGroupResponseData>call(createJoin("moving", "", log).setRebalanceTimeoutMs(1))
          .errorCode()).isZero();
    }
  }

  @Test
  void acceptsATokenAsThePasswordUntilItIsRevoked() throws IOException {
    String token = Tokens.generateToken();
    cluster.changeAccess(new AccessChange.AddToken("service", Tokens.computeHash(token), 0));
    grantRight("service", Right.READ, log);
    try (WireClient client = connectWith(new TlsFiles(nodeFiles.caFile()));
        WireClient oldClient = connectWith(new TlsFiles(nodeFiles.caFile()))) {
      assertThat(sendToken(client, token)).isEqualTo(Errors.NONE);
      assertThat(listOffsetsOf(fetchRecords(client, log, 0))).startsWith(0L);

      oldClient.call(new SaslHandshakeRequestData().setMechanism("PLAIN"), 0);
      byte[] message = Utils.utf8("\0service\0" + token);
      oldClient
          .sendBytes(ByteBuffer.allocate(Integer.BYTES + message.length).putInt(message.length).put(message).array());
      assertThat(oldClient.receiveFrame()).isEmpty();
      assertThat(findOffset(oldClient, log, EARLIEST).errorCode()).isZero();

      cluster.changeAccess(new AccessChange.RemoveToken(Tokens.getTokenId(Tokens.computeHash(token))));
      assertThat(findOffset(oldClient, log, EARLIEST).errorCode()).isEqualTo(Errors.TOPIC_AUTHORIZATION_FAILED.code());
      assertThat(client.isClosedByServer()).as("a connection with an open read").isTrue();
    }
  }

  @Test
  void servesNothingToAClientThatIsNotAuthenticated() throws IOException {
    TlsFiles anonymous = new TlsFiles(nodeFiles.caFile());
    try (WireClient idle = connectWith(anonymous); WireClient wrongToken = connectWith(anonymous);
        WireClient noToken = connectWith(anonymous); WireClient largeFrame = connectWith(anonymous);
        WireClient plainText = cluster.connectTo(1)) {
      idle.call(new ApiVersionsRequestData());
      assertThat(sendToken(wrongToken, Tokens.generateToken())).isEqualTo(Errors.SASL_AUTHENTICATION_FAILED);
      List.of(wrongToken, noToken, plainText).forEach(client -> client.send(new MetadataRequestData()));
      largeFrame.send(new ApiVersionsRequestData().setClientSoftwareName("x".repeat(5_000)), 3);
      for (WireClient client : List.of(wrongToken, noToken, largeFrame, idle)) {
        assertThat(client.isClosedByServer()).isTrue();
      }
      assertThat(plainText.readUntilClosed()).contains("requires TLS");
    }
  }

  @Test
  void reportsTheThrottleTimeOfAUserWhoExceedsItsQuotaAndLimitsItsConnections() throws IOException {
    String limitedLog = cluster.createLog(0);
    List.of(Right.APPEND, Right.READ, Right.CHECKPOINT).forEach(right -> grantRight("limited", right, limitedLog));
    cluster.changeAccess(AccessChange.SetQuota.of(new Quota("limited", 100, 100, 1)));
    TlsFiles files = authority.issueUserCertificate("limited", VALIDITY);

    try (WireClient client = connectWith(files)) {
      long producerId = allocateProducerId(client);
      ProduceResponseData produced =
          client.call(createProduce(limitedLog, createBatch(producerId, 0, 0, "x".repeat(10_000))));
      FetchResponseData fetched = client.call(createFetch(limitedLog, 0, 20_000));

      assertThat(produced.throttleTimeMs()).isBetween(70_000, 100_000);
      assertThat(Requests.listOffsetsOf(Requests.getPartition(fetched))).containsExactly(0L);
      assertThat(fetched.throttleTimeMs()).isEqualTo(5_000);
      assertThat(commitOffset(client, "limited", null, limitedLog, 1)).isEqualTo(Errors.NONE);
      client.send(createProduce(limitedLog, createBatch(producerId, 0, 1, "delayed")));
      try (WireClient surplus = connectWith(files)) {
        surplus.send(new MetadataRequestData());
        assertThat(surplus.isClosedByServer()).isTrue();
      }
      assertThat(cluster.getEndOffset(limitedLog)).isOne();

      cluster.changeAccess(new AccessChange.RemoveQuota("limited"));
      client.receiveFrame();
      assertThat(cluster.getEndOffset(limitedLog)).isEqualTo(2);
    }
  }

  @Test
  void reportsTheCurrentEndToAThrottledConsumer() throws IOException {
    String limitedLog = cluster.createLog(0);
    List.of(Right.APPEND, Right.READ).forEach(right -> grantRight("throttled", right, limitedLog));
    cluster.changeAccess(AccessChange.SetQuota.of(new Quota("throttled", Quota.UNLIMITED, 100, Quota.UNLIMITED)));

    try (WireClient client = connectWith(authority.issueUserCertificate("throttled", VALIDITY))) {
      produceBatch(client, limitedLog, createBatch(allocateProducerId(client), 0, 0, "x".repeat(10_000)));
      assertThat(Requests.listOffsetsOf(fetchRecords(client, limitedLog, 0))).containsExactly(0L);
      cluster.appendRecords(limitedLog, 5);

      FetchResponseData fetched = client.call(createFetch(limitedLog, 1, 10));
      assertThat(Requests.getPartition(fetched).highWatermark()).isEqualTo(6);
    }
  }

  private static Errors sendToken(WireClient client, String token) {
    client.call(new SaslHandshakeRequestData().setMechanism("PLAIN"));
    return Errors.forCode(client.<SaslAuthenticateResponseData>call(
        new SaslAuthenticateRequestData().setAuthBytes(Utils.utf8("\0any\0" + token))).errorCode());
  }

  private static void grantRight(String user, Right right, String logPattern) {
    cluster.changeAccess(new AccessChange.AddGrant(
        new Grant(user, right, logPattern, right == Right.CHECKPOINT ? Grant.WILDCARD : "")));
  }

  private static WireClient connectWith(TlsFiles files) {
    return new WireClient(() -> {
      SslContextBuilder builder = SslContextBuilder.forClient().sslProvider(SslProvider.JDK)
          .trustManager(files.caFile().toFile());
      files.certificateFile()
          .ifPresent(file -> builder.keyManager(file.toFile(), files.keyFile().orElseThrow().toFile()));
      Address address = cluster.getKafkaAddress(1);
      return ((JdkSslContext) builder.build()).context().getSocketFactory().createSocket(address.host(),
          address.port());
    });
  }
}
