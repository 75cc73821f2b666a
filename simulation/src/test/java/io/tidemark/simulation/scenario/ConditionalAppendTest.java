package io.tidemark.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.ClientOptions;
import io.tidemark.client.internal.AsyncSession;
import io.tidemark.client.internal.Failures;
import io.tidemark.protocol.message.SessionResponse;
import io.tidemark.protocol.model.BatchCondition;
import io.tidemark.protocol.record.Compression;
import io.tidemark.simulation.cluster.SimulatedNode;
import io.tidemark.simulation.network.MessageRule;
import io.tidemark.simulation.workload.AtomicAppends;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class ConditionalAppendTest extends Scenario {
  private static final long NO_OFFSET = BatchCondition.NO_OFFSET;

  private long lastAppendId;

  ConditionalAppendTest() {
    updateSettings(Map.of("key-conditions", "true"));
  }

  @Test
  void storesExactlyOneOfTheAppendsThatRaceBeforeAnyCommit() {
    List<AsyncSession> sessions = Stream.generate(this::openAsyncSession).limit(8).toList();
    List<SimulatedNode> stalled = List.of(nodeB, nodeC, nodeD);
    stalled.forEach(SimulatedNode::stallDisk);
    var byEnd = sessions.stream().map(session -> append(session, 0, NO_OFFSET, "order", "payment")).toList();
    var byKey = sessions.stream().map(session -> append(session, NO_OFFSET, 0, "refund")).toList();
    cluster.runFor(Duration.ofMillis(200));
    assertThat(Stream.concat(byEnd.stream(), byKey.stream())).noneMatch(CompletableFuture::isDone);
    stalled.forEach(SimulatedNode::resumeDisk);

    assertThat(byEnd.stream().map(cluster::awaitResult)).containsOnlyOnce("0").containsOnly("0", "CONDITION_FAILED");
    assertThat(byKey.stream().map(cluster::awaitResult)).containsOnlyOnce("2").containsOnly("2", "CONDITION_FAILED");
    assertThat(getCommittedLog().getCommitOffset()).isEqualTo(3);
  }

  @ParameterizedTest
  @EnumSource(names = {"NONE", "GZIP"})
  void repeatsEveryOutcomeOfASharedBatchOnANewLeader(Compression compression) {
    AsyncSession session = cluster.awaitResult(cluster.createClient(ClientOptions.builder().compression(compression))
        .getAsyncClient().openSession(log, "", TIMEOUT));
    MessageRule responses =
        cluster.getNetwork().addRule(frame -> frame.message() instanceof SessionResponse.PartlyAppended);
    var outcomes = List.of(append(session, NO_OFFSET, 0, "a", "b"), append(session, NO_OFFSET, 0, "c", "b"),
        append(session, NO_OFFSET, NO_OFFSET, "d"), append(session, NO_OFFSET, 0, "c"), append(session, 3, 0, "e"));
    runUntil("the commit", () -> responses.getMatchCount() == 1);
    nodeA.losePower();
    responses.remove();

    assertThat(outcomes.stream().map(cluster::awaitResult))
        .containsExactly("0", "CONDITION_FAILED", "2", "3", "CONDITION_FAILED");
    assertThat(cluster.awaitResult(append(session, 4, 4, "a"))).isEqualTo("4");
  }

  @Test
  void keepsTheOrderOfOtherSessionsWhileItRecompressesBatches() {
    var compressing = cluster.createClient(ClientOptions.builder().compression(Compression.GZIP)).getAsyncClient();
    List<AsyncSession> sessions =
        Stream.generate(() -> cluster.awaitResult(compressing.openSession(log, "", TIMEOUT))).limit(8).toList();

    var outcomes = IntStream.range(0, 40).mapToObj(index -> append(sessions.get(index % 8), NO_OFFSET, 0,
        "key-" + index % 20 + "x".repeat(500))).toList();

    assertThat(outcomes.stream().map(cluster::awaitResult).filter(outcome -> !outcome.equals("CONDITION_FAILED"))
        .map(Integer::valueOf)).containsExactlyInAnyOrderElementsOf(IntStream.range(0, 20).boxed().toList());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4})
  void recoversAllRecordsOrNoneAfterAPowerLossDuringTheAppend(int flushedCount) {
    AsyncSession session = openAsyncSession();
    List<SimulatedNode> stalled = List.of(nodeA, nodeB, nodeC, nodeD, nodeE).subList(flushedCount, 5);
    stalled.forEach(SimulatedNode::stallDisk);
    CompletableFuture<String> outcome =
        append(session, 0, 0, IntStream.range(0, 200).mapToObj(index -> "key-" + index).toArray(String[]::new));
    cluster.runFor(Duration.ofMillis(20));

    stalled.forEach(SimulatedNode::losePower);
    stalled.forEach(SimulatedNode::resumeDisk);
    losePowerAndRestartAll();

    assertThat(cluster.awaitResult(outcome)).isEqualTo("0");
    assertThat(getCommittedLog().getCommitOffset()).isEqualTo(200);
  }

  @Test
  void keepsARefusalAfterItsConditionHasBecomeTrue() {
    AsyncSession session = openAsyncSession();
    MessageRule responses =
        cluster.getNetwork().addRule(frame -> frame.message() instanceof SessionResponse.PartlyAppended);
    CompletableFuture<String> outcome = append(session, 1, NO_OFFSET, "a");
    runUntil("the refusal", () -> responses.getMatchCount() == 1);
    producer.appendRecord();
    responses.remove();
    losePowerAndRestartAll();

    assertThat(cluster.awaitResult(outcome)).isEqualTo("CONDITION_FAILED");
    assertThat(cluster.awaitResult(append(session, 1, NO_OFFSET, "a"))).isEqualTo("1");
  }

  @Test
  void loadsTheKeysOfEarlierTermsFromDisk() {
    cluster.awaitResult(append(openAsyncSession(), NO_OFFSET, NO_OFFSET, "refunded"));
    producer.appendSegments(20);
    losePowerAndRestartAll();
    AsyncSession session = openAsyncSession();

    assertThat(cluster.awaitResult(append(session, NO_OFFSET, 0, "refunded"))).isEqualTo("CONDITION_FAILED");
    assertThat(cluster.awaitResult(append(session, NO_OFFSET, 0, "new"))).containsOnlyDigits();
    assertThat(cluster.awaitResult(append(session, NO_OFFSET, 1, "refunded"))).containsOnlyDigits();
  }

  @Test
  void neverTakesAForgottenKeyAsAbsent() {
    AsyncSession session = openAsyncSession();
    cluster.awaitResult(append(session, NO_OFFSET, NO_OFFSET, "refunded"));
    deleteExistingEntries();
    cluster.awaitConvergence(logId);
    transferLeadership(nodeB);

    assertThat(cluster.awaitResult(append(session, NO_OFFSET, 0, "refunded"))).isEqualTo("CONDITION_TOO_OLD");
  }

  @Test
  void findsKeysThatWereAppendedWhileTheSettingWasOff() {
    AsyncSession session = openAsyncSession();
    updateSettings(Map.of("key-conditions", "false"));
    assertThat(cluster.awaitResult(append(session, NO_OFFSET, 0, "a"))).isEqualTo("INVALID_ARGUMENT");
    assertThat(cluster.awaitResult(append(session, 0, NO_OFFSET, "a"))).isEqualTo("0");
    updateSettings(Map.of("key-conditions", "true"));

    assertThat(cluster.awaitResult(append(session, NO_OFFSET, 0, "a"))).isEqualTo("CONDITION_FAILED");
    assertThat(cluster.awaitResult(append(session, NO_OFFSET, 2, "a"))).isEqualTo("OFFSET_OUT_OF_RANGE");
  }

  private AsyncSession openAsyncSession() {
    return cluster.awaitResult(client.openSession(log, "")).getAsyncSession();
  }

  /** Returns the first offset or the error code. */
  private CompletableFuture<String> append(AsyncSession session, long endOffset, long keyOffset, String... keys) {
    return session.appendAll(AtomicAppends.createAppend(++lastAppendId, List.of(keys), endOffset, keyOffset))
        .handle((offset, error) -> error == null ? offset.toString() : Failures.unwrapFailure(error).code().name());
  }
}
