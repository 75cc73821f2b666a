package io.tidemark.faulttests.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidemark.bench.cluster.LocalProxy;
import io.tidemark.client.AppendSession;
import io.tidemark.client.LogReader;
import io.tidemark.client.ReadOptions;
import io.tidemark.client.RecordBatch;
import io.tidemark.protocol.frame.FrameCodec;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.model.Address;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A read proxy with a cache of 96 MiB, most of whose readers have stopped reading their sockets. */
@Tag("long")
class PausedReadersTest {
  private static final int PAUSED_READER_COUNT = 400;
  private static final int STEP_COUNT = 200;
  private static final int RECORDS_PER_STEP = 2_000;
  private static final int FETCH_BYTES = 4 << 20;
  private static final byte[] VALUE = new byte[1_000];
  private static final int LARGE_RECORD_COUNT = 12;
  private static final long MAX_RESIDENT_KIB = 512 << 10;

  private final TestCluster cluster =
      new TestCluster("--nodes 1 --read-proxies 1 --base-port " + TestCluster.findBasePort(), "2GiB");
  private final LocalProxy proxy = cluster.getLocalCluster().getProxies().getFirst();
  private final Address address = proxy.loadConfig().address();
  private final long logId = cluster.getClient().getAdmin().createLog("orders").logId();
  private final List<Socket> pausedReaders = new ArrayList<>();
  /** 0 if there is no log of large records. */
  private long largeLogId;

  PausedReadersTest() throws IOException {
    // The default is a share of the host's memory.
    proxy.stop();
    Files.writeString(proxy.getConfigFile(), "\ntail-cache-bytes=96MiB\n", StandardOpenOption.APPEND);
    proxy.start(TestCluster.TIMEOUT);
  }

  @AfterEach
  void destroyCluster() throws IOException {
    for (Socket socket : pausedReaders) {
      socket.close();
    }
    cluster.close();
  }

  @Test
  void proxyStaysWithinItsMemoryAndServesOtherReaders() throws IOException {
    appendBesidePausedReaders();

    assertThat(readPeakResidentKib()).isLessThan(MAX_RESIDENT_KIB);
  }

  /** The largest records test the limit on fetches, and the others the accounting of what those fetch repeatedly. */
  @ParameterizedTest
  @ValueSource(ints = {3_500_000, (16 << 20) - 200})
  void proxyStaysWithinItsDirectMemoryWithReadersOfLargeRecords(int valueBytes) throws IOException {
    largeLogId = cluster.getClient().getAdmin().createLog("images", Map.of("max-record-bytes", "16MiB")).logId();
    try (AppendSession session = cluster.getClient().openSession("images")) {
      for (int index = 0; index < LARGE_RECORD_COUNT; index++) {
        var _ = session.append(null, new byte[valueBytes]);
      }
    }

    appendBesidePausedReaders();
  }

  private void appendBesidePausedReaders() throws IOException {
    try (AppendSession session = cluster.getClient().openSession("orders");
        LogReader currentReader = openReader(0)) {
      long endOffset = 0;
      for (int step = 0; step < STEP_COUNT; step++) {
        for (int count = 0; count < RECORDS_PER_STEP; count++) {
          var _ = session.append(null, VALUE);
        }
        session.flush();
        endOffset += RECORDS_PER_STEP;
        readUpTo(currentReader, endOffset);
        if (step == STEP_COUNT / 2) {
          addPausedReaders(endOffset);
        }
        if (step >= STEP_COUNT / 2 && largeLogId != 0) {
          // Further offsets make the fetches end, and fetch the large records again.
          for (int index = 3 * step; index < 3 * step + 3; index++) {
            sendWithoutReading(address, encodeSubscription(logId, endOffset * (index * 37 % 400) / 400));
            addPausedReadersOfLargeRecord(index % LARGE_RECORD_COUNT);
          }
          // The proxy disconnects paused readers after 2 s, and this load must outlast several such rounds.
          LockSupport.parkNanos(Duration.ofMillis(150).toNanos());
        }
      }
      try (LogReader lateReader = openReader(endOffset / 2)) {
        readUpTo(lateReader, endOffset);
      }
    }

    assertThat(Files.readString(proxy.getLogFile())).doesNotContain("OutOf", "ERROR");
  }

