package io.tidemark.transport.netty;

import static io.tidemark.transport.netty.LoopbackFixture.waitUntil;
import static io.tidemark.transport.netty.TestFrames.PING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidemark.protocol.Limits;
import io.tidemark.protocol.model.Address;
import io.tidemark.transport.Connection;
import io.tidemark.transport.EventLoop;
import io.tidemark.transport.netty.LoopbackFixture.Endpoint;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FrameDeliveryTest extends LoopbackTest {
  @Test
  void deliversFramesOfEverySizeThatWereSentBeforeTheConnectionWasEstablished() throws Exception {
    int[] sizes = {0, 1, 1000, 0, 70_000, 300_000, 5, 3 << 20, 0, Limits.MAX_BATCH_BYTES, 7};
    Endpoint client = fixture.connect(new Address("localhost", fixture.listen().port()));
    for (int index = 0; index < sizes.length; index++) {
      fixture.sendFrame(client.connection(), index, sizes[index]);
    }

    RecordingListener server = fixture.acceptedEndpoints.take().listener();
    for (int index = 0; index < sizes.length; index++) {
      server.expectFrame(index, sizes[index]);
    }
    assertThat(client.listener().connected).isCompletedWithValue(client.connection());
  }

  @Test
  void keepsOrderInBothDirectionsWhileConnectionMovesBetweenLoops() throws Exception {
    Endpoint client = fixture.connect(fixture.listen());
    Endpoint server = fixture.acceptedEndpoints.take();
    Connection connection = server.connection();
    for (int requestId = 0, moveCount = 0; moveCount < 50; requestId++) {
      EventLoop source = connection.getEventLoop();
      EventLoop target = fixture.network.getEventLoops().get(1 - fixture.network.getEventLoops().indexOf(source));
      source.execute(() -> {
        if (connection.getEventLoop().inEventLoop()) {
          connection.moveTo(target, () -> true);
        }
      });
      int size = requestId % 7 * 40_000;
      fixture.sendFrame(client.connection(), requestId, size);
      fixture.sendFrame(connection, requestId, size);
      server.listener().expectFrame(requestId, size);
      client.listener().expectFrame(requestId, size);
      moveCount += connection.getEventLoop().equals(target) ? 1 : 0;
    }
  }

  @Test
  void assemblesFramesThatArriveOneByteAtATime() throws Exception {
    try (Socket socket = fixture.connectSocket()) {
      RecordingListener server = fixture.acceptedEndpoints.take().listener();
      for (int requestId = 1; requestId <= 2; requestId++) {
        for (byte value : TestFrames.encodeFrame(requestId, 20)) {
          socket.getOutputStream().write(value);
          Thread.sleep(1);
        }
        server.expectFrame(requestId, 20);
      }
    }
  }

  @Test
  void concatenatesDirectHeapAndEmptyPayloadBuffers() throws Exception {
    byte[] payload = TestFrames.createPayload(1, 300);
    fixture.connect(fixture.listen()).connection().send(1, PING, List.of(
        fixture.allocator.directBuffer().writeBytes(payload, 0, 100),
        fixture.allocator.directBuffer(),
        fixture.allocator.heapBuffer().writeBytes(payload).skipBytes(100)));

    fixture.acceptedEndpoints.take().listener().expectFrame(1, 300);
  }

  @Test
  void sendsOneBufferOnSeveralConnectionsWithoutMovingItsIndexes() throws Exception {
    int size = 12 << 20;
    Address address = fixture.listen();
    ByteBuf payload = fixture.allocatePayload(1, size);
    for (int index = 0; index < 2; index++) {
      fixture.connect(address).connection().send(1, PING, List.of(payload.retain()));
    }

    fixture.acceptedEndpoints.take().listener().expectFrame(1, size);
    fixture.acceptedEndpoints.take().listener().expectFrame(1, size);
    assertThat(payload.readableBytes()).isEqualTo(size);
    payload.release();
  }

  @Test
  void keepsTheCallOrderOfSendsFromTheEventLoopAndOtherThreads() throws Exception {
    int framesPerSender = 3_000;
    Connection connection = fixture.connect(fixture.listen()).connection();
    AtomicLong nextRequestId = new AtomicLong();
    Runnable sendNextFrame = () -> {
      synchronized (nextRequestId) {
        long requestId = nextRequestId.getAndIncrement();
        fixture.sendFrame(connection, requestId, (int) (requestId % 3));
      }
    };
    List<Thread> senders = Stream.generate(() -> new Thread(() -> {
      for (int index = 0; index < framesPerSender; index++) {
        connection.getEventLoop().execute(sendNextFrame);
        sendNextFrame.run();
      }
    })).limit(2).toList();
    senders.forEach(Thread::start);

    RecordingListener server = fixture.acceptedEndpoints.take().listener();
    for (int requestId = 0; requestId < 4 * framesPerSender; requestId++) {
      server.expectFrame(requestId, requestId % 3);
    }
  }

  @Test
  void writesAllSendsOfAnIterationAtItsEnd() throws Exception {
    Connection connection = fixture.connect(fixture.listen()).listener().connected.get();
    CompletableFuture<Long> queuedBytes = new CompletableFuture<>();

    connection.getEventLoop().execute(() -> {
      connection.send(1, PING);
      connection.send(2, PING);
      queuedBytes.complete(connection.getQueuedBytes());
    });

    assertThat(queuedBytes.get()).isEqualTo(2L * TestFrames.encodeFrame(1, 0).length);
    RecordingListener server = fixture.acceptedEndpoints.take().listener();
    server.expectFrame(1, 0);
    server.expectFrame(2, 0);
  }

  @Test
  void servesSocketsWhileTheTaskQueueIsNeverEmpty() throws Exception {
    Endpoint client = fixture.connect(fixture.listen());
    Endpoint server = fixture.acceptedEndpoints.take();
    fixture.network.getEventLoops().forEach(FrameDeliveryTest::requeueForever);

    // If each iteration used Netty's task quantum of one second, these round trips would exceed the test's timeout.
    for (int requestId = 0; requestId < 100; requestId++) {
      client.connection().send(requestId, PING);
      server.listener().expectFrame(requestId, 0);
      server.connection().send(requestId, PING);
      client.listener().expectFrame(requestId, 0);
    }
  }

  @Test
  void countsQueuedBytesWhileThePeerDoesNotReadAndDrainsThemAfterwards() throws Exception {
    int frameCount = 64;
    int payloadSize = 1 << 20;
    Connection client = fixture.connect(fixture.listen()).connection();
    Endpoint server = fixture.acceptedEndpoints.take();
    server.connection().setReading(false);
    CompletableFuture.runAsync(() -> {}, server.connection().getEventLoop()).get();

    for (int requestId = 0; requestId < frameCount; requestId++) {
      fixture.sendFrame(client, requestId, payloadSize);
    }
    Thread.sleep(100);
    assertThat(server.listener().frames).isEmpty();
    assertThat(client.getQueuedBytes()).isGreaterThan((long) frameCount * payloadSize / 4);

    server.connection().setReading(true);
    for (int requestId = 0; requestId < frameCount; requestId++) {
      server.listener().expectFrame(requestId, payloadSize);
    }
    waitUntil(() -> client.getQueuedBytes() == 0);
  }

  @Test
  void reportsSendProgressAlthoughTheQueueIsEmptyAtEachSample() throws Exception {
    Connection client = fixture.connect(fixture.listen()).connection();
    Endpoint server = fixture.acceptedEndpoints.take();
    long initialProgress = client.getSendProgress();

    fixture.sendFrame(client, 1, 1_000);
    server.listener().expectFrame(1, 1_000);
    CompletableFuture.runAsync(() -> {}, client.getEventLoop()).get();

    assertThat(client.getQueuedBytes()).isZero();
    assertThat(client.getSendProgress()).isGreaterThan(initialProgress + 1_000);
  }

  /** A known issue: TCP shows the sender no read that leaves the receive window closed. */
  @Test
  void expectedToFailReportsSendProgressWhileThePeerReadsSlowly() throws Exception {
    try (Socket socket = fixture.connectSocket()) {
      Connection sender = fixture.acceptedEndpoints.take().connection();
      fixture.sendFrame(sender, 1, 16 << 20);
      boolean hasProgress = true;
      for (int readCount = 0; hasProgress && readCount < 300; readCount++) {
        long previousProgress = sender.getSendProgress();
        socket.getInputStream().skipNBytes(10);
        Thread.sleep(100);
        hasProgress = sender.getSendProgress() > previousProgress;
      }

      assertThatThrownBy(assertThat(hasProgress)::isTrue).isInstanceOf(AssertionError.class);
    }
  }

  @Test
  void refusesToSendAnOversizedFrameAndStaysUsable() throws Exception {
    Connection connection = fixture.connect(fixture.listen()).connection();
    ByteBuf oversizedPayload = Unpooled.wrappedBuffer(new byte[Limits.MAX_FRAME_BYTES]);

    connection.send(1, PING);
    assertThatThrownBy(() -> connection.send(2, PING, List.of(oversizedPayload)))
        .isInstanceOf(IllegalArgumentException.class).hasMessageContaining("limit of " + Limits.MAX_FRAME_BYTES);
    connection.send(3, PING);

    assertThat(oversizedPayload.refCnt()).isZero();
    RecordingListener server = fixture.acceptedEndpoints.take().listener();
    server.expectFrame(1, 0);
    server.expectFrame(3, 0);
  }

  private static void requeueForever(EventLoop eventLoop) {
    eventLoop.execute(() -> requeueForever(eventLoop));
  }
}
