package io.tidemark.client.internal;

import static io.tidemark.client.TestBatches.encodeBatch;
import static io.tidemark.client.internal.ScriptedCluster.LOCATION;
import static io.tidemark.client.internal.ScriptedCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.tidemark.client.BelowFloorException;
import io.tidemark.client.ClientOptions;
import io.tidemark.client.TidemarkException;
import io.tidemark.client.internal.ScriptedCluster.Request;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.Handshake;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.Message;
import io.tidemark.protocol.message.NodeRequest;
import io.tidemark.protocol.message.ReadResponse;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.message.StreamControl;
import io.tidemark.protocol.model.MissingRange;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class AsyncSubscriptionTest implements SubscriptionListener {
  private static final int WINDOW_BYTES = 4000;
  private static final Response RECORDS = new ReadResponse.Records(100, false);
  private static final Response LEADER_RECORDS = new ReadResponse.Records(100, true);
  private static final Response.LogLocation OUTDATED_LOCATION =
      new Response.LogLocation(7, "orders", LOCATION.replicas().subList(0, 4), 1);

  private final ScriptedCluster cluster = new ScriptedCluster();
  private final AsyncClient client = cluster
      .connectClient(ClientOptions.builder().readWindowBytes(WINDOW_BYTES).build());
  private final List<String> events = new ArrayList<>();
  private AsyncSubscription subscription;
  private TidemarkException failure;

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Override
  public void onRecords(ByteBuf batches, long fromOffset, long toOffset, long visibleOffset) {
    events.add(fromOffset + ".." + toOffset);
  }

  @Override
  public void onCompleted() {
    events.add("completed");
  }

  @Override
  public void onFailure(TidemarkException exception) {
    failure = exception;
  }

  @Test
  void spreadsReadersOverTheFollowers() {
    IntStream.range(0, 40).forEach(unused -> client.subscribe(LOCATION, SubscriptionSpec.followFrom(0), this));
    assertThat(cluster.takeRequests(0).stream().map(Request::getNodeId).distinct()).containsOnly(2, 3, 4, 5);
  }

  @Test
  void prefersAFollowerInItsOwnRack() {
    AsyncClient rackClient = cluster.connectClient(ClientOptions.builder().rack("rack-1").build());
    IntStream.range(0, 10).forEach(unused -> rackClient.subscribe(LOCATION, SubscriptionSpec.followFrom(0), this));
    assertThat(cluster.takeRequests(0)).extracting(Request::getNodeId).containsOnly(2);
  }

  @Test
  void deliversOnlyTheRangeFromItsStartToTheEndAtOpening() {
    Request request = subscribe(new SubscriptionSpec(3, false, false, 0, "", TIMEOUT), 3, 8);
    request.answer(RECORDS, encodeBatch(0, 5));
    request.answer(RECORDS, encodeBatch(5, 12));

    assertThat(events).containsExactly("3..5", "5..8", "completed");
    assertThat(cluster.takeRequest(0).message()).isEqualTo(new StreamControl.Unsubscribe());
  }

  @Test
  void failsOnlyOnceMostReplicasHaveAnotherClusterUuid() {
    IntStream.rangeClosed(1, 5).forEach(nodeId -> restartWithUuid(nodeId, "uuid-1"));
    int firstId = subscribe(SubscriptionSpec.followFrom(0), 0, 0).getNodeId();
    restartWithUuid(firstId, "uuid-2");
    takeResubscription(0, 0);
    assertThat(failure).isNull();

    IntStream.rangeClosed(1, 5).forEach(nodeId -> restartWithUuid(nodeId, "uuid-2"));
    cluster.loop.advanceMillis(5000);

    assertThat(failure).hasMessageContaining("another cluster UUID");
  }

  private void restartWithUuid(int nodeId, String clusterUuid) {
    cluster.setHandshake(nodeId, new Handshake.Accepted(1, "production", clusterUuid, nodeId));
    cluster.restartNode(nodeId);
  }

  @Test
  void resumesAtTheExactOffsetAfterItsReplicaIsKilled() {
    Request first = subscribe(SubscriptionSpec.followFrom(LogRequest.FROM_END), 20, 20);
    cluster.killNode(first.getNodeId());
    Request second = takeResubscription(0, 20);
    second.answer(RECORDS, encodeBatch(20, 25));
    second.refuse(ErrorCode.REPLICA_UNAVAILABLE);
    takeResubscription(0, 25).answer(RECORDS, encodeBatch(25, 30));

    assertThat(events).containsExactly("20..25", "25..30");
  }

  @Test
  void movesAfterItsReplicaIsSilentFor750Millis() {
    Request first = subscribe(SubscriptionSpec.followFrom(0), 0, 0);
    cluster.pauseNode(first.getNodeId());
    assertThat(cluster.takeRequests(749)).isEmpty();
    assertThat(takeResubscription(1, 0).getNodeId()).isNotEqualTo(first.getNodeId());
  }

  @Test
  void movesAfter750MillisAgainOnceTheBacklogThatRaisedItsSilenceLimitIsRead() {
    Request first = subscribe(SubscriptionSpec.followFrom(0), 0, 5);
    cluster.pauseNode(first.getNodeId());
    Request second = takeResubscription(750, 0);
    second.answer(new ReadResponse.Records(5, false), encodeBatch(0, 5));
    cluster.takeRequests(0);

    cluster.pauseNode(second.getNodeId());

    assertThat(takeResubscription(800, 5).getNodeId()).isNotEqualTo(second.getNodeId());
  }

  @Test
  void leavesAReplicaThatBecomesTheLeader() {
    Request first = subscribe(SubscriptionSpec.followFrom(0), 0, 0);
    first.answer(LEADER_RECORDS, encodeBatch(0, 5));
    assertThat(cluster.takeRequests(1_000)).isEmpty();

    first.answer(LEADER_RECORDS, encodeBatch(5, 9));
    Request second = takeResubscription(0, 9);
    second.answer(RECORDS, encodeBatch(9, 12));

    assertThat(second.getNodeId()).isNotEqualTo(first.getNodeId());
    assertThat(events).containsExactly("0..5", "5..9", "9..12");
  }

  @Test
  void staysOnTheLeaderIfThatNodeWasRequested() {
    Request request = subscribe(new SubscriptionSpec(0, true, false, 1, "", TIMEOUT), 0, 0);
    request.answer(LEADER_RECORDS, encodeBatch(0, 5));
    assertThat(cluster.takeRequests(1_000)).isEmpty();

    request.answer(LEADER_RECORDS, encodeBatch(5, 9));

    assertThat(cluster.takeRequests(1_000)).isEmpty();
  }

  @Test
  void idleLocalFollowerLooksForAReplicaWithAMajorityButNeedsNone() {
    client.subscribe(ScriptedCluster.LOCATION, new SubscriptionSpec(0, true, true, 0, "", Duration.ZERO), this);
    cluster.takeRequest(0).answer(new ReadResponse.Subscribed(0, 0, 0));

    List<Boolean> localFlags = new ArrayList<>();
    for (int millis = 0; millis < 3000 && !localFlags.contains(true); millis += 10) {
      for (Request request : cluster.takeRequests(10)) {
        if (request.message() instanceof LogRequest.Subscribe subscribe) {
          localFlags.add(subscribe.local());
          request.answer(Failure.of(ErrorCode.REPLICA_UNAVAILABLE, "no leader"));
        }
      }
    }

    assertThat(localFlags).hasSize(ScriptedCluster.LOCATION.replicas().size() + 1).containsOnlyOnce(true)
        .endsWith(true);
  }

  @Test
  void staysOnAnIdleReplicaThatAnswersPings() {
    Request subscription = subscribe(SubscriptionSpec.followFrom(0), 0, 0);

    List<Message> messages = new ArrayList<>();
    for (int second = 0; second < 60; second++) {
      for (Request request : cluster.takeRequests(1_000)) {
        assertThat(request.link() == subscription.link() && request.requestId() == subscription.requestId()).isFalse();
        messages.add(request.message());
        request.answer(new ReadResponse.Subscribed(0, 0));
      }
    }

    // The end of the log is queried after 6, 18 and 42 s.
    var query = new LogRequest.Subscribe(LOCATION.logId(), LogRequest.FROM_END, true, "", 0);
    var end = new StreamControl.Unsubscribe();
    assertThat(messages).containsExactly(query, end, query, end, query, end);
  }

  @Test
  void staysOnAnIdleReplicaWhileQueriesForTheEndOfTheLogTimeOut() {
    Request subscription = subscribe(SubscriptionSpec.followFrom(0), 0, 0);

    assertThat(cluster.takeRequests(60_000))
        .noneMatch(request -> request.link() == subscription.link() && request.requestId() == subscription.requestId())
        .extracting(Request::message).filteredOn(LogRequest.class::isInstance)
        .containsOnly(new LogRequest.Subscribe(LOCATION.logId(), LogRequest.FROM_END, true, "", 0));
  }

  @Test
  void pingsLessOftenWithAQuietTimeAndStillLeavesAPausedReplica() {
    AsyncClient nodeClient = cluster.connectClient(ClientOptions.builder().useProxies(false).build());
    nodeClient.subscribe(LOCATION, SubscriptionSpec.followFrom(0), this).setQuietTime(Duration.ofSeconds(2));
    Request request = cluster.takeRequest(0);
    request.answer(new ReadResponse.Subscribed(0, 0));
    int frameCount = cluster.getFrameCount();

    assertThat(cluster.takeRequests(10_000)).isEmpty();
    assertThat(cluster.getFrameCount() - frameCount).isEqualTo(4);

    cluster.pauseNode(request.getNodeId());
    assertThat(cluster.takeLogRequests(3_000)).singleElement().extracting(Request::getNodeId)
        .isNotEqualTo(request.getNodeId());
  }

  @Test
  void neverDeliversACorruptBatchAGapOrARepetition() {
    byte[] corrupt = encodeBatch(5, 9);
    corrupt[corrupt.length - 10] ^= 1;
    Request request = subscribe(SubscriptionSpec.followFrom(0), 0, 0);
    request.answer(RECORDS, encodeBatch(0, 5));

    for (byte[] payload : List.of(corrupt, encodeBatch(6, 9), encodeBatch(4, 9), new byte[0])) {
      request.answer(RECORDS, payload);
      request = takeResubscription(0, 5);
    }
    request.answer(RECORDS, encodeBatch(5, 9));

    assertThat(events).containsExactly("0..5", "5..9");
  }

  @Test
  void grantsCreditInLargeStepsAndOnlyForReturnedBytes() {
    Request request = subscribe(SubscriptionSpec.followFrom(0), 0, 0);
    byte[] batch = encodeBatch(0, 100);
    request.answer(RECORDS, batch);
    subscription.returnCredit(WINDOW_BYTES / 4 - 1);
    assertThat(cluster.takeRequests(0)).isEmpty();

    subscription.returnCredit(1);
    assertThat(cluster.takeRequest(0).message()).isEqualTo(new StreamControl.AddCredit(WINDOW_BYTES / 4));

    cluster.killNode(request.getNodeId());
    assertThat(((LogRequest.Subscribe) cluster.takeRequest(0).message()).creditBytes())
        .isEqualTo(WINDOW_BYTES - batch.length + WINDOW_BYTES / 4);
  }

  @Test
  void grantsCreditThatWasReturnedWhileItConnectedToTheNextReplica() {
    Request first = subscribe(SubscriptionSpec.followFrom(0), 0, 0);
    byte[] backlog = encodeBatch(0, 1_000);
    first.answer(LEADER_RECORDS, backlog);
    assertThat(backlog).hasSizeGreaterThan(WINDOW_BYTES);
    assertThat(cluster.takeRequests(1_000)).isEmpty();

    cluster.loop.execute(() -> subscription.returnCredit(backlog.length));
    byte[] lastBatch = encodeBatch(1_000, 1_001);
    first.answer(LEADER_RECORDS, lastBatch);
    Request second = takeResubscription(0, 1_001);

    assertThat(((LogRequest.Subscribe) second.message()).creditBytes()).isOne();
    assertThat(cluster.takeRequest(0).message())
        .isEqualTo(new StreamControl.AddCredit(WINDOW_BYTES - lastBatch.length - 1));
  }

  @Test
  void endsWithATypedExceptionBelowTheFloor() {
    MissingRange range = new MissingRange(0, 50, Optional.empty(), true, 0);
    subscribe(SubscriptionSpec.followFrom(0), 0, 0)
        .answer(new Failure(ErrorCode.BELOW_FLOOR, "below the floor", 0, Optional.of(range)));

    assertThat(failure).isInstanceOfSatisfying(BelowFloorException.class,
        exception -> assertThat(exception.getFloorOffset()).isEqualTo(50));
    assertThat(cluster.takeRequests(5000)).isEmpty();
  }

  @Test
  void aPinnedReaderUsesNoOtherNodeAndTimesOut() {
    Request request = subscribe(new SubscriptionSpec(0, false, true, 4, "", TIMEOUT), 0, 10);
    assertThat(request.getNodeId()).isEqualTo(4);
    cluster.killNode(4);

    assertThat(cluster.takeLogRequests(TIMEOUT.toMillis())).isEmpty();
    assertThat(failure).hasMessageContaining("node 4 did not answer");
    assertThat(failure.getCode()).isEqualTo(ErrorCode.UNREACHABLE);
  }

  @Test
  void readsFromAReplicaThatOnlyTheConfirmedLocationLists() {
    client.subscribe(OUTDATED_LOCATION, new SubscriptionSpec(0, false, false, 5, "", TIMEOUT), this);
    cluster.takeRequest(0).answer(new Response.LogLocation(7, "orders", LOCATION.replicas(), 1, List.of(), 1));

    assertThat(cluster.takeLogRequests(0)).extracting(Request::getNodeId).containsExactly(5);
    assertThat(failure).isNull();
  }

  @Test
  void reportsThatANodeHasNoReplicaOnceThatIsConfirmed() {
    client.subscribe(OUTDATED_LOCATION, new SubscriptionSpec(0, false, false, 5, "", TIMEOUT), this);
    Request lookup = cluster.takeRequest(0);
    assertThat(lookup.message()).isEqualTo(new NodeRequest.ResolveLog("orders", true));
    lookup.answer(OUTDATED_LOCATION);

    assertThat(failure).hasMessageContaining("node 5 has no replica");
    assertThat(failure.getCode()).isEqualTo(ErrorCode.INVALID_ARGUMENT);
  }

  @Test
  void endsOnlyOnceMostReplicasDenyALogWithoutProof() {
    Failure denial = Failure.of(ErrorCode.UNKNOWN_LOG, "not listed").withUnconfirmedVersion(9);
    Request request = subscribe(SubscriptionSpec.followFrom(0), 0, 0);
    for (int denialCount = 1; denialCount < 3; denialCount++) {
      request.answer(denial);
      assertThat(failure).isNull();
      request = cluster.takeLogRequests(0).get(0);
    }

    request.answer(denial);

    assertThat(failure.getCode()).isEqualTo(ErrorCode.UNKNOWN_LOG);
  }

  private Request subscribe(SubscriptionSpec spec, long startOffset, long endOffset) {
    subscription = client.subscribe(LOCATION, spec, this);
    Request request = cluster.takeRequest(0);
    request.answer(new ReadResponse.Subscribed(startOffset, endOffset));
    return request;
  }

  private Request takeResubscription(long millis, long expectedOffset) {
    List<Request> requests = cluster.takeRequests(millis).stream()
        .filter(request -> request.message() instanceof LogRequest.Subscribe).toList();
    assertThat(requests).extracting(request -> ((LogRequest.Subscribe) request.message()).fromOffset())
        .containsExactly(expectedOffset);
    requests.get(0).answer(new ReadResponse.Subscribed(expectedOffset, expectedOffset));
    return requests.get(0);
  }
}