  private LogReader openReader(long offset) {
    return cluster.getClient().openReader("orders",
        ReadOptions.fromOffset(offset).follow(true).proxy(address.toString()));
  }

  private static void readUpTo(LogReader reader, long endOffset) {
    RecordBatch batch;
    do {
      batch = reader.poll(TestCluster.TIMEOUT);
      assertThat(batch.size()).as("records below endOffset=%d", endOffset).isPositive();
    } while (batch.nextOffset() < endOffset);
  }

  private void addPausedReaders(long endOffset) throws IOException {
    Address kafkaAddress = proxy.loadConfig().kafkaAddress().orElseThrow();
    for (int index = 0; index < PAUSED_READER_COUNT; index++) {
      long offset = endOffset * (index * 37 % PAUSED_READER_COUNT) / PAUSED_READER_COUNT;
      if (index % 4 == 0) {
        sendWithoutReading(address, encodeSubscription(logId, offset));
      } else {
        sendWithoutReading(kafkaAddress, encodeKafkaFetches("orders", offset));
      }
    }
  }

  private void addPausedReadersOfLargeRecord(long offset) throws IOException {
    sendWithoutReading(address, encodeSubscription(largeLogId, offset));
    sendWithoutReading(proxy.loadConfig().kafkaAddress().orElseThrow(), encodeKafkaFetches("images", offset));
    String request = "GET /api/v1/logs/images/records?from=" + offset + " HTTP/1.1\r\nHost: 127.0.0.1\r\n\r\n";
    sendWithoutReading(proxy.loadConfig().httpAddress().orElseThrow(),
        Unpooled.copiedBuffer(request, StandardCharsets.UTF_8));
  }

  private void sendWithoutReading(Address target, ByteBuf requests) throws IOException {
    var socket = new Socket();
    pausedReaders.add(socket);
    socket.setReceiveBufferSize(4 << 10);
    socket.connect(new InetSocketAddress(target.host(), target.port()));
    requests.readBytes(socket.getOutputStream(), requests.readableBytes());
  }

  /** Returns six requests of version 4, each for 4 MiB of partition 0. */
  private static ByteBuf encodeKafkaFetches(String topic, long offset) {
    ByteBuf requests = Unpooled.buffer();
    for (int index = 0; index < 6; index++) {
      ByteBuf request = Unpooled.buffer().writeShort(1).writeShort(4).writeInt(index).writeShort(-1);
      request.writeInt(-1).writeInt(100).writeInt(FETCH_BYTES).writeInt(FETCH_BYTES).writeByte(0);
      request.writeInt(1).writeShort(topic.length()).writeBytes(topic.getBytes(StandardCharsets.UTF_8));
      request.writeInt(1).writeInt(0).writeLong(offset).writeInt(FETCH_BYTES);
      requests.writeInt(request.readableBytes()).writeBytes(request);
    }
    return requests;
  }

  private static ByteBuf encodeSubscription(long logId, long offset) {
    ByteBuf frame = Unpooled.buffer();
    FrameCodec.writeFrameStart(frame, 1, new LogRequest.Subscribe(logId, offset, false, "", 24 << 20), 0);
    return frame;
  }

  private long readPeakResidentKib() throws IOException {
    Path status = Path.of("/proc", Long.toString(proxy.findProcess().orElseThrow().pid()), "status");
    String line =
        Files.readAllLines(status).stream().filter(text -> text.startsWith("VmHWM:")).findFirst().orElseThrow();
    return Long.parseLong(line.replaceAll("\\D", ""));
  }
}
