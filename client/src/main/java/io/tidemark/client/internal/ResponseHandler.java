package io.tidemark.client.internal;

import io.netty.buffer.ByteBuf;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.Response;

/** Receives the outcome of a request to one node, on the client's event loop. */
@FunctionalInterface
public interface ResponseHandler {
  /**
   * Handles a response. A lost connection or a timeout is a {@link Failure} with the code {@link ErrorCode#UNREACHABLE}
   * if the request was not sent, and {@link ErrorCode#OUTCOME_UNKNOWN} if it was.
   *
   * @param payload valid only during the call, unless the handler retains it
   */
  void onResponse(Response response, ByteBuf payload);

  /** Called while a quota delays the request; see {@link io.tidemark.protocol.message.ThrottleNotices}. */
  default void onThrottled() {}

  /** Returns this handler with {@code action} as its {@link #onThrottled}. */
  default ResponseHandler withThrottleAction(Runnable action) {
    ResponseHandler responses = this;
    return new ResponseHandler() {
      @Override
      public void onResponse(Response response, ByteBuf payload) {
        responses.onResponse(response, payload);
      }

      @Override
      public void onThrottled() {
        action.run();
      }
    };
  }
}
