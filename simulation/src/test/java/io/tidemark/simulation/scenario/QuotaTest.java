package io.tidemark.simulation.scenario;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.client.ClientOptions;
import io.tidemark.client.internal.SubscriptionSpec;
import io.tidemark.protocol.message.AccessChange;
import io.tidemark.protocol.message.AccessRequest;
import io.tidemark.protocol.message.ConsumerCommand;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.Query;
import io.tidemark.protocol.message.ReadResponse;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.Quota;
import io.tidemark.simulation.cluster.CheckedSession;
import io.tidemark.simulation.cluster.SimulatedClient;
import io.tidemark.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class QuotaTest extends Scenario {
  private static final String USER = "batch";
  private static final String RECORD = "x".repeat(1_000);
  /** About ten records per second. */
  private static final long RATE = 10_700;
  private static final String PROXY_RACK = "readers";

  private long lastToken;

  @Test
  void delaysAppendsBeforeTheyTakeOffsetsAndNoOtherUser() {
    setQuota(RATE, Quota.UNLIMITED);
    List<CompletableFuture<Long>> appends = appendRecords(connectUser(), 100);

    cluster.runFor(ofSeconds(5));

    assertThat(countDone(appends)).isBetween(55L, 62L);
    assertThat(getCommittedLog().getCommitOffset()).isEqualTo(countDone(appends));
    assertCompletesPromptly(appendRecords(client, 1).getFirst());
    cluster.awaitResult(appends.getLast());
  }

  @Test
  void dividesTheRateAmongTheConnectionsOfAUser() {
    setQuota(RATE, Quota.UNLIMITED);
    List<CompletableFuture<Long>> first = appendRecords(connectUser(), 100);
    cluster.runFor(ofSeconds(1));
    long earlierCount = countDone(first);
    List<CompletableFuture<Long>> second = appendRecords(connectUser(), 100);

    cluster.runFor(ofSeconds(6));

    assertThat(List.of(countDone(first) - earlierCount, countDone(second)))
        .allSatisfy(count -> assertThat(count).isBetween(28L, 32L));
    setQuota(Quota.UNLIMITED, Quota.UNLIMITED);
    assertThat(countDone(first) + countDone(second)).isEqualTo(200);
  }

  @Test
  void appendsRecordsThatExceedTheQuotaBeyondTheTimeoutAndSendsEachOnce() {
    setQuota(25, Quota.UNLIMITED);
    SimulatedClient user = connectUser();
    AtomicInteger sentCount = new AtomicInteger();
    cluster.getNetwork().addObserver(frame -> sentCount
        .addAndGet(frame.senderId() == user.getHostId() && frame.message() instanceof LogRequest.Append ? 1 : 0));
    List<CompletableFuture<Long>> appends = appendRecords(user, 3);

    cluster.runUntil("the last append", appends.getLast()::isDone, ofMinutes(2));

    assertThat(appends.stream().map(CompletableFuture::join)).containsExactly(0L, 1L, 2L);
    assertThat(sentCount).hasValue(3);
  }

  @Test
  void extendsTimeoutBelowOneSecondDuringEveryDelay() {
    setQuota(RATE, Quota.UNLIMITED);
    CheckedSession session = cluster.awaitResult(
        cluster.createClient(ClientOptions.builder().batchBytes(1).appendTimeout(Duration.ofMillis(700)), USER)
            .openSession(log, ""));
    // Delays of 0.4 s and 2 s alternate.
    List<CompletableFuture<Long>> appends =
        IntStream.range(0, 12).mapToObj(index -> session.append(index + RECORD.repeat(index % 2 == 0 ? 4 : 20)))
            .toList();

    cluster.runUntil("the last append", appends.getLast()::isDone, ofMinutes(1));

    assertThat(appends.getLast()).isCompletedWithValue(11L);
  }

  @Test
  void sendsOneLargeBatchAtOnceToManyIdleSubscriptions() {
    setQuota(Quota.UNLIMITED, RATE);
    List<Response.LogLocation> logs = IntStream.range(0, 6)
        .mapToObj(index -> cluster.createLog("part" + index, Map.of("max-bytes", "16MiB"))).toList();
    SimulatedClient user = connectUser();
    logs.forEach(part -> user.readRecords(part, new SubscriptionSpec(0, true, false, nodeB.getNodeId(), "", TIMEOUT)));
    cluster.runFor(ofSeconds(2));
    AtomicInteger deliveredCount = new AtomicInteger();
    cluster.getNetwork().addObserver(frame -> deliveredCount.addAndGet(frame.message() instanceof ReadResponse.Records
        && frame.receiverId() == user.getHostId() ? 1 : 0));

    for (Response.LogLocation part : logs) {
      cluster.awaitResult(cluster.awaitResult(client.openSession(part, "")).append(RECORD.repeat(40)));
    }
    cluster.runFor(ofSeconds(1));
    assertThat(deliveredCount).hasValue(1);
    cluster.runFor(ofSeconds(3));
    assertThat(deliveredCount).hasValue(2);
    cluster.runUntil("all batches", () -> deliveredCount.get() == logs.size(), ofSeconds(20));
  }

  @Test
  void sendsOneOfManyLargeBatchesThatBecomeVisibleTogether() {
    setQuota(Quota.UNLIMITED, RATE);
    SimulatedClient user = connectUser();
    for (int count = 0; count < 6; count++) {
      user.readRecords(log, new SubscriptionSpec(0, true, false, nodeB.getNodeId(), "", TIMEOUT));
    }
    cluster.runFor(ofSeconds(2));
    AtomicInteger deliveredCount = new AtomicInteger();
    cluster.getNetwork().addObserver(frame -> deliveredCount.addAndGet(frame.message() instanceof ReadResponse.Records
        && frame.receiverId() == user.getHostId() ? 1 : 0));

    cluster.awaitResult(cluster.awaitResult(client.openSession(log, "")).append(RECORD.repeat(40)));
    cluster.runFor(ofSeconds(1));

    assertThat(deliveredCount).hasValue(1);
    cluster.runUntil("all batches", () -> deliveredCount.get() == 6, ofSeconds(30));
  }

  @Test
  void servesEachSubscriptionWithLargeBatchesInTurn() {
    int subscriptionCount = 16;
    int roundCount = 3;
    CheckedSession session = cluster.awaitResult(client.openSession(log, ""));
    IntStream.range(0, 30).forEach(index -> cluster.awaitResult(session.append(RECORD.repeat(10))));
    setQuota(Quota.UNLIMITED, RATE);
    SimulatedClient user = connectUser();
    List<Long> servedIds = new ArrayList<>();
    cluster.getNetwork().addObserver(frame -> {
      if (frame.message() instanceof ReadResponse.Records && frame.receiverId() == user.getHostId()) {
        servedIds.add(frame.requestId());
      }
    });
    for (int count = 0; count < subscriptionCount; count++) {
      user.readRecords(log, new SubscriptionSpec(0, true, false, nodeB.getNodeId(), "", TIMEOUT));
    }

    // A batch takes just under 1 s of the quota.
    cluster.runUntil("the rounds", () -> servedIds.size() >= roundCount * subscriptionCount,
        ofSeconds(roundCount * subscriptionCount));

    assertThat(servedIds.stream().collect(Collectors.groupingBy(id -> id, Collectors.counting())).values())
        .hasSize(subscriptionCount).allSatisfy(count -> assertThat(count).isBetween(roundCount - 1L, roundCount + 1L));
  }

  @Test
  void newSubscriptionsDoNotStarveAnOlderOne() {
    CheckedSession session = cluster.awaitResult(client.openSession(log, ""));
    IntStream.range(0, 30).forEach(index -> cluster.awaitResult(session.append(RECORD.repeat(10))));
    setQuota(Quota.UNLIMITED, RATE);
    SimulatedClient follower = connectUser();
    AtomicInteger deliveredCount = new AtomicInteger();
    cluster.getNetwork().addObserver(frame -> deliveredCount.addAndGet(frame.message() instanceof ReadResponse.Records
        && frame.receiverId() == follower.getHostId() ? 1 : 0));
    follower.readRecords(log, new SubscriptionSpec(0, true, false, nodeB.getNodeId(), "", TIMEOUT));
    runUntil("the first debt", () -> deliveredCount.get() >= 2);
    int previousCount = deliveredCount.get();

    SimulatedClient user = connectUser();
    for (int count = 0; count < 10; count++) {
      var spec = new SubscriptionSpec(29, false, false, nodeB.getNodeId(), "", TIMEOUT);
      cluster.awaitResult(user.readRecords(log, spec));
    }

    assertThat(deliveredCount.get() - previousCount).isGreaterThanOrEqualTo(4);
  }

  @Test
  void failsASessionThatDoesNotWaitForItsQuota() {
    setQuota(25, Quota.UNLIMITED);
    List<CompletableFuture<Long>> appends = appendRecords(cluster.createClient(
        ClientOptions.builder().batchBytes(1).waitForQuota(false).appendTimeout(ofSeconds(2)), USER), 2);

    assertThatThrownBy(() -> cluster.awaitResult(appends.getLast())).hasMessageContaining("the user's quota");
  }

  @Test
  void checkpointsAndQueriesOvertakeDelayedBatches() {
    setQuota(100, 100);
    commitCommand(new ConsumerCommand.RegisterConsumer("indexer", 0, false, "", ""));
    SimulatedClient user = connectUser();
    List<CompletableFuture<Long>> appends = appendRecords(user, 2);
    cluster.awaitResult(appends.getFirst());

    assertCompletesPromptly(
        user.commitCommand(log, new ConsumerCommand.Checkpoint("indexer", ConsumerCommand.Checkpoint.ANY_EPOCH, 1)));
    assertCompletesPromptly(user.queryLog(log, new Query.GetOffsets()));

    assertThat(appends.getLast()).isNotDone();
    cluster.awaitResult(appends.getLast());
  }

  @Test
  void storesDelayedBatchesOnceAndInOrderAcrossLeadersAndKeepsTheQuotaAcrossRestarts() {
    setQuota(RATE, Quota.UNLIMITED);
    List<CompletableFuture<Long>> appends = appendRecords(connectUser(), 200);
    cluster.runFor(ofSeconds(1));
    transferLeadership(nodeB);
    cluster.runFor(ofSeconds(1));
    cluster.getNodes().forEach(SimulatedNode::kill);
    removeFaults();
    cluster.runFor(ofSeconds(5));
    assertThat(appends.getLast()).isNotDone();

    cluster.awaitResult(appends.getLast());

    assertThat(appends.stream().map(appended -> appended.join().intValue()))
        .containsExactlyElementsOf(IntStream.range(0, 200).boxed().toList());
  }

  @Test
  void keepsTheDebtOfAUserOnEachNodeAcrossChangesOfLeader() {
    setQuota(RATE, Quota.UNLIMITED);
    var session = cluster.awaitResult(connectUser().openSession(log, ""));
    cluster.awaitResult(session.append(RECORD.repeat(200)));
    transferLeadership(nodeB);
    cluster.awaitResult(session.append(RECORD.repeat(200)));
    CompletableFuture<Long> third = session.append(RECORD);

    transferLeadership(nodeA);
    cluster.runFor(ofSeconds(3));

    assertThat(third).isNotDone();
    cluster.awaitResult(third);
  }

  @Test
  void dividesTheReadRateAmongSubscriptionsUntilTheQuotaIsRemoved() {
    storeRecords(150);
    setQuota(Quota.UNLIMITED, RATE);
    SimulatedClient user = connectUser();
    var spec = new SubscriptionSpec(0, false, false, nodeB.getNodeId(), "", TIMEOUT);
    var reads = Stream.generate(() -> user.readRecords(log, spec)).limit(2).toList();

    cluster.runFor(ofSeconds(26));
    assertThat(reads).noneMatch(CompletableFuture::isDone);
    cluster.runFor(ofSeconds(5));

    assertThat(reads).allSatisfy(read -> assertThat(read.getNow(List.of())).hasSize(150));
    var lastRead = user.readRecords(log, spec);
    setQuota(Quota.UNLIMITED, Quota.UNLIMITED);
    assertThat(lastRead.getNow(List.of())).hasSize(150);
  }

  @Test
  void readsRecordsThatExceedTheQuotaWithoutAFailover() {
    storeRecords(3);
    setQuota(Quota.UNLIMITED, 25);
    TailReader reader = new TailReader(this, 0, connectUser());

    cluster.runFor(ofSeconds(60));
    assertThat(reader.nextOffset).isEqualTo(2);
    cluster.runFor(ofSeconds(30));

    assertThat(reader.nextOffset).isEqualTo(3);
    assertThat(reader.subscribeCount).isOne();
  }

  @Test
  void limitsASubscriptionThatWasOpenBeforeTheQuota() {
    TailReader reader = new TailReader(this, 0, connectUser());
    reader.awaitServingNode();
    setQuota(Quota.UNLIMITED, RATE);

    storeRecords(100);
    cluster.runFor(ofSeconds(5));

    assertThat(reader.nextOffset).isBetween(55L, 70L);
    reader.awaitEndOfLog();
  }

  @Test
  void limitsTheFirstReadThroughAProxy() {
    int proxyId = cluster.addProxy(PROXY_RACK, "1MiB").getHostId();
    SimulatedClient writer = cluster.createClient(ClientOptions.builder().batchBytes(SEGMENT_BYTES));
    cluster.awaitResult(appendRecords(writer, 5_000).getLast());
    setQuota(Quota.UNLIMITED, 500 * RECORD.length());
    TailReader reader = new TailReader(this, 0, cluster.createClient(ClientOptions.builder().rack(PROXY_RACK), USER));

    cluster.runFor(ofSeconds(3));

    assertThat(reader.servingNodeId).isEqualTo(proxyId);
    // A proxy sends up to 1 MiB in one piece.
    assertThat(reader.nextOffset).isBetween(1_500L, 3_200L);
    reader.awaitEndOfLog();
    assertThat(reader.subscribeCount).isOne();
  }

  /** The proxy has the records in its cache, so it can send them in the task that accepts the subscription. */
  @Test
  void limitsTheFirstReadFromTheCacheOfAProxy() {
    int proxyId = cluster.addProxy(PROXY_RACK, "1MiB").getHostId();
    TailReader unlimited = new TailReader(this, 0, cluster.createClient(ClientOptions.builder().rack(PROXY_RACK)));
    cluster.runFor(ofSeconds(1));
    storeRecords(150);
    unlimited.awaitEndOfLog();
    setQuota(Quota.UNLIMITED, RATE);
    TailReader reader = new TailReader(this, 0, cluster.createClient(ClientOptions.builder().rack(PROXY_RACK), USER));

    cluster.runFor(ofSeconds(5));

    assertThat(List.of(unlimited.servingNodeId, reader.servingNodeId)).containsOnly(proxyId);
    assertThat(reader.nextOffset).isBetween(55L, 70L);
    reader.awaitEndOfLog();
  }

  /** Returns a client that sends each record as a batch. */
  private SimulatedClient connectUser() {
    return cluster.createClient(ClientOptions.builder().batchBytes(1), USER);
  }

  /** Runs until every node and every waiting request has the quota. */
  private void setQuota(long appendRate, long readRate) {
    var change = AccessChange.SetQuota.of(new Quota(USER, appendRate, readRate, Quota.UNLIMITED));
    cluster.awaitResult(
        client.getAsyncClient().callAnyNode(new AccessRequest.ChangeAccess(++lastToken, change), TIMEOUT));
    cluster.runFor(ofSeconds(1));
  }

  private List<CompletableFuture<Long>> appendRecords(SimulatedClient sender, int recordCount) {
    CheckedSession session = cluster.awaitResult(sender.openSession(log, ""));
    return IntStream.range(0, recordCount).mapToObj(index -> session.append(index + RECORD)).toList();
  }

  /** Stores each record in an entry of its own. */
  private void storeRecords(int recordCount) {
    CheckedSession session = cluster.awaitResult(client.openSession(log, ""));
    IntStream.range(0, recordCount).forEach(index -> cluster.awaitResult(session.append(index + RECORD)));
  }

  private void assertCompletesPromptly(CompletableFuture<?> future) {
    long startNanos = cluster.getScheduler().getNowNanos();
    cluster.awaitResult(future);
    assertThat(Duration.ofNanos(cluster.getScheduler().getNowNanos() - startNanos)).isLessThan(NORMAL_LATENCY);
  }

  private static long countDone(List<CompletableFuture<Long>> appends) {
    return appends.stream().filter(CompletableFuture::isDone).count();
  }
}
