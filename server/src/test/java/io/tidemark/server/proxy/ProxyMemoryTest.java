package io.tidemark.server.proxy;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidemark.client.ClientOptions;
import io.tidemark.client.internal.AsyncClient;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.Address;
import io.tidemark.server.read.RecordChunk;
import io.tidemark.transport.Network;
import io.tidemark.transport.netty.NettyNetwork;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The rules that keep a proxy with many paused readers within its direct memory. */
class ProxyMemoryTest {
  private static final int ENTRY_BYTES = 1 << 20;

  private record IdleLog() implements BacklogCursor.Log {
    @Override
    public Response.LogLocation getLocation() {
      return new Response.LogLocation(1, "orders", List.of(), 0);
    }

    @Override
    public long getReceivedOffset() {
      return 1_000;
    }

    @Override
    public long getReceivedLeaderEpochId() {
      return 1;
    }

    @Override
    public long findMinActiveOffset(long minOffset) {
      return Long.MAX_VALUE;
    }
  }

  @Test
  void cursorKeepsRecordsWithoutTheSocketBufferThatHeldThem() {
    ByteBuf socketBuffer = Unpooled.directBuffer(1 << 20).writeZero(100).writeLong(42);
    try (Network network = NettyNetwork.create("proxy-memory-test", 1)) {
      // The cursor never subscribes, so the client makes no connection.
      var client = new AsyncClient(network, network.getEventLoops().getFirst(), List.of(Address.parse("127.0.0.1:1")),
          ClientOptions.DEFAULTS, new SplittableRandom(1));
      var cursor = new BacklogCursor(client, new IdleLog(), 0, _ -> {});

      cursor.onRecords(socketBuffer.slice(100, Long.BYTES), 0, 1, 1_000);

      assertThat(socketBuffer.release()).as("whether the socket's buffer is freed").isTrue();
      RecordChunk chunk = cursor.readChunks(0, 1).getFirst();
      assertThat(chunk.batches().getLong(0)).isEqualTo(42);
      chunk.batches().release();
      cursor.closeSubscription();
    }
  }

  @Test
  void cachesShrinkToAQuarterWhileMemoryIsLow() {
    var isMemoryLow = new AtomicBoolean();
    var budget = new CacheBudget(17L * ENTRY_BYTES, isMemoryLow::get);
    List<Integer> evictedIndexes = new ArrayList<>();
    IntStream.range(0, 15).forEach(index -> budget.addEntry(this, ENTRY_BYTES, () -> evictedIndexes.add(index)));
    assertThat(evictedIndexes).isEmpty();

    isMemoryLow.set(true);
    budget.addEntry(this, ENTRY_BYTES, () -> evictedIndexes.add(15));

    assertThat(evictedIndexes).isEqualTo(IntStream.range(0, 12).boxed().toList());
  }
}
