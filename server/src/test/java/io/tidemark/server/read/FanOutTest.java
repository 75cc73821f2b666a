package io.tidemark.server.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.tidemark.core.watermark.Floor;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.Message;
import io.tidemark.protocol.message.ReadResponse;
import io.tidemark.protocol.record.RecordCursor;
import io.tidemark.server.runtime.CatchUpBudget;
import io.tidemark.server.runtime.Deadlines;
import io.tidemark.transport.Connection;
import io.tidemark.transport.EventLoop;
import io.tidemark.transport.MemoryQuota;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class FanOutTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(1);
  private static final int CREDIT_BYTES = 1 << 20;
  private static final long QUOTA_BYTES = 1L << 30;

  /** Records what one subscription sends. */
  private final class Subscriber implements Connection {
    final List<Message> messages = new ArrayList<>();
    final List<Long> offsets = new ArrayList<>();
    final List<ErrorCode> errorCodes = new ArrayList<>();
    final List<ByteBuf> unsentBuffers = new ArrayList<>();
    final Subscription subscription;
    boolean paused;

    Subscriber(LogRequest.Subscribe request) {
      subscription = new Subscription(this, 1, request, quota, () -> {});
    }

    @Override
    public void send(long requestId, Message message, List<ByteBuf> payload) {
      messages.add(message);
      if (message instanceof Failure failure) {
        errorCodes.add(failure.code());
      }
      if (paused) {
        unsentBuffers.addAll(payload);
        return;
      }
      for (ByteBuf batches : payload) {
        for (RecordCursor cursor = new RecordCursor(batches.nioBuffer()); cursor.advance();) {
          offsets.add(cursor.getOffset());
        }
        batches.release();
      }
    }

    @Override
    public EventLoop getEventLoop() {
      return loop;
    }

    @Override
    public long getQueuedBytes() {
      return 0;
    }

    @Override
    public void setReading(boolean reading) {}

    @Override
    public void close() {
      subscription.close();
      unsentBuffers.forEach(ByteBuf::release);
      unsentBuffers.clear();
    }
  }

  private final VirtualTimeLoop loop = new VirtualTimeLoop();
  private final MemoryQuota quota = new MemoryQuota(QUOTA_BYTES, loop);
  private final InMemoryRecordSource source = new InMemoryRecordSource();
  private final FanOut fanOut =
      new FanOut(source, new ReadContext("server", "orders", loop, loop, new CatchUpBudget(0, 0), TIMEOUT, TIMEOUT));

  @AfterEach
  void verifyBuffersAreReleased() {
    fanOut.close();
    runTasks();
    assertThat(source.chunks).allSatisfy(chunk -> assertThat(chunk.batches().refCnt()).isOne());
    assertThat(quota.getUsedBytes()).isZero();
  }

  @Test
  void deliversTheBacklogFromTheRequestedBatchAndThenPushesNewRecords() {
    appendRecords(3);
    appendRecords(1);
    Subscriber subscriber = subscribeFrom(1);
    assertThat(subscriber.offsets).containsExactly(1L, 2L, 3L);

    source.firstCachedOffset = Long.MAX_VALUE;
    appendRecords(2);
    assertThat(subscriber.offsets).containsExactly(1L, 2L, 3L, 4L, 5L);
    assertThat(subscriber.messages.getLast())
        .isEqualTo(new ReadResponse.Records(6, false, InMemoryRecordSource.LEADER_EPOCH_ID));
    assertThat(source.pendingReads).isEmpty();
  }

  @Test
  void deliversWithoutDelayWhileOtherReadersArePaused() {
    try (MemoryQuota.Reservation otherReads = quota.reserve(1)) {
      // Leaves 1 KiB for small reservations, which is several times the size of the chunk.
      otherReads.resize(QUOTA_BYTES / 2 - 1024);
      List<Subscriber> pausedReaders = Stream.generate(() -> subscribeFrom(0)).limit(50).toList();
      pausedReaders.forEach(reader -> reader.paused = true);
      Subscriber active = subscribeFrom(0);

      appendRecords(1);

      assertThat(active.offsets).containsExactly(0L);
      for (int second = 0; second <= MemoryQuota.STALL_CHECK_COUNT + 1; second++) {
        loop.runFor(Duration.ofSeconds(1));
        appendRecords(1);
      }
      assertThat(active.offsets).hasSize((int) source.getVisibleOffset());
      assertThat(pausedReaders).as("disconnected").anyMatch(reader -> reader.unsentBuffers.isEmpty());
      pausedReaders.forEach(Subscriber::close);
    }
  }

  @Test
  void readsForAReaderThatMissedAPushWhileOthersHoldTheQuota() {
    Subscriber reader = subscribeFrom(0);
    appendRecords(1);
    try (MemoryQuota.Reservation small = quota.reserve(1); MemoryQuota.Reservation _ = quota.reserve(QUOTA_BYTES / 2)) {
      small.resize(QUOTA_BYTES / 2);
      source.appendChunk(1);
      appendRecords(1);

      assertThat(reader.offsets).containsExactly(0L, 1L, 2L);
    }
  }

  @Test
  void chargesPushedAndCachedChunksOnceForAllReaders() {
    appendRecords(1_000);
    List<Subscriber> pausedReaders = Stream.generate(() -> {
      Subscriber reader = openSubscription(new LogRequest.Subscribe(1, 0, false, "", CREDIT_BYTES));
      reader.paused = true;
      completeBarrier(true);
      return reader;
    }).limit(50).toList();

    appendRecords(1_000);

    long chunkBytes = source.chunks.stream().mapToLong(chunk -> chunk.batches().readableBytes()).sum();
    assertThat(quota.getUsedBytes()).isBetween(chunkBytes, chunkBytes * 5 / 4);
    assertThat(quota.getReferencedBytes()).isGreaterThan(50 * chunkBytes);
    pausedReaders.forEach(Subscriber::close);
  }

  @Test
  void joinsChunksForManyReadersAndContinuesWithinAJoinedOne() {
    List<Subscriber> readers = Stream.generate(() -> subscribeFrom(0)).limit(4).toList();
    readers.getFirst().paused = true;
    fanOut.addRecords(source.appendChunk(2).retainFrom(0), 1);
    Subscriber late = subscribeFrom(0);
    source.firstCachedOffset = Long.MAX_VALUE;

    appendRecords(2);

    assertThat(readers.getFirst().unsentBuffers).hasSize(1);
    assertThat(List.of(readers.getLast(), late))
        .allSatisfy(reader -> assertThat(reader.offsets).containsExactly(0L, 1L, 2L, 3L));
    readers.getFirst().close();
  }

  @Test
  void readsRecordsThatWereNotPushed() {
    Subscriber subscriber = subscribeFrom(0);
    source.appendChunk(2);
    appendRecords(1);
    assertThat(subscriber.offsets).containsExactly(0L, 1L, 2L);
  }

  @Test
  void resolvesTheEndOffsetAfterTheBarrier() {
    Subscriber subscriber = openSubscription(new LogRequest.Subscribe(1, LogRequest.FROM_END, false, "", CREDIT_BYTES));
    appendRecords(2);
    assertThat(subscriber.messages).isEmpty();

    completeBarrier(true);
    assertThat(subscriber.messages).containsExactly(
        new ReadResponse.Subscribed(2, 2, InMemoryRecordSource.LEADER_EPOCH_ID, Optional.of(source.getVersion())));
  }

  @Test
  void failsASubscriptionWhoseBarrierFails() {
    appendRecords(1);
    Subscriber subscriber = openSubscription(new LogRequest.Subscribe(1, 0, false, "", CREDIT_BYTES));
    completeBarrier(false);
    assertFailedWithoutRecords(subscriber, ErrorCode.REPLICA_UNAVAILABLE);
  }

  @Test
  void servesALocalSubscriptionWithoutABarrierOnlyIfTheSourceCanServeReads() {
    appendRecords(1);
    assertThat(subscribeLocally().offsets).containsExactly(0L);

    source.serving = false;
    assertFailedWithoutRecords(subscribeLocally(), ErrorCode.REPLICA_UNAVAILABLE);
    assertThat(source.pendingBarriers).isEmpty();
  }

  @Test
  void servesOnlyOffsetsBetweenTheFloorAndTheEnd() {
    appendRecords(3);
    source.floor = new Floor(2);
    assertThat(subscribeFrom(LogRequest.FROM_FLOOR).offsets).containsExactly(2L);
    assertFailedWithoutRecords(subscribeFrom(1), ErrorCode.BELOW_FLOOR);
    assertFailedWithoutRecords(subscribeFrom(4), ErrorCode.OFFSET_OUT_OF_RANGE);
  }

  @Test
  void checksTheFloorAgainAfterARead() {
    appendUncachedRecords(3);
    Subscriber subscriber = subscribeFrom(0);
    source.floor = new Floor(1);
    completeRead();
    assertFailedWithoutRecords(subscriber, ErrorCode.BELOW_FLOOR);
  }

  @Test
  void rejectsAReaderOfAnotherHistory() {
    appendRecords(2);
    Subscriber subscriber = openSubscription(
        new LogRequest.Subscribe(1, 1, false, "", CREDIT_BYTES, InMemoryRecordSource.LEADER_EPOCH_ID + 1));
    completeBarrier(true);
    assertFailedWithoutRecords(subscriber, ErrorCode.HISTORY_DIVERGED);
  }

  @Test
  void resumesAtTheNextOffsetWhenCreditIsAdded() {
    Subscriber subscriber = openSubscription(new LogRequest.Subscribe(1, 0, true, "", 1));
    appendRecords(1);
    appendRecords(2);
    assertThat(subscriber.offsets).containsExactly(0L);

    subscriber.subscription.addCredit(CREDIT_BYTES);
    runTasks();
    assertThat(subscriber.offsets).containsExactly(0L, 1L, 2L);
  }

  @Test
  void sharesOneUncachedReadBetweenSubscribers() {
    appendUncachedRecords(3);
    Subscriber first = subscribeFrom(0);
    Subscriber second = subscribeFrom(2);
    completeRead();
    assertThat(first.offsets).containsExactly(0L, 1L, 2L);
    assertThat(second.offsets).containsExactly(2L);
  }

  @Test
  void servesSmallCreditsAndLaterSubscribersFromOneUncachedRead() {
    source.chunksPerRead = 2;
    appendUncachedRecords(1);
    appendUncachedRecords(1);
    appendUncachedRecords(1);
    Subscriber small = openSubscription(new LogRequest.Subscribe(1, 0, true, "", 1));
    completeRead();
    assertThat(small.offsets).containsExactly(0L);

    small.subscription.addCredit(source.chunks.getFirst().batches().readableBytes());

    assertThat(subscribeFrom(1).offsets).containsExactly(1L);
    assertThat(small.offsets).containsExactly(0L, 1L);
    source.floor = new Floor(1);
    assertFailedWithoutRecords(subscribeFrom(0), ErrorCode.BELOW_FLOOR);
  }

  @Test
  void failsASubscriptionWhoseRecordsTheSourceCannotSupply() {
    appendRecords(1);
    source.corrupt = true;
    assertFailedWithoutRecords(subscribeFrom(0), ErrorCode.REPLICA_UNAVAILABLE);
  }

  @Test
  void failsASubscriptionAfterTheReadTimeout() {
    appendUncachedRecords(1);
    Subscriber subscriber = subscribeFrom(0);
    checkTimeouts();
    assertThat(subscriber.errorCodes).isEmpty();

    loop.runFor(TIMEOUT);
    checkTimeouts();
    completeRead();
    assertFailedWithoutRecords(subscriber, ErrorCode.REPLICA_UNAVAILABLE);
  }

  @Test
  void keepsOnlyLocalSubscriptionsOnAStaleSource() {
    Subscriber linearizable = subscribeFrom(0);
    Subscriber local = subscribeLocally();
    source.stalenessNanos = TIMEOUT.toNanos();
    checkTimeouts();
    assertThat(linearizable.errorCodes).isEmpty();

    source.stalenessNanos++;
    checkTimeouts();
    appendRecords(1);
    assertFailedWithoutRecords(linearizable, ErrorCode.REPLICA_UNAVAILABLE);
    assertThat(local.offsets).containsExactly(0L);
  }

  @Test
  void failsLocalSubscriptionsOnClose() {
    Subscriber subscriber = subscribeLocally();
    fanOut.addRecords(source.appendChunk(1).retainFrom(0), 1);
    fanOut.close();
    runTasks();
    assertFailedWithoutRecords(subscriber, ErrorCode.REPLICA_UNAVAILABLE);
  }

  private static void assertFailedWithoutRecords(Subscriber subscriber, ErrorCode expectedCode) {
    assertThat(subscriber.errorCodes).containsExactly(expectedCode);
    assertThat(subscriber.offsets).isEmpty();
  }

  private void appendRecords(int recordCount) {
    RecordChunk chunk = source.appendChunk(recordCount);
    fanOut.addRecords(chunk.retainFrom(0), chunk.batches().readableBytes());
    fanOut.publishRecords();
    runTasks();
  }

  private void appendUncachedRecords(int recordCount) {
    appendRecords(recordCount);
    source.firstCachedOffset = source.getVisibleOffset();
  }

  private Subscriber subscribeFrom(long offset) {
    Subscriber subscriber = openSubscription(new LogRequest.Subscribe(1, offset, false, "", CREDIT_BYTES));
    completeBarrier(true);
    return subscriber;
  }

  private Subscriber subscribeLocally() {
    return openSubscription(new LogRequest.Subscribe(1, 0, true, "", CREDIT_BYTES));
  }

  private Subscriber openSubscription(LogRequest.Subscribe request) {
    Subscriber subscriber = new Subscriber(request);
    fanOut.openSubscription(subscriber.subscription);
    runTasks();
    return subscriber;
  }

  private void completeBarrier(boolean passed) {
    source.pendingBarriers.remove().accept(passed);
    runTasks();
  }

  private void completeRead() {
    source.pendingReads.remove().run();
    runTasks();
  }

  private void checkTimeouts() {
    fanOut.onActivity();
    if (Deadlines.isDue(fanOut.getDeadlineNanos(), loop.getNanoTime())) {
      fanOut.onDeadline();
    }
    runTasks();
  }

  /** Runs for longer than the maximum interval between two pushes. */
  private void runTasks() {
    loop.runFor(Duration.ofMillis(10));
  }
}
