package io.tidemark.transport;

import io.netty.buffer.ByteBuf;
import io.tidemark.protocol.message.Message;

/**
 * Makes an accepted connection carry another protocol, whose frames are a big-endian 32-bit size and that many bytes.
 * The listener replies with {@link Connection#sendBytes}.
 */
public interface RawFrameListener extends ConnectionListener {
  /** Returns the largest size that the next frame may declare. A larger one closes the connection. */
  @Override
  int getMaxFrameBytes();

  /** Handles the bytes after the size. {@code frame} is valid only during the call, unless the listener retains it. */
  void onFrame(ByteBuf frame);

  @Override
  default void onMessage(Connection connection, long requestId, Message message, ByteBuf payload) {
    throw new IllegalStateException("a connection with raw frames delivered the message " + message);
  }
}
