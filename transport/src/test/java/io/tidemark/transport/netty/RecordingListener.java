package io.tidemark.transport.netty;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.tidemark.protocol.message.Message;
import io.tidemark.transport.Connection;
import io.tidemark.transport.ConnectionListener;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;

/** Records the events of one connection, and every violation of the listener contract. */
class RecordingListener implements ConnectionListener {
  record ReceivedFrame(long requestId, Message message, byte[] payload) {}

  final BlockingQueue<ReceivedFrame> frames = new LinkedBlockingQueue<>();
  final CompletableFuture<Connection> connected = new CompletableFuture<>();
  final CompletableFuture<String> closeReason = new CompletableFuture<>();
  final List<String> violations = new CopyOnWriteArrayList<>();

  @Override
  public void onMessage(Connection connection, long requestId, Message message, ByteBuf payload) {
    checkContract(connection, "onMessage");
    frames.add(new ReceivedFrame(requestId, message, ByteBufUtil.getBytes(payload)));
  }

  @Override
  public void onConnected(Connection connection) {
    checkContract(connection, "onConnected");
    if (!frames.isEmpty() || !connected.complete(connection)) {
      violations.add("onConnected is not the first event");
    }
  }

  @Override
  public void onClosed(Connection connection, String reason) {
    checkContract(connection, "onClosed");
    closeReason.complete(reason);
  }

  void expectFrame(long requestId, int payloadSize) throws InterruptedException {
    ReceivedFrame frame = frames.take();
    assertThat(frame.requestId()).isEqualTo(requestId);
    assertThat(frame.message()).isEqualTo(TestFrames.PING);
    assertThat(Arrays.mismatch(frame.payload(), TestFrames.createPayload(requestId, payloadSize)))
        .as("index of the first wrong payload byte").isEqualTo(-1);
  }

  private void checkContract(Connection connection, String event) {
    if (!connection.getEventLoop().inEventLoop()) {
      violations.add(event + " was called outside the event loop");
    }
    if (closeReason.isDone()) {
      violations.add(event + " was called after onClosed");
    }
  }
}
