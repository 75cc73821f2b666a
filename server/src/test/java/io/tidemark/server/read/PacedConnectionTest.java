package io.tidemark.server.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidemark.protocol.message.Message;
import io.tidemark.protocol.message.ReadResponse;
import io.tidemark.server.runtime.ReaderEgress;
import io.tidemark.transport.Connection;
import io.tidemark.transport.EventLoop;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Readers that want more than the limit of a node whose replication delay keeps growing. */
class PacedConnectionTest {
  private static final int APPEND_BYTES_PER_MILLI = 150_000;
  private static final ByteBuf PAYLOAD = Unpooled.unreleasableBuffer(Unpooled.wrappedBuffer(new byte[1 << 20]));

  private final VirtualTimeLoop loop = new VirtualTimeLoop();
  private final ReaderEgress egress = new ReaderEgress(loop);

  @Test
  void currentProxyIsNotDelayedByReadersThatAreBehind() {
    List<Reader> firstHostReaders = Stream.generate(() -> new Reader("10.0.0.1")).limit(32).toList();
    var secondHostReader = new Reader("10.0.0.2");
    var proxy = new Reader("10.0.0.3");
    List<Reader> lateReaders = Stream.concat(firstHostReaders.stream(), Stream.of(secondHostReader)).toList();
    long maxProxyQueuedBytes = 0;

    for (int millis = 0; millis < 2_500; millis++) {
      egress.recordAppliedEntry(APPEND_BYTES_PER_MILLI, millis);
      if (millis % 10 == 0) {
        lateReaders.stream().filter(reader -> reader.paced.getQueuedBytes() < 2 << 20)
            .forEach(reader -> reader.sendRecords(PAYLOAD.capacity()));
      }
      proxy.sendRecords(APPEND_BYTES_PER_MILLI / 15);
      loop.runFor(Duration.ofMillis(1));
      maxProxyQueuedBytes = Math.max(maxProxyQueuedBytes, proxy.paced.getQueuedBytes());
      if (millis == 1_500) {
        lateReaders.forEach(reader -> reader.receivedBytes = 0);
      }
    }

    assertThat(egress.findLimit().orElseThrow()).isLessThan(2_000.0 * APPEND_BYTES_PER_MILLI);
    assertThat(maxProxyQueuedBytes).as("20 ms of the proxy's share").isLessThan(20 * APPEND_BYTES_PER_MILLI / 15);
    long firstHostBytes = firstHostReaders.stream().mapToLong(reader -> reader.receivedBytes).sum();
    assertThat((double) secondHostReader.receivedBytes / firstHostBytes).isBetween(0.8, 1.25);
  }

  @ParameterizedTest
  @CsvSource({"2500, false", "9000, true"})
  void limitsReadersOnlyIfTheirRoundTripShowsAQueue(long roundTripMicros, boolean expectedLimit) {
    var reader = new Reader("10.0.0.1");

    for (int millis = 0; millis < 1_500; millis++) {
      reader.roundTripNanos = 1_000 * (millis < 100 ? 2_000 : roundTripMicros);
      egress.recordAppliedEntry(APPEND_BYTES_PER_MILLI, millis);
      reader.sendRecords(4 * APPEND_BYTES_PER_MILLI);
      loop.runFor(Duration.ofMillis(1));
    }

    assertThat(egress.findLimit().isPresent()).isEqualTo(expectedLimit);
  }

  private final class Reader implements Connection {
    private final String host;
    private final PacedConnection paced;
    private long receivedBytes;
    private long roundTripNanos = Long.MAX_VALUE;

    Reader(String host) {
      this.host = host;
      paced = new PacedConnection(this, egress);
    }

    void sendRecords(int sizeBytes) {
      paced.send(1, new ReadResponse.Records(0, false), List.of(PAYLOAD.slice(0, sizeBytes)));
    }

    @Override
    public void send(long requestId, Message message, List<ByteBuf> payload) {
      receivedBytes += payload.getFirst().readableBytes();
    }

    @Override
    public String getPeerHost() {
      return host;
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
    public long sampleRoundTripNanos() {
      return roundTripNanos;
    }

    @Override
    public void setReading(boolean reading) {}

    @Override
    public void close() {}
  }
}
