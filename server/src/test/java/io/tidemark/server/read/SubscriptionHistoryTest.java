package io.tidemark.server.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.tidemark.protocol.codec.Codec;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.Message;
import io.tidemark.protocol.message.ReadResponse;
import io.tidemark.server.runtime.CatchUpBudget;
import io.tidemark.transport.Connection;
import io.tidemark.transport.EventLoop;
import io.tidemark.transport.MemoryQuota;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What a source with three records tells a new subscription about the history before its offset. */
class SubscriptionHistoryTest implements Connection {
  private static final Duration TIMEOUT = Duration.ofSeconds(1);
  private static final Codec<LogRequest.Subscribe> CODEC = Codec.of(LogRequest.Subscribe.class);

  private final VirtualTimeLoop loop = new VirtualTimeLoop();
  private final InMemoryRecordSource source = new InMemoryRecordSource();
  private final FanOut fanOut =
      new FanOut(source, new ReadContext("server", "orders", loop, loop, new CatchUpBudget(0, 0), TIMEOUT, TIMEOUT));
  private final List<Message> messages = new ArrayList<>();

  /** The fields of {@link LogRequest.Subscribe} in release 0.2.0. */
  record EarlierSubscribe(long logId, long fromOffset, boolean local, String consumerName, int creditBytes,
      long historyId) {}

  SubscriptionHistoryTest() {
    source.appendChunk(3);
  }

  @Test
  void statesNoLeaderEpochIdToLocalReaderBeyondEnd() {
    assertThat(Stream.of(3, 4).map(offset -> (ReadResponse.Subscribed) subscribeFrom(offset))
        .map(subscribed -> subscribed.version().orElseThrow().endLeaderEpochId()))
        .containsExactly(InMemoryRecordSource.LEADER_EPOCH_ID, 0L);
  }

  @Test
  void refusesBareOffsetAboveRestoreToClientThatDoesNotCheckIt() {
    source.restoredEndOffset = Optional.of(1L);

    assertThat(subscribeAsEarlierRelease(2, "", 0)).isEqualTo(Failure.createAmbiguousOffset(2, 1));
    assertThat(List.of(subscribeFrom(2), subscribeAsEarlierRelease(1, "", 0), subscribeAsEarlierRelease(2, "ledger", 0),
        subscribeAsEarlierRelease(2, "", InMemoryRecordSource.LEADER_EPOCH_ID)))
        .hasOnlyElementsOfType(ReadResponse.Subscribed.class);
  }

  private Message subscribeFrom(long offset) {
    return openSubscription(CODEC.encode(new LogRequest.Subscribe(1, offset, true, "", 0)));
  }

  private Message subscribeAsEarlierRelease(long offset, String consumerName, long historyId) {
    return openSubscription(
        Codec.of(EarlierSubscribe.class).encode(new EarlierSubscribe(1, offset, true, consumerName, 0, historyId)));
  }

  /** Returns the first answer. */
  private Message openSubscription(byte[] request) {
    messages.clear();
    fanOut.openSubscription(new Subscription(this, 1, CODEC.decode(request), new MemoryQuota(1 << 20, loop), () -> {}));
    loop.runFor(Duration.ofMillis(10));
    return messages.getFirst();
  }

  @Override
  public void send(long requestId, Message message, List<ByteBuf> payload) {
    messages.add(message);
    payload.forEach(ByteBuf::release);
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
    fanOut.close();
  }
}
