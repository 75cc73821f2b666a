package io.tidemark.transport;

import io.netty.buffer.ByteBuf;
import io.tidemark.protocol.Limits;
import io.tidemark.protocol.message.Handshake;
import io.tidemark.protocol.message.Message;
import org.jspecify.annotations.Nullable;

/** Receives the events of a connection, on that connection's event loop. */
public interface ConnectionListener {
  /** Handles a frame. {@code payload} is valid only during the call, unless the listener retains it. */
  void onMessage(Connection connection, long requestId, Message message, ByteBuf payload);

  /**
   * Called a few times a second while the bytes of one large frame keep arriving, which shows that its sender lives.
   */
  default void onFrameProgress(Connection connection) {}

  /** Returns the largest length that the next frame may declare. A larger one closes the connection. */
  default int getMaxFrameBytes() {
    return Limits.MAX_FRAME_BYTES;
  }

  /** Returns the quota from which large incoming frames take their memory, or null if they never wait. */
  default @Nullable MemoryQuota getFrameQuota() {
    return null;
  }

  /**
   * Returns whether the rest of a large frame of {@code frameBytes} may be read now. Otherwise it stays in the socket
   * and reserves no memory, and the next call of {@link Connection#setReading} asks again.
   */
  default boolean acceptsFrame(int frameBytes) {
    return true;
  }

  /** Returns the budget for unsent frames, or null if there is none. Asked once, when the connection opens. */
  default @Nullable ResponseBudget getResponseBudget() {
    return null;
  }

  /** Called once if an accepted connection asks for TLS. Any thread may run {@code startHandshake}, now or later. */
  default void onTlsRequested(Runnable startHandshake) {
    startHandshake.run();
  }

  /** Called once, before any message, when an outgoing connection is established. */
  default void onConnected(Connection connection) {}

  /** Called in place of {@link #onConnected} on a network whose connections begin with a {@link Handshake}. */
  default void onAccepted(Connection connection, Handshake.Accepted accepted) {
    onConnected(connection);
  }

  /** Called exactly once, last, when the connection has closed or could not be established. */
  void onClosed(Connection connection, String reason);
}
