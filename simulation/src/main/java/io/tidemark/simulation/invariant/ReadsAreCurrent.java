package io.tidemark.simulation.invariant;

import io.netty.buffer.ByteBuf;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.ReadResponse;
import io.tidemark.protocol.message.ReplicaRequest;
import io.tidemark.protocol.message.Response;

/** An answer about the end of the log covers all that was committed when the request was sent, and nothing beyond. */
final class ReadsAreCurrent extends Invariant {
  @Override
  void onResponse(CommittedLog log, SentRequest request, Response response, ByteBuf payload) {
    if (response instanceof ReadResponse.ReadState state) {
      onResponse(log, request, new Response.Offsets(state.floorOffset(), state.endOffset()), payload);
    } else if (response instanceof Response.Offsets offsets
        && !(request.message() instanceof ReplicaRequest.GetReadState get && get.local())) {
      require(offsets.floorOffset() >= request.floorOffset(), "%s is below the earlier floor %s", offsets,
          request.floorOffset());
      requireEndOffset(log, request, offsets.endOffset(), request.commitOffset());
    } else if (request.message() instanceof LogRequest.Subscribe subscribe) {
      if (response instanceof ReadResponse.Subscribed subscribed) {
        requireEndOffset(log, request, subscribed.endOffset(), subscribe.local() ? 0 : request.commitOffset());
      } else if (response instanceof Failure failure && failure.code() == ErrorCode.OFFSET_OUT_OF_RANGE) {
        require(subscribe.local() || subscribe.fromOffset() > request.commitOffset(),
            "%s got %s, although offset %s was committed", subscribe, failure, request.commitOffset());
      }
    }
  }

  private void requireEndOffset(CommittedLog log, SentRequest request, long endOffset, long minimumOffset) {
    require(endOffset >= minimumOffset && endOffset <= log.getCommitOffset(),
        "%s got the end offset %s, which is outside [%s, %s]", request.message(), endOffset, minimumOffset,
        log.getCommitOffset());
  }
}
