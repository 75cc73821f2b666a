package io.tidemark.simulation.invariant;

import io.netty.buffer.ByteBuf;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.Response;

/** No node answers a well-formed request with a code that stands for a defect. */
final class NoInternalErrors extends Invariant {
  @Override
  void onResponse(CommittedLog log, SentRequest request, Response response, ByteBuf payload) {
    require(!(response instanceof Failure failure && failure.code() == ErrorCode.INTERNAL_ERROR), "%s got %s",
        request.message(), response);
  }
}
