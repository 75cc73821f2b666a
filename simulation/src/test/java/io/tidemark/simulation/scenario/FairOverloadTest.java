package io.tidemark.simulation.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.tidemark.client.ClientOptions;
import io.tidemark.protocol.Limits;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.message.SessionResponse;
import io.tidemark.simulation.cluster.CheckedSession;
import io.tidemark.simulation.cluster.SimulatedNode;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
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

  @ParameterizedTest
  @ValueSource(ints = {1 << 17, 1 << 19})
  void givesSessionsEqualSharesWhateverTheirBatchSizes(int smallBatchBytes) {
    CheckedSession largeSession = openSession(ClientOptions.builder().batchBytes(1 << 20));
    CheckedSession smallSession = openSession(ClientOptions.builder().batchBytes(smallBatchBytes));
    var largeBatches = startAppends(largeSession, 200);
    cluster.runFor(NORMAL_LATENCY);
    var smallBatches = startAppends(smallSession, 200);

    cluster.awaitResult(largeBatches.getLast());
    assertThat(countCompleted(smallBatches)).isCloseTo(200, withinPercentage(20));
    cluster.awaitResult(smallBatches.getLast());
  }

  /** It sends its whole window of batches at once, and the next one after each answer. */
  @Test
  void givesNoLargerShareToASessionThatIgnoresItsCredit() {
    long sessionId = openSession();
    var compliant = startAppends(openSession(ClientOptions.builder()), 200);
    Deque<CompletableFuture<Response>> window = new ArrayDeque<>();
    long acknowledgedCount = 0;
    while (!compliant.getLast().isDone()) {
      while (window.size() < Limits.SESSION_WINDOW_BATCHES) {
        window.add(sendBatch(nodeA, sessionId, acknowledgedCount + window.size(), RECORD_BYTES));
      }
      if (cluster.awaitResult(window.removeFirst()) instanceof SessionResponse.Appended) {
        acknowledgedCount++;
      } else {
        window.forEach(cluster::awaitResult);
        window.clear();
      }
    }

    assertThat(acknowledgedCount).isBetween(100L, 240L);
    window.forEach(cluster::awaitResult);
  }

  @Test
  void storesARecordOfAQuietSessionBeforeTheBacklogOfTheOthers() {
    List<CompletableFuture<Long>> backlog =
        startSessions(6, ClientOptions.builder(), 40);
    cluster.runFor(NORMAL_LATENCY);

    assertThat(cluster.awaitResult(producer.startAppend())).isLessThan(backlog.size() / 4);
    backlog.forEach(cluster::awaitResult);
  }

  /** The sessions offer 1.6 to 4.2 times the capacity, and their last records wait for longer than the timeout. */
  @ParameterizedTest
  @ValueSource(doubles = {3e6, 5e6, 8e6})
  void endsNoSessionAndUsesTheCapacity(double capacityBytesPerSecond) {
    limitCapacity(capacityBytesPerSecond);
    long startNanos = cluster.getScheduler().getNowNanos();
    List<CompletableFuture<Long>> appends = appendSteadily(ClientOptions.builder().appendTimeout(OBSERVATION_TIME));

    appends.forEach(cluster::awaitResult);
    double elapsedSeconds = (cluster.getScheduler().getNowNanos() - startNanos) / 1e9;
    assertThat(appends.size() * (double) RECORD_BYTES / elapsedSeconds).isGreaterThan(0.8 * capacityBytesPerSecond);
  }

  @Test
  void keepsTheSessionsWithinTheirShareCurrentBesideABusierOne() {
    limitCapacity(9e6);
    CheckedSession busiestSession = openSession(ClientOptions.builder());
    List<CheckedSession> sessions = Stream.generate(() -> openSession(ClientOptions.builder())).limit(2).toList();
    List<CompletableFuture<Long>> busiestAppends = new ArrayList<>();
    List<CompletableFuture<Long>> appends = new ArrayList<>();
    // The busiest session appends 8 MB/s, and the others 2 each.
    for (int step = 0; step < 200; step++) {
      busiestAppends.addAll(startAppends(busiestSession, 4));
      sessions.forEach(session -> appends.addAll(startAppends(session, 1)));
      cluster.runFor(ofMillis(50));
    }

    cluster.runFor(ofSeconds(1));
    assertThat(countCompleted(appends)).isEqualTo(appends.size());
    assertThat(countCompleted(busiestAppends)).isLessThan(busiestAppends.size());
    busiestAppends.forEach(cluster::awaitResult);
  }

  /** Its turn comes once each of the other sessions has had as many bytes. */
  @Test
  void keepsASessionWhoseLargeRecordWaitsLongerThanItsTimeout() {
    limitCapacity(3e6);
    Duration timeout = ofSeconds(5);
    List<CheckedSession> sessions = Stream.generate(() -> openSession(ClientOptions.builder())).limit(40).toList();
    CheckedSession late = openSession(ClientOptions.builder().appendTimeout(timeout));
    var backlog = sessions.stream().flatMap(session -> startAppends(session, 8).stream()).toList();
    cluster.runFor(NORMAL_LATENCY);
    CompletableFuture<Long> append = late.append(LogRequest.NO_NUMBER, new byte[6 * RECORD_BYTES]);

    cluster.runFor(timeout.plusSeconds(1));
    assertThat(append).isNotDone();
    cluster.awaitResult(append);
    backlog.forEach(cluster::awaitResult);
  }

  /** The timeout ends before two reports can show that the record waits for its turn. */
  @Test
  void namesTheOverloadIfASessionTimesOutWhileTheLogCommits() {
    limitCapacity(3e6);
    List<CheckedSession> sessions = Stream.generate(() -> openSession(ClientOptions.builder())).limit(40).toList();
    CheckedSession late = openSession(ClientOptions.builder().appendTimeout(ofMillis(1500)));
    var backlog = sessions.stream().flatMap(session -> startAppends(session, 5).stream()).toList();
    cluster.runFor(NORMAL_LATENCY);
    CompletableFuture<Long> append = startAppends(late, 1).getFirst();

    runUntil("the timeout", append::isDone);
    assertThat(append.exceptionNow()).hasMessageContaining("had no capacity").hasMessageNotContaining("majority");
    backlog.forEach(cluster::awaitResult);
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

  private static long countCompleted(List<CompletableFuture<Long>> appends) {
    return appends.stream().filter(CompletableFuture::isDone).count();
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
