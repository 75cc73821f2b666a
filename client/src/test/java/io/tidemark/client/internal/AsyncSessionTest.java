package io.tidemark.client.internal;

import static io.tidemark.client.internal.ScriptedCluster.LOCATION;
import static io.tidemark.client.internal.ScriptedCluster.TIMEOUT;
import static io.tidemark.client.internal.ScriptedCluster.getFailure;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.Unpooled;
import io.tidemark.client.AppendException;
import io.tidemark.client.ClientOptions;
import io.tidemark.client.internal.ScriptedCluster.Request;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.Limits;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.message.SessionCommand;
import io.tidemark.protocol.message.SessionResponse;
import io.tidemark.protocol.model.NumberRange;
import io.tidemark.protocol.model.SequenceRanges;
import io.tidemark.protocol.record.RecordBatches;
import io.tidemark.protocol.record.RecordDigests;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class AsyncSessionTest {
  private static final int MAX_RECORD_BYTES = 1000;

  private final ScriptedCluster cluster = new ScriptedCluster();
  private final AsyncClient client = cluster
      .connectClient(ClientOptions.builder().batchesInFlight(2).batchBytes(1024).appendBufferBytes(16 << 10).build());
  private final AsyncSession session = openSession(client);

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void accumulatesRecordsWhileTwoBatchesAreUnanswered() {
    Request first = appendAndTakeRequest();
    appendAndTakeRequest();
    List<CompletableFuture<Long>> waiting = List.of(appendRecord(1), appendRecord(1), appendRecord(1));
    assertThat(cluster.takeRequests(100)).isEmpty();

    first.answer(new SessionResponse.Appended(0));

    assertThat(RecordBatches.getRecordCount(Unpooled.wrappedBuffer(cluster.takeRequest(0).payload()), 0)).isEqualTo(3);
    assertThat(waiting).noneMatch(CompletableFuture::isDone);
  }

  @Test
  void countsTheWindowFromTheOldestUnansweredBatchAndCompletesInOrder() {
    List<Long> offsets = new ArrayList<>();
    IntStream.range(0, 12).forEach(unused -> appendRecord(900).thenAccept(offsets::add));
    List<Request> window = cluster.takeRequests(0);
    assertThat(window).hasSize(Limits.FORMAT_2_SESSION_WINDOW_BATCHES);

    window.get(1).answer(new SessionResponse.Appended(51));
    assertThat(cluster.takeRequests(0)).isEmpty();
    assertThat(offsets).isEmpty();

    window.get(0).answer(new SessionResponse.Appended(50));
    assertThat(offsets).containsExactly(50L, 51L);
    assertThat(cluster.takeRequests(0)).extracting(AsyncSessionTest::getSequence).containsExactly(8L, 9L);
  }

  @Test
  void closeReportsARecordThatFailedEarlier() {
    assertThat(appendRecord(MAX_RECORD_BYTES + 1)).isCompletedExceptionally();

    CompletableFuture<Response> closing = session.close();
    cluster.takeRequest(0).answer(Response.DONE);

    assertThat(closing).isCompletedExceptionally();
  }

  @Test
  void resendsIdenticalBatchesAfterTheLeaderIsKilled() {
    List<Request> original = List.of(appendAndTakeRequest(), appendAndTakeRequest());
    cluster.killNode(1);
    assertThat(cluster.takeRequests(100)).isEmpty();

    cluster.electLeader(3);

    List<Request> resent = cluster.takeRequests(25);
    assertThat(resent).extracting(Request::getNodeId).containsExactly(3, 3);
    for (int index = 0; index < 2; index++) {
      assertThat(resent.get(index).message()).isEqualTo(original.get(index).message());
      assertThat(resent.get(index).payload()).isEqualTo(original.get(index).payload());
    }
  }

  @Test
  void leavesAPausedLeaderOnceAnotherReplicaReportsAHigherTerm() {
    cluster.pauseNode(1);
    CompletableFuture<Long> offset = appendRecord(1);
    assertThat(cluster.takeRequests(400)).isEmpty();

    cluster.electLeader(2);
    Request resent = cluster.takeRequest(50);
    resent.answer(new SessionResponse.Appended(9));

    assertThat(resent.getNodeId()).isEqualTo(2);
    assertThat(offset).isCompletedWithValue(9L);
  }

  @Test
  void probesNoReplicaWhileASlowLeaderAcknowledgesOtherBatches() {
    IntStream.range(0, 12).forEach(unused -> appendRecord(900));
    List<Request> window = cluster.takeRequests(0);
    int frameCount = cluster.getFrameCount();

    for (Request request : window.subList(1, window.size())) {
      request.answer(new SessionResponse.Appended(getSequence(request)));
      cluster.takeRequests(100);
    }
    assertThat(cluster.getFrameCount()).isEqualTo(frameCount);

    cluster.takeRequests(200);
    assertThat(cluster.getFrameCount()).isGreaterThan(frameCount);
  }

  @Test
  void sendsFewRequestsInALongOutageAndResumesAfterIt() {
    cluster.electLeader(0);
    appendAndTakeRequest().refuse(ErrorCode.NOT_LEADER);
    cluster.takeRequests(10_000);
    int frameCount = cluster.getFrameCount();

    cluster.takeRequests(10_000);
    assertThat(cluster.getFrameCount() - frameCount).isLessThan(60);

    cluster.electLeader(2);
    assertThat(cluster.takeLogRequests(1300)).extracting(Request::getNodeId).containsExactly(2);
  }

  @Test
  void doesNotResendToASlowLeaderThatAnswersPings() {
    appendAndTakeRequest();
    assertThat(cluster.takeLogRequests(20_000)).isEmpty();
  }

  @Test
  void timesOutAsOverloadedIfTheLeaderKeepsRefusingForThatReason() {
    CompletableFuture<Long> result = appendRecord(1);
    while (!result.isDone()) {
      cluster.takeLogRequests(0).forEach(request -> request.refuse(ErrorCode.OVERLOADED));
      cluster.loop.advanceMillis(50);
    }

    assertThat(getFailure(result)).hasMessageContaining("had no capacity").hasMessageNotContaining("majority");
  }

  @Test
  void resendsInOrderAfterAnOverloadAndTheGapThatFollowsIt() {
    Request first = appendAndTakeRequest();
    Request second = appendAndTakeRequest();
    first.refuse(ErrorCode.OVERLOADED);
    second.refuse(ErrorCode.SEQUENCE_GAP);

    assertThat(cluster.takeRequests(9)).isEmpty();
    Request resent = cluster.takeRequest(16);
    assertThat(getSequence(resent)).isZero();
    assertThat(cluster.takeRequests(100)).isEmpty();
    resent.answer(new SessionResponse.Appended(0).withCredit(1 << 20));
    assertThat(cluster.takeRequests(0)).extracting(AsyncSessionTest::getSequence).containsExactly(1L);
  }

  @ParameterizedTest
  @EnumSource(names = {"DISK_FULL", "RECORD_TOO_LARGE", "SESSION_EXPIRED", "SESSION_FENCED", "UNKNOWN_LOG"})
  void reportsRefusedAndLaterRecordsAsAbsentAndSendsNothingMore(ErrorCode code) {
    CompletableFuture<Long> refused = appendRecord(1);
    Request first = cluster.takeRequest(0);
    CompletableFuture<Long> pipelined = appendRecord(1);
    Request second = cluster.takeRequest(0);
    CompletableFuture<Long> buffered = appendRecord(1);

    first.refuse(code);
    second.refuse(ErrorCode.SEQUENCE_GAP);

    assertThat(List.of(refused, pipelined, buffered, appendRecord(1))).allSatisfy(future -> {
      assertThat(getFailure(future).getCode()).isEqualTo(code);
      assertThat(((AppendException) getFailure(future)).isDefinitelyAbsent()).isTrue();
    });
    assertThat(cluster.takeRequests(60_000)).isEmpty();
  }

  @Test
  void completesAnEarlierBatchAcrossAFailoverAfterALaterOneWasRefused() {
    CompletableFuture<Long> earlier = appendRecord(1);
    cluster.takeRequest(0);
    CompletableFuture<Long> later = appendRecord(1);
    cluster.takeRequest(0).refuse(ErrorCode.DISK_FULL);

    cluster.killNode(1);
    cluster.electLeader(2);
    cluster.takeRequest(25).answer(new SessionResponse.Appended(4));

    assertThat(earlier).isCompletedWithValue(4L);
    assertThat(getFailure(later).getCode()).isEqualTo(ErrorCode.DISK_FULL);
  }

  @ParameterizedTest
  @EnumSource(names = {"DISK_FULL", "SESSION_EXPIRED", "SESSION_FENCED"})
  void onlyAFenceResolvesAnAttemptThatWasAnsweredNotLeader(ErrorCode code) {
    CompletableFuture<Long> offset = appendRecord(1);
    cluster.electLeader(2);
    cluster.takeRequest(0).refuse(ErrorCode.NOT_LEADER);
    cluster.takeRequest(25).refuse(code);

    assertThat(getFailure(offset).getCode())
        .isEqualTo(code == ErrorCode.SESSION_FENCED ? code : ErrorCode.OUTCOME_UNKNOWN);
  }

  @Test
  void timesOutSentRecordsAsUnknownAndUnsentOnesAsAbsent() {
    CompletableFuture<Long> sent = appendRecord(1);
    cluster.takeRequest(0);
    appendAndTakeRequest();
    CompletableFuture<Long> unsent = appendRecord(1);
    cluster.loop.advanceMillis(TIMEOUT.toMillis() - 1);
    assertThat(sent).isNotDone();

    cluster.loop.advanceMillis(1);

    assertThat(getFailure(sent)).hasMessageContaining("no majority answered");
    assertThat(getFailure(sent).getCode()).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
    assertThat(getFailure(unsent).getCode()).isEqualTo(ErrorCode.NO_QUORUM);
    assertThat(getFailure(session.flush()).getCode()).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
  }

  @Test
  void reportsARecordAsAbsentIfNoConnectionWasEverEstablishedForIt() {
    IntStream.rangeClosed(1, 5).forEach(cluster::killNode);
    cluster.loop.advanceMillis(1);
    CompletableFuture<Long> offset = appendRecord(1);
    cluster.loop.advanceMillis(TIMEOUT.toMillis());

    assertThat(getFailure(offset).getCode()).isEqualTo(ErrorCode.UNREACHABLE);
  }

  @Test
  void refusesAnOversizedRecordLocallyAndCompletesEarlierOnes() {
    CompletableFuture<Long> earlier = appendRecord(MAX_RECORD_BYTES);
    assertThat(getFailure(appendRecord(MAX_RECORD_BYTES + 1)).getCode()).isEqualTo(ErrorCode.RECORD_TOO_LARGE);
    assertThat(getFailure(appendRecord(1)).getCode()).isEqualTo(ErrorCode.RECORD_TOO_LARGE);

    cluster.takeRequest(0).answer(new SessionResponse.Appended(0));

    assertThat(earlier).isCompletedWithValue(0L);
    assertThat(getFailure(session.flush()).getCode()).isEqualTo(ErrorCode.RECORD_TOO_LARGE);
  }

  @Test
  void sendsTheRangeOfCallerNumbersAndRefusesOneThatDoesNotIncrease() {
    assertThatThrownBy(() -> session.append(40, 0, null, null, List.of())).hasMessageContaining("last number 40");
    session.append(41, 0, null, null, List.of());
    session.append(50, 0, null, null, List.of());
    Request request = cluster.takeRequest(0);
    long digest =
        RecordDigests.computeDigest(41, null, null, List.of()) + RecordDigests.computeDigest(50, null, null, List.of());
    assertThat(request.message()).isEqualTo(new LogRequest.Append(LOCATION.logId(), 3, 0, 41, 50, 0, digest,
        List.of(new NumberRange(0, 1, 41), new NumberRange(1, 1, 50)), true));
    assertThat(session.getLastNumber()).isEqualTo(40);

    request.answer(new SessionResponse.Appended(0));

    assertThat(session.getLastNumber()).isEqualTo(50);
  }

  @Test
  void releasesABlockedAppenderOnlyWhenRecordsAreAcknowledged() throws InterruptedException {
    while (!session.isBufferFull()) {
      appendRecord(900);
    }
    Thread appender = new Thread(() -> {
      try {
        session.awaitCapacity();
      } catch (InterruptedException e) {
        throw new IllegalStateException(e);
      }
    });
    appender.start();
    appender.join(100);
    assertThat(appender.isAlive()).isTrue();

    cluster.takeRequests(0).forEach(request -> request.answer(new SessionResponse.Appended(getSequence(request))));

    appender.join(TIMEOUT.toMillis());
    assertThat(appender.isAlive()).isFalse();
  }

  @Test
  void failsOnlyTheBlockedCallAfterTheOverloadTimeout() throws InterruptedException {
    AsyncSession limited = openSession(cluster.connectClient(
        ClientOptions.builder().appendBufferBytes(1 << 10).overloadTimeout(Duration.ofMillis(10)).build()));
    CompletableFuture<Long> admitted = limited.append(null, new byte[MAX_RECORD_BYTES]);
    assertThatThrownBy(limited::awaitCapacity).isInstanceOf(AppendException.class)
        .hasMessageContaining("overloadTimeout=10ms");

    cluster.takeRequest(1000).answer(new SessionResponse.Appended(7));
    limited.awaitCapacity();
    assertThat(admitted).isCompletedWithValue(7L);
    assertThat(limited.hasEnded()).isFalse();
  }

  @Test
  void outlastsTheTimeoutWhileBatchesAreAcknowledgedAndAdmitsLessMeanwhile() {
    AsyncSession slow = openSession(cluster.connectClient(ClientOptions.builder().batchBytes(1024).build()));
    List<CompletableFuture<Long>> offsets =
        IntStream.range(0, 60).mapToObj(unused -> slow.append(null, new byte[900])).toList();
    assertThat(slow.isBufferFull()).isFalse();

    for (int step = 0; step < 5; step++) {
      List<Request> requests = cluster.takeLogRequests(0);
      cluster.loop.advanceMillis(TIMEOUT.toMillis() / 2);
      requests.forEach(request -> request.answer(new SessionResponse.Appended(getSequence(request)).withCredit(1)));
      assertThat(slow.isBufferFull()).isTrue();
    }
    assertThat(offsets).noneMatch(CompletableFuture::isCompletedExceptionally).anyMatch(CompletableFuture::isDone);
  }

  @Test
  void closesOnlyAfterItsRecordsAreAcknowledgedEvenIfTheirFuturesWereCancelled() {
    appendRecord(1).cancel(false);
    CompletableFuture<Response> closed = session.close();
    cluster.takeRequest(100).answer(new SessionResponse.Appended(0));

    Request request = cluster.takeRequest(0);
    request.answer(Response.DONE);

    assertThat(((LogRequest.Control) request.message()).command()).isEqualTo(new SessionCommand.CloseSession(3, 0));
    assertThat(closed).isCompletedWithValue(Response.DONE);
  }

  @Test
  void sendsNothingAndHasNoTimerWhileIdle() {
    appendAndTakeRequest().answer(new SessionResponse.Appended(0));
    int frameCount = cluster.getFrameCount();

    cluster.loop.advanceMillis(60_000);

    assertThat(cluster.getFrameCount()).isEqualTo(frameCount);
    assertThat(cluster.loop.getTaskCount()).isZero();
  }

  private AsyncSession openSession(AsyncClient owner) {
    CompletableFuture<AsyncSession> opened = owner.openSession(LOCATION, "outbox", TIMEOUT);
    cluster.takeRequest(0)
        .answer(new SessionResponse.SessionOpened(3, 40, MAX_RECORD_BYTES, SequenceRanges.EMPTY, 0, false, 0));
    return opened.join();
  }

  private CompletableFuture<Long> appendRecord(int valueBytes) {
    return session.append(null, new byte[valueBytes]);
  }

  private Request appendAndTakeRequest() {
    appendRecord(1);
    return cluster.takeRequest(0);
  }

  private static long getSequence(Request request) {
    return ((LogRequest.Append) request.message()).sequence();
  }
}
