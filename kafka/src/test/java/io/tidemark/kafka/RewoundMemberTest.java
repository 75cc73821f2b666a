package io.tidemark.kafka;

import static io.tidemark.kafka.Requests.commitOffset;
import static io.tidemark.kafka.Requests.joinGroup;
import static io.tidemark.kafka.Requests.sendHeartbeat;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.ConsumerRegistration;
import io.tidemark.protocol.model.ConsumerInfo;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** librdkafka joins again in the background, so the commit of a record from before a rewind has the new generation. */
@ExtendWith(SharedCluster.class)
@Tag("long")
class RewoundMemberTest {
  private TestCluster cluster;
  private String log;
  private String group;
  private WireClient client;
  private JoinGroupResponseData member;
  private Errors removalError = Errors.UNKNOWN_MEMBER_ID;

  @BeforeEach
  void createLog(TestCluster sharedCluster) {
    cluster = sharedCluster;
    log = cluster.createLog(10);
    group = "readers-of-" + log;
  }

  @AfterEach
  void disconnect() throws IOException {
    client.close();
  }

  @Test
  void refusesAnOffsetFromBeforeTheRewindUntilResumed() {
    joinAs("librdkafka");
    assertThat(commit(8)).isEqualTo(Errors.NONE);
    rewindAndRejoin();

    assertThat(List.of(commit(9), commit(8), commit(10))).containsOnly(Errors.POLICY_VIOLATION);
    assertThat(cluster.getAdmin().listConsumers(log).getFirst())
        .returns(0L, ConsumerInfo::checkpointOffset).returns(true, ConsumerInfo::awaitsResume);

    cluster.getAdmin().resumeConsumer(log, group);
    assertThat(commit(10)).isEqualTo(Errors.NONE);
  }

  @Test
  void acceptsAMemberThatHasCommittedLessThanBefore() {
    joinAs("librdkafka");
    assertThat(commit(8)).isEqualTo(Errors.NONE);
    rewindAndRejoin();

    assertThat(List.of(commit(9), commit(1), commit(10)))
        .containsExactly(Errors.POLICY_VIOLATION, Errors.NONE, Errors.NONE);
  }

  /** The rebalance restarts the fetch at checkpoint 2, so the application reads offset 5 again before the rewind. */
  @Test
  void takesNoOffsetThatARebalanceRepeatsAsEvidence() {
    joinAs("librdkafka");
    assertThat(commit(2)).isEqualTo(Errors.NONE);
    rebalance();
    assertThat(commit(8)).isEqualTo(Errors.NONE);
    rewindAndRejoin();

    assertThat(List.of(commit(6), commit(1), commit(6)))
        .containsExactly(Errors.POLICY_VIOLATION, Errors.NONE, Errors.NONE);
  }

  @Test
  void takesALowerOffsetAsEvidenceOnceTheMemberHasRepeatedTheRecordsOfARebalance() {
    joinAs("librdkafka");
    rebalance();
    assertThat(List.of(commit(8), commit(6), commit(9))).containsOnly(Errors.NONE);
    rewindAndRejoin();

    assertThat(commit(7)).isEqualTo(Errors.NONE);
  }

  @Test
  void takesALowerOffsetAsEvidenceOnceTheMemberHasPassedTheEndAfterARebalance() {
    joinAs("librdkafka");
    rebalance();
    // A heartbeat queries the log's end, and the first commit waits for that query.
    assertThat(List.of(sendHeartbeat(client, group, member), commit(8), commit(9))).containsOnly(Errors.NONE);
    cluster.appendRecords(log, 1);
    assertThat(commit(11)).isEqualTo(Errors.NONE);
    rewindAndRejoin();

    assertThat(commit(7)).isEqualTo(Errors.NONE);
  }

  /** The application has sought offset 0 and read offset 5 before the rewind. Its requests equal those of a replay. */
  @Test
  void expectedToFailRefusesAnOffsetThatASeekHasRepeatedBeforeTheRewind() {
    joinAs("librdkafka");
    assertThat(commit(8)).isEqualTo(Errors.NONE);
    rewindAndRejoin();

    assertThat(commit(6)).as("the bug no longer shows").isEqualTo(Errors.NONE);
  }

  @Test
  void takesNoLowerOffsetAsEvidenceAfterASecondRewind() {
    joinAs("librdkafka");
    assertThat(commit(8)).isEqualTo(Errors.NONE);
    rewindAndRejoin();
    rewindAndRejoin();

    assertThat(commit(5)).isEqualTo(Errors.POLICY_VIOLATION);
  }

  @Test
  void refusesALostMemberOnANewConnection() throws IOException {
    joinAs("librdkafka");
    assertThat(commit(8)).isEqualTo(Errors.NONE);
    rewindAndRejoin();
    client.close();
    cluster.getAdmin().rewindConsumer(log, group, 0);
    try (WireClient prober = cluster.connectTo(1)) {
      TestCluster.waitUntil(() -> sendHeartbeat(prober, group, member) == Errors.UNKNOWN_MEMBER_ID);
      prober.call(Requests.createJoin(group, member.memberId(), log));
    }
    joinAs("librdkafka");

    assertThat(commit(9)).isEqualTo(Errors.POLICY_VIOLATION);
  }

