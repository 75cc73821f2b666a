package io.tidemark.simulation.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.tidemark.client.ClientOptions;
import io.tidemark.client.internal.Failures;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.simulation.cluster.CheckedSession;
import io.tidemark.simulation.cluster.SimulatedNode;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The links between the nodes carry far less than the producers offer. */
@Tag("long")
class FairOverloadTest extends Scenario {
  private static final int LINK_BYTES_PER_SECOND = 3_000_000;
  private static final int RECORD_BYTES = 100_000;

  private int lastRecordId;

  FairOverloadTest() {
    updateSettings(Map.of("segment-bytes", "2MiB", "max-bytes", "256MiB"));
    cluster.getNodes().forEach(sender -> cluster.getNodes().stream().filter(receiver -> receiver != sender)
        .forEach(receiver -> cluster.getNetwork().getBandwidthLimits().limitLink(sender.getNodeId(),
            receiver.getNodeId(), LINK_BYTES_PER_SECOND)));
  }

  @Test
  void givesSessionsEqualSharesWhateverTheirBatchSizes() {
    CheckedSession largeSession = openSession(ClientOptions.builder().batchBytes(1 << 20));
    CheckedSession smallSession = openSession(ClientOptions.builder().batchBytes(1 << 19));
    var largeBatches = startAppends(largeSession, 200);
    var smallBatches = startAppends(smallSession, 200);

    cluster.awaitResult(largeBatches.getLast());

    assertThat(smallBatches.stream().filter(CompletableFuture::isDone).count()).isCloseTo(200, withinPercentage(20));
    cluster.awaitResult(smallBatches.getLast());
  }

  /** A known issue: refusals limit a session's window in batches, and then no batch waits in the fair queue. */
  @Test
  void expectedToFailGivesAnEqualShareToASessionWithFarSmallerBatches() {
    CheckedSession largeSession = openSession(ClientOptions.builder().batchBytes(1 << 20));
    CheckedSession smallSession = openSession(ClientOptions.builder().batchBytes(1 << 17).overloadTimeout(TIMEOUT));
    var largeBatches = startAppends(largeSession, 200);
    cluster.runFor(NORMAL_LATENCY);
    var smallBatches = startAppends(smallSession, 200);

    cluster.awaitResult(largeBatches.getLast());

    assertThat(smallBatches.stream().filter(CompletableFuture::isDone).count()).isLessThan(160);
    cluster.awaitResult(smallBatches.getLast());
  }

  @Test
  void storesARecordOfAQuietSessionBeforeTheBacklogOfTheOthers() {
    List<CompletableFuture<Long>> backlog =
        startSessions(6, ClientOptions.builder(), 40);
    cluster.runFor(NORMAL_LATENCY);

    assertThat(cluster.awaitResult(producer.startAppend())).isLessThan(backlog.size() / 4);
    backlog.forEach(cluster::awaitResult);
  }

  @Test
  void refusesTheExcessAsOverloadedAndStoresNoneOfIt() {
    Duration timeout = ofMillis(500);
    List<CompletableFuture<Long>> appends =
        startSessions(4, ClientOptions.builder().overloadTimeout(timeout), 100);

    cluster.runFor(OBSERVATION_TIME);

    assertThat(appends).allMatch(CompletableFuture::isDone);
    List<ErrorCode> errors = listErrors(appends);
    assertThat(errors).containsOnly(ErrorCode.OVERLOADED);
    assertThat(getCommittedLog().getCommitOffset()).isEqualTo(appends.size() - errors.size());
  }

  @ParameterizedTest
  @ValueSource(doubles = {4.5e6, 5e6, 5.5e6})
  void refusesASustainedExcessPromptlyByDefault(double capacityBytesPerSecond) {
    limitCapacity(capacityBytesPerSecond);
    List<CompletableFuture<Long>> appends = appendSteadily(ClientOptions.builder());
    cluster.runFor(ofSeconds(2));

    assertThat(appends).allMatch(CompletableFuture::isDone);
    List<ErrorCode> errors = listErrors(appends);
    assertThat(errors).containsOnly(ErrorCode.OVERLOADED);
    assertThat(getCommittedLog().getCommitOffset()).isEqualTo(appends.size() - errors.size());
  }

  /**
   * A known issue: a session below twice its share waits instead of failing. At 7 and 8 MB/s that holds from the start,
   * and at 4 MB/s once two have failed. At 3 MB/s one batch takes so long that the client assumes an outage.
   */
  @ParameterizedTest
  @ValueSource(doubles = {3e6, 4e6, 7e6, 8e6})
  void expectedToFailEndsEverySustainedExcessPromptly(double capacityBytesPerSecond) {
    limitCapacity(capacityBytesPerSecond);
    List<CompletableFuture<Long>> appends = appendSteadily(ClientOptions.builder());
    cluster.runFor(ofSeconds(2));

    assertThat(appends).anyMatch(append -> !append.isDone());
    runUntil("the end of the backlog", () -> appends.stream().allMatch(CompletableFuture::isDone));
    List<ErrorCode> errors = listErrors(appends);
    assertThat(errors).isSubsetOf(ErrorCode.OVERLOADED);
    assertThat(getCommittedLog().getCommitOffset()).isEqualTo(appends.size() - errors.size());
  }

