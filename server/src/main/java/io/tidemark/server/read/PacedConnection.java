package io.tidemark.server.read;

import io.netty.buffer.ByteBuf;
import io.netty.util.NetUtil;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.Message;
import io.tidemark.server.runtime.ReadMeter;
import io.tidemark.server.runtime.ReaderEgress;
import io.tidemark.transport.Connection;
import io.tidemark.transport.EventLoop;
import java.net.InetAddress;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** One subscription's view of its connection, whose records wait for the node's {@link ReaderEgress}. */
public final class PacedConnection implements Connection, ReadMeter {
  /** A turn covers several small frames, since it takes two handoffs between threads. */
  private static final int MAX_TURN_BYTES = 1 << 20;
  private static final long SAMPLE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private record Frame(long requestId, Message message, List<ByteBuf> payload, long sizeBytes) {}

  private final Connection connection;
  private final ReaderEgress egress;
  private final boolean usesNetwork;
  /** The first ones have requested a turn. Used on the connection's event loop. */
  private final Deque<Frame> frames = new ArrayDeque<>();
  private long waitingBytes;
  private long nextSampleNanos;
  private long roundTripNanos;
  private volatile boolean ended;

  public PacedConnection(Connection connection, ReaderEgress egress) {
    this.connection = connection;
    this.egress = egress;
    nextSampleNanos = connection.getEventLoop().getNanoTime();
    InetAddress peer = NetUtil.createInetAddressFromIpAddressString(connection.getPeerHost());
    usesNetwork = peer != null && !peer.isLoopbackAddress();
  }

  @Override
  public boolean tryPrepay(long sizeBytes) {
    return ReadMeter.admitRecords(connection, sizeBytes);
  }

  @Override
  public void send(long requestId, Message message, List<ByteBuf> payload) {
    if (!usesNetwork) {
      connection.send(requestId, message, payload);
      return;
    }
    long sizeBytes = 0;
    for (ByteBuf buffer : payload) {
      sizeBytes += buffer.readableBytes();
    }
    frames.add(new Frame(requestId, message, payload, sizeBytes));
    waitingBytes += sizeBytes;
    if (message instanceof Failure || frames.size() == 1 && egress.findLimit().isEmpty()) {
      // A failure ends the subscription, and describes the offset after all its records.
      while (!frames.isEmpty()) {
        sendFirstFrame();
      }
    } else if (frames.size() == 1) {
      requestTurn();
    }
  }

  /** Drops the waiting frames of a subscription that has ended. */
  public void discardFrames() {
    ended = true;
    frames.forEach(frame -> frame.payload().forEach(ByteBuf::release));
    frames.clear();
  }

  @Override
  public EventLoop getEventLoop() {
    return connection.getEventLoop();
  }

  @Override
  public long getQueuedBytes() {
    return connection.getQueuedBytes() + waitingBytes;
  }

  @Override
  public long getSendProgress() {
    return connection.getSendProgress();
  }

  @Override
  public void setReading(boolean reading) {
    connection.setReading(reading);
  }

  @Override
  public void close() {
    connection.close();
  }

  private void requestTurn() {
    while (!frames.isEmpty() && frames.getFirst().sizeBytes() == 0) {
      sendFirstFrame();
    }
    int frameCount = 0;
    long turnBytes = 0;
    for (Frame frame : frames) {
      if (turnBytes > 0 && turnBytes + frame.sizeBytes() > MAX_TURN_BYTES) {
        break;
      }
      frameCount++;
      turnBytes += frame.sizeBytes();
    }
    if (frameCount > 0) {
      int grantedCount = frameCount;
      egress.requestTurn(connection.getPeerHost(), turnBytes, () -> {
        getEventLoop().execute(() -> useTurn(grantedCount));
        return !ended;
      });
    }
  }

  private void useTurn(int frameCount) {
    for (int count = Math.min(frameCount, frames.size()); count > 0; count--) {
      sendFirstFrame();
    }
    requestTurn();
  }

  private void sendFirstFrame() {
    Frame frame = frames.remove();
    waitingBytes -= frame.sizeBytes();
    long nowNanos = getEventLoop().getNanoTime();
    if (nowNanos - nextSampleNanos >= 0) {
      nextSampleNanos = nowNanos + SAMPLE_INTERVAL_NANOS;
      roundTripNanos = connection.sampleRoundTripNanos();
    }
    egress.recordSentBytes(frame.sizeBytes(), connection.getQueuedBytes(), roundTripNanos);
    connection.send(frame.requestId(), frame.message(), frame.payload());
  }
}
