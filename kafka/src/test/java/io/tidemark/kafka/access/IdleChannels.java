package io.tidemark.kafka.access;

import io.netty.buffer.ByteBuf;
import io.tidemark.protocol.message.Message;
import io.tidemark.transport.Connection;
import io.tidemark.transport.ConnectionListener;
import io.tidemark.transport.EventLoop;
import java.util.List;
import java.util.Optional;

/** Channels whose server never answers and whose time stands still, for tests that deliver the responses. */
public final class IdleChannels {
  private static final class IdlePeer implements Connection, ConnectionListener, EventLoop {
    @Override
    public EventLoop getEventLoop() {
      return this;
    }

    @Override
    public void send(long requestId, Message message, List<ByteBuf> payload) {}

    @Override
    public long getQueuedBytes() {
      return 0;
    }

    @Override
    public void setReading(boolean reading) {}

    @Override
    public void close() {}

    @Override
    public void onMessage(Connection connection, long requestId, Message message, ByteBuf payload) {}

    @Override
    public void onClosed(Connection connection, String reason) {}

    @Override
    public void execute(Runnable task) {
      task.run();
    }

    @Override
    public void dispatch(Runnable task) {
      task.run();
    }

    @Override
    public Timer schedule(long delayNanos, Runnable task) {
      return () -> {};
    }

    @Override
    public boolean inEventLoop() {
      return true;
    }

    @Override
    public long getNanoTime() {
      return 0;
    }

    @Override
    public long getTimeMillis() {
      return 0;
    }
  }

  private IdleChannels() {}

  public static NativeChannel openChannel() {
    var peer = new IdlePeer();
    return new NativeChannel(peer, peer, _ -> Optional.empty());
  }
}
