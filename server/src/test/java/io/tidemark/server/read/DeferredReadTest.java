package io.tidemark.server.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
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
import org.junit.jupiter.api.Test;

/** A read whose source must first fetch the records, as a proxy's cursor does. */
class DeferredReadTest implements Connection {
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  private final VirtualTimeLoop loop = new VirtualTimeLoop();
  private final InMemoryRecordSource source = new InMemoryRecordSource();
  private final FanOut fanOut =
      new FanOut(source, new ReadContext("server", "orders", loop, loop, new CatchUpBudget(0, 0), TIMEOUT, TIMEOUT));
  private final List<Message> messages = new ArrayList<>();

  @Test
  void holdsNoMemoryUntilTheSourceHasTheRecords() {
    var quota = new MemoryQuota(1 << 30, loop);
    source.appendChunk(3);
    source.defersReads = true;

    fanOut.openSubscription(new Subscription(this, 1, new LogRequest.Subscribe(1, 0, true, "", 1 << 20), quota,
        () -> {}));
    loop.runFor(Duration.ofMillis(10));

    assertThat(source.deferredReads).hasSize(1);
    assertThat(quota.getUsedBytes()).isZero();

    source.defersReads = false;
    source.deferredReads.remove().accept(true);
    loop.runFor(Duration.ofMillis(10));

    assertThat(messages).hasExactlyElementsOfTypes(ReadResponse.Subscribed.class, ReadResponse.Records.class);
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