  /** A known issue: each session decides alone, so all three fail although one would fit. */
  @Test
  void expectedToFailKeepsOneOfThreeEqualSessionsThatFits() {
    limitCapacity(5e6);

    List<CompletableFuture<Long>> appends = appendSteadily(ClientOptions.builder());

    assertThat(appends.subList(appends.size() - 3, appends.size()))
        .allMatch(CompletableFuture::isCompletedExceptionally);
    cluster.awaitResult(producer.startAppend());
  }

  @Test
  void failsNoSessionBelowTwiceItsShare() {
    limitCapacity(8e6);
    appendSteadily(ClientOptions.builder()).forEach(cluster::awaitResult);
  }

  @Test
  void keepsTheSessionsThatFitOnceTheBusiestHasFailed() {
    limitCapacity(9e6);
    CheckedSession busiestSession = openSession(ClientOptions.builder());
    List<CheckedSession> sessions = Stream.generate(() -> openSession(ClientOptions.builder())).limit(2).toList();
    List<CompletableFuture<Long>> busiestAppends = new ArrayList<>();
    List<CompletableFuture<Long>> appends = new ArrayList<>();
    // The busiest session appends 8.6 MB/s, and the others 2.9 each.
    for (int step = 0; step < 300; step++) {
      busiestAppends.addAll(startAppends(busiestSession, 3));
      sessions.forEach(session -> appends.addAll(startAppends(session, 1)));
      cluster.runFor(ofMillis(35));
    }

    appends.forEach(cluster::awaitResult);
    assertThat(listErrors(busiestAppends)).containsOnly(ErrorCode.OVERLOADED);
  }

  @Test
  void waitsOutASustainedExcessIfTheClientSetsATimeout() {
    limitCapacity(5e6);
    appendSteadily(ClientOptions.builder().overloadTimeout(TIMEOUT)).forEach(cluster::awaitResult);
  }

  @Test
  void storesABulkLoadThatOutlastsTheDetectionOfAnExcess() {
    long startNanos = cluster.getScheduler().getNowNanos();

    startSessions(4, ClientOptions.builder(), 160).forEach(cluster::awaitResult);

    assertThat(cluster.getScheduler().getNowNanos() - startNanos).isGreaterThan(ofSeconds(8).toNanos());
  }

  @Test
  void failsNoSessionForTheBacklogOfAnOutage() {
    limitCapacity(5e6);
    List<SimulatedNode> majority = List.of(nodeB, nodeC, nodeD);
    cluster.getScheduler().schedule(ofMillis(200).toNanos(), () -> majority.forEach(SimulatedNode::stallDisk));
    cluster.getScheduler().schedule(ofMillis(1700).toNanos(), () -> majority.forEach(SimulatedNode::resumeDisk));

    appendSteadily(ClientOptions.builder()).forEach(cluster::awaitResult);
  }

  /** Divides {@code bytesPerSecond} among the leader's four links, so that no choice of relays carries more. */
  private void limitCapacity(double bytesPerSecond) {
    Stream.of(nodeB, nodeC, nodeD, nodeE).forEach(follower -> cluster.getNetwork().getBandwidthLimits()
        .limitLink(nodeA.getNodeId(), follower.getNodeId(), bytesPerSecond / 4));
  }

  /** Three sessions each append 4.2 MB/s for 6 s. */
  private List<CompletableFuture<Long>> appendSteadily(ClientOptions.Builder options) {
    List<CheckedSession> sessions = Stream.generate(() -> openSession(options)).limit(3).toList();
    List<CompletableFuture<Long>> appends = new ArrayList<>();
    for (long step = 0; step < 250; step++) {
      sessions.forEach(session -> appends.addAll(startAppends(session, 1)));
      cluster.runFor(ofMillis(24));
    }
    return appends;
  }

  private static List<ErrorCode> listErrors(List<CompletableFuture<Long>> appends) {
    return appends.stream().filter(CompletableFuture::isCompletedExceptionally)
        .map(append -> Failures.unwrapFailure(append.exceptionNow()).code()).toList();
  }

  private List<CompletableFuture<Long>> startSessions(int count, ClientOptions.Builder options, int recordCount) {
    List<CheckedSession> sessions = Stream.generate(() -> openSession(options)).limit(count).toList();
    return sessions.stream().flatMap(session -> startAppends(session, recordCount).stream()).toList();
  }

  private CheckedSession openSession(ClientOptions.Builder options) {
    return cluster.awaitResult(cluster.createClient(options).openSession(log, ""));
  }

  private List<CompletableFuture<Long>> startAppends(CheckedSession session, int recordCount) {
    return Stream.generate(() -> ByteBuffer.allocate(RECORD_BYTES).putInt(++lastRecordId).array()).limit(recordCount)
        .map(value -> session.append(LogRequest.NO_NUMBER, value)).toList();
  }
}
