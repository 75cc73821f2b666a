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
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A read proxy with its default memory, most of whose readers have stopped reading their sockets. */
@Tag("long")
class PausedReadersTest {
  private static final int PAUSED_READER_COUNT = 400;
  private static final int RECORDS_PER_STEP = 500;
  private static final byte[] VALUE = new byte[1_000];
  private static final long MAX_RESIDENT_KIB = 512 << 10;

  private final TestCluster cluster =
      new TestCluster("--nodes 1 --read-proxies 1 --base-port " + TestCluster.findBasePort());
  private final LocalProxy proxy = cluster.getLocalCluster().getProxies().getFirst();
  private final Address address = proxy.loadConfig().address();
  private final long logId = cluster.getClient().getAdmin().createLog("orders").logId();
  private final List<Socket> pausedReaders = new ArrayList<>();

  PausedReadersTest() throws IOException {}

  @AfterEach
  void destroyCluster() throws IOException {
    for (Socket socket : pausedReaders) {
      socket.close();
    }
    cluster.close();
  }

  @Test
  void proxyStaysWithinItsMemoryAndServesOtherReaders() throws IOException {
    try (AppendSession session = cluster.getClient().openSession("orders");
        LogReader currentReader = openReader(0)) {
      long endOffset = 0;
      for (int step = 0; step < 2 * PAUSED_READER_COUNT; step++) {
        for (int count = 0; count < RECORDS_PER_STEP; count++) {
          var _ = session.append(null, VALUE);
        }
        session.flush();
        endOffset += RECORDS_PER_STEP;
        readUpTo(currentReader, endOffset);
        if (step >= PAUSED_READER_COUNT) {
          // Every fourth is current when it pauses, and so holds records that the cache evicts later.
          addPausedReader(step % 4 == 0 ? endOffset : (step * 37L % PAUSED_READER_COUNT) * RECORDS_PER_STEP);
        }
      }
      try (LogReader lateReader = openReader(endOffset / 2)) {
        readUpTo(lateReader, endOffset);
      }
    }

    assertThat(Files.readString(proxy.getLogFile())).doesNotContain("OutOf", "ERROR");
    assertThat(readPeakResidentKib()).isLessThan(MAX_RESIDENT_KIB);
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

  private void addPausedReader(long offset) throws IOException {
    var socket = new Socket();
    pausedReaders.add(socket);
    socket.setReceiveBufferSize(4 << 10);
    socket.connect(new InetSocketAddress(address.host(), address.port()));
    ByteBuf frame = Unpooled.buffer();
    FrameCodec.writeFrameStart(frame, 1, new LogRequest.Subscribe(logId, offset, false, "", 24 << 20), 0);
    frame.readBytes(socket.getOutputStream(), frame.readableBytes());
  }

  private long readPeakResidentKib() throws IOException {
    Path status = Path.of("/proc", Long.toString(proxy.findProcess().orElseThrow().pid()), "status");
    String line =
        Files.readAllLines(status).stream().filter(text -> text.startsWith("VmHWM:")).findFirst().orElseThrow();
    System.out.println("TMP " + line + Files.readString(proxy.getLogFile()).lines().limit(15).toList());
    return Long.parseLong(line.replaceAll("\\D", ""));
  }
}
