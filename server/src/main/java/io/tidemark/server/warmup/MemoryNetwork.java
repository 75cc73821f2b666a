package io.tidemark.server.warmup;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.tidemark.protocol.frame.FrameCodec;
import io.tidemark.protocol.message.Message;
import io.tidemark.protocol.model.Address;
import io.tidemark.transport.Connection;
import io.tidemark.transport.ConnectionListener;
import io.tidemark.transport.EventLoop;
import io.tidemark.transport.Network;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Connections between the users of one event loop. It opens no socket, and every frame passes through the codec. */
final class MemoryNetwork implements Network {
  private final EventLoop eventLoop;
  private final ByteBufAllocator allocator;
  private final Map<Address, Function<Connection, ConnectionListener>> acceptors = new ConcurrentHashMap<>();

  MemoryNetwork(EventLoop eventLoop, ByteBufAllocator allocator) {
    this.eventLoop = eventLoop;
    this.allocator = allocator;
  }

  @Override
  public List<EventLoop> getEventLoops() {
    return List.of(eventLoop);
  }

  @Override
  public ByteBufAllocator getAllocator() {
    return allocator;
  }

  @Override
  public Connection connect(Address address, EventLoop unused, ConnectionListener listener) {
    var initiator = new MemoryConnection();
    initiator.listener = listener;
    eventLoop.execute(() -> {
      Function<Connection, ConnectionListener> acceptor = acceptors.get(address);
      if (acceptor == null) {
        initiator.handleClosed();
        return;
      }
      var accepted = new MemoryConnection();
      accepted.peer = initiator;
      initiator.peer = accepted;
      accepted.listener = acceptor.apply(accepted);
      listener.onConnected(initiator);
    });
    return initiator;
  }

  @Override
  public void listen(Address address, Function<Connection, ConnectionListener> acceptor) {
    acceptors.put(address, acceptor);
  }

  /** Refuses later connections. The event loop belongs to the caller. */
  @Override
  public void close() {
    acceptors.clear();
  }

  /** One end of a connection. Its fields are used only on the event loop. */
  private final class MemoryConnection implements Connection {
    private @Nullable ConnectionListener listener;
    private @Nullable MemoryConnection peer;
    private boolean closed;

    @Override
    public EventLoop getEventLoop() {
      return eventLoop;
    }

    @Override
    public void send(long requestId, Message message, List<ByteBuf> payload) {
      ByteBuf frame = allocator.ioBuffer();
      FrameCodec.writeFrameStart(frame, requestId, message, payload.stream().mapToInt(ByteBuf::readableBytes).sum());
      for (ByteBuf part : payload) {
        frame.writeBytes(part, part.readerIndex(), part.readableBytes());
        part.release();
      }
      eventLoop.execute(() -> {
        try {
          if (peer != null && !peer.closed) {
            peer.deliverFrame(FrameCodec.readFrame(frame, 0));
          }
        } finally {
          frame.release();
        }
      });
    }

    @Override
    public long getQueuedBytes() {
      return 0;
    }

    @Override
    public void setReading(boolean reading) {
      // The warm-up has little data in flight, so it needs no flow control.
    }

    @Override
    public void close() {
      eventLoop.execute(this::handleClosed);
    }

    private void deliverFrame(FrameCodec.Frame frame) {
      Objects.requireNonNull(listener).onMessage(this, frame.requestId(), frame.message(), frame.payload());
    }

    private void handleClosed() {
      if (!closed) {
        closed = true;
        Objects.requireNonNull(listener).onClosed(this, "connection closed");
        if (peer != null) {
          peer.handleClosed();
        }
      }
    }
  }
}
