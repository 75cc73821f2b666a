package io.tidemark.http.exchange;

import io.netty.handler.codec.http.HttpResponseStatus;
import io.tidemark.api.OperationFailure;

/** A failure that only HTTP has, with its status. */
public final class HttpFailure extends OperationFailure {
  private final int statusCode;

  public HttpFailure(HttpResponseStatus status, String code, String message) {
    super(code, message);
    statusCode = status.code();
  }

  /** Gives {@code failure} another status than that of its code. */
  public HttpFailure(HttpResponseStatus status, OperationFailure failure) {
    super(failure);
    statusCode = status.code();
  }

  public HttpResponseStatus getStatus() {
    return HttpResponseStatus.valueOf(statusCode);
  }
}
