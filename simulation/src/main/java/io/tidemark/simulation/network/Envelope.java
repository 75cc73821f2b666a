package io.tidemark.simulation.network;

import io.netty.buffer.ByteBuf;
import io.tidemark.protocol.message.ConsensusMessage;
import io.tidemark.protocol.message.Message;
import io.tidemark.protocol.message.PeerMessage;
import java.util.Optional;

/**
 * A frame as it is sent. Nodes are the hosts from 1 up; clients have higher ids.
 *
 * @param connectionId the same for both directions of a connection
 * @param payload must not be modified
 */
public record Envelope(int senderId, int receiverId, long connectionId, long requestId, Message message,
    ByteBuf payload) {
  /** Returns the body if this is a consensus message of that type for the log. */
  public <T extends ConsensusMessage> Optional<T> findConsensusBody(long logId, Class<T> type) {
    return message instanceof PeerMessage.Consensus consensus && consensus.logId() == logId
        && type.isInstance(consensus.body()) ? Optional.of(type.cast(consensus.body())) : Optional.empty();
  }

  @Override
  public String toString() {
    return senderId + "->" + receiverId + (requestId == 0 ? " " : " #" + requestId + " ") + message
        + (payload.isReadable() ? " +" + payload.readableBytes() + "B" : "");
  }
}