  @Test
  void refusesAnOffsetOfADeletedLogInASuccessorThatReusesIt() {
    joinAs("librdkafka");
    recreateLog(0);
    member = joinGroup(client, group, log);

    assertThat(List.of(commit(5), commit(0))).containsExactly(Errors.POLICY_VIOLATION, Errors.NONE);
  }

  @Test
  void acceptsAnOffsetOfASuccessorThatStartsAtTheDeletedLogsEnd() {
    joinAs("librdkafka");
    recreateLog(10);
    member = joinGroup(client, group, log);

    assertThat(commit(15)).isEqualTo(Errors.NONE);
  }

  @Test
  void expectedToFailRefusesAnOffsetOfADeletedLogOnANewConnection() throws IOException {
    joinAs("librdkafka");
    recreateLog(0);
    client.close();
    joinAs("librdkafka");

    assertThat(commit(5)).as("the bug no longer shows").isEqualTo(Errors.NONE);
  }

  @Test
  void acceptsTheSuccessorOfAMemberThatHasLeft() throws IOException {
    joinAs("librdkafka");
    assertThat(commit(8)).isEqualTo(Errors.NONE);
    client.call(new LeaveGroupRequestData().setGroupId(group).setMemberId(member.memberId()), 1);
    client.close();
    cluster.getAdmin().rewindConsumer(log, group, 0);
    joinAs("librdkafka");

    assertThat(commit(10)).isEqualTo(Errors.NONE);
  }

  @Test
  void acceptsTheFirstMemberOfAGroupThatNoCoordinatorHasLost() {
    cluster.getAdmin().registerConsumer(log, ConsumerRegistration.fromOffset(group, 8));
    cluster.getAdmin().rewindConsumer(log, group, 0);
    joinAs("librdkafka");

    assertThat(commit(10)).isEqualTo(Errors.NONE);
  }

  @Test
  void acceptsAJavaMemberWhichJoinsOnlyInAPoll() {
    joinAs("apache-kafka-java");
    removalError = Errors.ILLEGAL_GENERATION;
    assertThat(commit(8)).isEqualTo(Errors.NONE);
    rewindAndRejoin();

    assertThat(commit(10)).isEqualTo(Errors.NONE);
  }

