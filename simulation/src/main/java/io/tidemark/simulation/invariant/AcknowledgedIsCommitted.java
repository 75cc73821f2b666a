package io.tidemark.simulation.invariant;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.message.SessionResponse;

/** When a node acknowledges a batch, the same bytes are committed at the offset that it names. */
final class AcknowledgedIsCommitted extends Invariant {
  @Override
  void onResponse(CommittedLog log, SentRequest request, Response response, ByteBuf payload) {
    if (response instanceof SessionResponse.Appended(long baseOffset, _, _)) {
      ByteBuf stored = log.findBatch(baseOffset);
      ByteBuf sent = request.payload();
      // The leader overwrites the first field of a batch with its offset.
      require(stored != null && stored.readableBytes() == sent.readableBytes()
          && ByteBufUtil.equals(stored, Long.BYTES, sent, Long.BYTES, sent.readableBytes() - Long.BYTES),
          "%s was acknowledged at offset %s, where it is not committed; the commit offset is %s", request.message(),
          baseOffset, log.getCommitOffset());
    }
  }
}
