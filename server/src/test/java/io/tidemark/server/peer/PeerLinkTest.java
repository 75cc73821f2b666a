package io.tidemark.server.peer;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.tidemark.protocol.message.Message;
import io.tidemark.protocol.message.PeerMessage;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.Address;
import io.tidemark.server.cluster.ClusterClock;
import io.tidemark.server.cluster.NodeDirectory;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.transport.Connection;
import io.tidemark.transport.ConnectionListener;
import io.tidemark.transport.EventLoop;
import io.tidemark.transport.Network;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class PeerLinkTest {
  private final ManualSocket socket = new ManualSocket();
  private final NodeConfig config = NodeConfig.parse(
      Map.of("cluster-id", "test", "node-id", "1", "nodes", "1@a@127.0.0.1:1", "data-directory", "unused"));
  private final PeerLink link = new PeerLink(socket, socket, () -> Optional.of(config.listenAddress()),
      new PeerMessage.Hello("test", 1, 2, 0, "", Optional.empty(), 0, 0, false),
      new NodeDirectory(config).getIdentity(), new ClusterClock(socket::getNanoTime, socket::getTimeMillis));

  @Test
  void staysBusyUntilAReceiptShowsThatItsBacklogHasArrived() {
    link.send(new PeerMessage.ConsensusBatch(new byte[0]), List.of(Unpooled.wrappedBuffer(new byte[1 << 20])));
    socket.nowNanos += Duration.ofMinutes(10).toNanos();
    assertThat(link.isBusy()).isTrue();

    link.onMessage(socket, 0, Response.DONE, Unpooled.EMPTY_BUFFER);
    assertThat(link.isBusy()).isTrue();

    link.onMessage(socket, socket.lastRequestId, Response.DONE, Unpooled.EMPTY_BUFFER);
    assertThat(link.isBusy()).isFalse();
  }

  /** A network with one connection that delivers nothing, and one loop whose time the test sets. */
  private static final class ManualSocket implements Network, Connection, EventLoop {
    long nowNanos;
    long lastRequestId;

    @Override
    public void send(long requestId, Message message, List<ByteBuf> payload) {
      lastRequestId = requestId;
      payload.forEach(ByteBuf::release);
    }

    @Override
    public Connection connect(Address address, EventLoop eventLoop, ConnectionListener listener) {
      return this;
    }

    @Override
    public void listen(Address address, Function<Connection, ConnectionListener> acceptor) {
      throw new UnsupportedOperationException("a link only connects");
    }

    @Override
    public List<EventLoop> getEventLoops() {
      return List.of(this);
    }

    @Override
    public EventLoop getEventLoop() {
      return this;
    }

    @Override
    public ByteBufAllocator getAllocator() {
      return ByteBufAllocator.DEFAULT;
    }

    @Override
    public long getQueuedBytes() {
      return 0;
    }

    @Override
    public void setReading(boolean reading) {}

    @Override
    public void close() {}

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
      throw new UnsupportedOperationException("a link has no timer");
    }

    @Override
    public boolean inEventLoop() {
      return true;
    }

    @Override
    public long getNanoTime() {
      return nowNanos;
    }

    @Override
    public long getTimeMillis() {
      return 0;
    }
  }
}
