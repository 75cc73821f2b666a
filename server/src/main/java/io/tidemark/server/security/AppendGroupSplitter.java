package io.tidemark.server.security;

import io.netty.buffer.ByteBuf;
import io.tidemark.protocol.message.AppendGroup;
import io.tidemark.protocol.message.Message;
import io.tidemark.transport.Connection;
import io.tidemark.transport.ConnectionListener;

/** Passes on the parts of an {@link AppendGroup} as separate requests, so that each gets every check of an append. */
record AppendGroupSplitter(ConnectionListener target) implements ConnectionListener {
  @Override
  public void onMessage(Connection connection, long requestId, Message message, ByteBuf payload) {
    if (message instanceof AppendGroup group) {
      group.checkPayload(payload).ifPresentOrElse(failure -> connection.send(requestId, failure),
          () -> group.splitParts(requestId, payload,
              (partId, append, batch) -> target.onMessage(connection, partId, append, batch)));
    } else {
      target.onMessage(connection, requestId, message, payload);
    }
  }

  @Override
  public void onFrameProgress(Connection connection) {
    target.onFrameProgress(connection);
  }

  @Override
  public void onClosed(Connection connection, String reason) {
    target.onClosed(connection, reason);
  }
}
