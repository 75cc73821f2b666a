package io.tidemark.transport.netty;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.tidemark.protocol.message.Response;
import io.tidemark.transport.ResponseBudget;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ResponseBudgetTest extends LoopbackTest {
  private final List<String> closedNames = new ArrayList<>();
  private long reservedBytes;
  private final ResponseBudget budget = new ResponseBudget(1_000, () -> reservedBytes);

  @Test
  void closesTheConnectionThatHasReadNothingForLongest() {
    ResponseBudget.Account reading = openAccount("reading");
    ResponseBudget.Account paused = openAccount("paused");
    reading.updateUsage(600, 0);
    paused.updateUsage(300, 0);
    reading.updateUsage(500, 100);
    paused.updateUsage(400, 0);
    assertThat(closedNames).isEmpty();

    openAccount("new").updateUsage(200, 0);
    paused.updateUsage(900, 0);

    assertThat(closedNames).containsExactly("paused");
  }

  @Test
  void countsNeitherReservedRecordsNorClosedAccounts() {
    ResponseBudget.Account closed = openAccount("closed");
    closed.updateUsage(1_000, 0);
    closed.close();
    reservedBytes = 5_000;

    openAccount("reader").updateUsage(6_000, 0);

    assertThat(closedNames).isEmpty();
  }

  @Test
  void closesASocketWhoseQueueExceedsTheBudget() throws Exception {
    var address = fixture.listen(() -> new RecordingListener() {
      @Override
      public ResponseBudget getResponseBudget() {
        return budget;
      }
    });
    try (Socket socket = new Socket(address.host(), address.port())) {
      assertThat(socket.isConnected()).isTrue();
      LoopbackFixture.Endpoint server = fixture.acceptedEndpoints.take();

      server.connection().getEventLoop().execute(() -> fixture.sendFrame(server.connection(), 1, 1 << 20));

      assertThat(server.listener().closeReason.get()).contains("left responses unread");
    }
  }

  @Test
  void chargesAResponseOfManyRecordBuffersAsOneOfFewBuffers() {
    OutboundQueue queue = new OutboundQueue(UnpooledByteBufAllocator.DEFAULT, () -> {});
    EmbeddedChannel channel = new EmbeddedChannel();

    queue.addBytes(Stream.generate(() -> Unpooled.wrappedBuffer(new byte[80])).limit(1_000).toList());
    queue.addFrame(1, Response.DONE, Stream.generate(() -> Unpooled.wrappedBuffer(new byte[80])).limit(1_000).toList());
    assertThat(queue.estimateHeldBytes() - queue.getQueuedBytes()).isBetween(1L, 4_096L);

    queue.flushTo(channel, ignored -> {});
    assertThat(queue.estimateHeldBytes()).isZero();
    channel.finishAndReleaseAll();
  }

  private ResponseBudget.Account openAccount(String name) {
    return budget.openAccount(() -> closedNames.add(name));
  }
}