  @Test
  void acceptsAMemberThatCommitsARecordAppendedAfterItsJoin() {
    joinAs("librdkafka");
    rewindAndRejoin();
    assertThat(commit(10)).isEqualTo(Errors.POLICY_VIOLATION);
    cluster.appendRecords(log, 1);

    assertThat(List.of(commit(10), commit(11))).containsExactly(Errors.POLICY_VIOLATION, Errors.NONE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void acceptsAMemberThatHasOutlastedItsPollIntervalAndJoinedAgain(boolean isRewoundAgain) {
    joinAs("librdkafka");
    // On a slow machine the member can exceed its short timeout before its first commit.
    TestCluster.waitUntil(() -> {
      cluster.getAdmin().rewindConsumer(log, group, 0);
      waitForRemoval();
      joinWith(Requests.createJoin(group, "", log).setRebalanceTimeoutMs(500));
      Errors error = commit(10);
      assertThat(error).isNotEqualTo(Errors.NONE);
      return error == Errors.POLICY_VIOLATION;
    });

    assertThat(TestCluster.repeatUntil(() -> commit(10), error -> error != Errors.POLICY_VIOLATION))
        .isEqualTo(Errors.UNKNOWN_MEMBER_ID);
    if (isRewoundAgain) {
      cluster.getAdmin().rewindConsumer(log, group, 0);
    }
    member = joinGroup(client, group, log);
    assertThat(commit(10)).isEqualTo(isRewoundAgain ? Errors.POLICY_VIOLATION : Errors.NONE);
  }

  @Test
  void makesAMemberJoinAgainThatDoesNotRepeatItsRefusedCommit() {
    joinAs("librdkafka");
    // On a slow machine the member can exceed its short timeout before its first commit.
    TestCluster.waitUntil(() -> {
      cluster.getAdmin().rewindConsumer(log, group, 0);
      waitForRemoval();
      joinWith(Requests.createJoin(group, "", log).setRebalanceTimeoutMs(500));
      return commit(10) == Errors.POLICY_VIOLATION;
    });

    waitForRemoval();

    member = joinGroup(client, group, log);
    assertThat(commit(10)).isEqualTo(Errors.NONE);
  }

  /** kafkajs repeats a commitOffsets() whose connection has failed, with the generation that is current by then. */
  @Test
  void refusesAnOffsetThatKafkajsMayRepeatFromBeforeTheRewind() throws IOException {
    client = cluster.connectTo(1);
    joinWith(Requests.createKafkajsJoin(group, log));
    reconnect();
    rewindAndRejoinAsKafkajs();
    assertThat(List.of(commit(1), commit(9))).containsOnly(Errors.ILLEGAL_GENERATION);
  }

  /** The refusal of an automatic commit causes a join, after which a retry's backoff can end. */
  @Test
  void refusesKafkajsRetryThatArrivesAfterTheSecondJoin() throws IOException {
    client = cluster.connectTo(1);
    joinWith(Requests.createKafkajsJoin(group, log));
    // The commitOffsets() of offset 9 fails with this connection.
    reconnect();
    rewindAndRejoinAsKafkajs();
    assertThat(commit(1)).isEqualTo(Errors.ILLEGAL_GENERATION);
    joinWith(Requests.createKafkajsJoin(group, log).setMemberId(member.memberId()));

    assertThat(commit(9)).isEqualTo(Errors.ILLEGAL_GENERATION);
    assertThat(cluster.getAdmin().listConsumers(log).getFirst().checkpointOffset()).isZero();
  }

  @Test
  void acceptsKafkajsIfNoCommitFromBeforeTheRewindCanHaveFailed() throws IOException {
    client = cluster.connectTo(1);
    joinWith(Requests.createKafkajsJoin(group, log));
    rewindAndRejoinAsKafkajs();
    assertThat(commit(5)).isEqualTo(Errors.NONE);

    reconnect();
    client.call(new LeaveGroupRequestData().setGroupId(group).setMemberId(member.memberId()), 1);
    joinWith(Requests.createKafkajsJoin(group, log));
    assertThat(commit(9)).isEqualTo(Errors.NONE);
  }

  /** After the error of one broker's fetch, kafkajs joins with its id while another broker's batch is processed. */
  @Test
  void refusesKafkajsIfItHasJoinedBeforeItWasToldTo() {
    client = cluster.connectTo(1);
    joinWith(Requests.createKafkajsJoin(group, log));
    cluster.getAdmin().rewindConsumer(log, group, 0);
    waitForRemoval();
    assertThat(client.<JoinGroupResponseData>call(Requests.createKafkajsJoin(group, log).setMemberId(member.memberId()))
        .errorCode())
        .isEqualTo(Errors.UNKNOWN_MEMBER_ID.code());
    joinWith(Requests.createKafkajsJoin(group, log));
    joinWith(Requests.createKafkajsJoin(group, log).setMemberId(member.memberId()));

    assertThat(commit(9)).isEqualTo(Errors.ILLEGAL_GENERATION);
    joinWith(Requests.createKafkajsJoin(group, log).setMemberId(member.memberId()));
    assertThat(commit(9)).isEqualTo(Errors.NONE);
  }

  /** aiokafka names no software, and sends its session timeout in place of its poll interval. */
  @Test
  void refusesAiokafkaAfterAnOutageThatExceedsItsRebalanceTimeout() throws IOException {
    client = cluster.connectTo(1);
    client.call(Requests.createJoin(group, "", log).setRebalanceTimeoutMs(200).setSessionTimeoutMs(1_000));
    reconnect();
    // Each further join waits for the session timeout of the previous member, which makes an outage of 2 s.
    for (int probeCount = 0; probeCount < 2; probeCount++) {
      client.call(Requests.createJoin(group + "-probe", "", log).setSessionTimeoutMs(1_000));
    }
    client.call(Requests.createJoin(group + "-probe", "", log));
    cluster.getAdmin().rewindConsumer(log, group, 0);
    member = joinGroup(client, group, log);

    assertThat(commit(9)).isEqualTo(Errors.POLICY_VIOLATION);
  }

  private void joinWith(JoinGroupRequestData join) {
    member = client.call(join);
    client.call(Requests.createSync(group, member));
  }

  private void recreateLog(long firstOffset) {
    cluster.getAdmin().unregisterConsumer(log, group);
    cluster.getAdmin().deleteLog(log);
    cluster.getAdmin().createLog(log, Map.of("max-bytes", "1MiB"), firstOffset);
    cluster.appendRecords(log, 10);
    waitForRemoval();
  }

  private void rebalance() {
    int generation = member.generationId();
    joinWith(Requests.createJoin(group, member.memberId(), log));
    assertThat(member.generationId()).isGreaterThan(generation);
  }

  private void reconnect() throws IOException {
    client.close();
    client = cluster.connectTo(1);
  }

  private void rewindAndRejoinAsKafkajs() {
    cluster.getAdmin().rewindConsumer(log, group, 0);
    waitForRemoval();
    joinWith(Requests.createKafkajsJoin(group, log));
  }

  private void waitForRemoval() {
    TestCluster.waitUntil(() -> sendHeartbeat(client, group, member) == removalError);
  }

  private void joinAs(String softwareName) {
    client = cluster.connectTo(1);
    Requests.identifyClient(client, softwareName);
    member = joinGroup(client, group, log);
  }

  private void rewindAndRejoin() {
    cluster.getAdmin().rewindConsumer(log, group, 0);
    waitForRemoval();
    member = joinGroup(client, group, log);
  }

  private Errors commit(long offset) {
    return commitOffset(client, group, member, log, offset);
  }
}
