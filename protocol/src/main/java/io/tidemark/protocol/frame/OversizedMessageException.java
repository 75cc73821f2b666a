package io.tidemark.protocol.frame;

import io.tidemark.protocol.Limits;

/** A frame is intact, but its message exceeds {@link Limits#MAX_REQUEST_MESSAGE_BYTES} and was not decoded. */
public final class OversizedMessageException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final long requestId;

  OversizedMessageException(long requestId, int messageBytes) {
    super("a request message of " + messageBytes + " bytes exceeds the limit of " + Limits.MAX_REQUEST_MESSAGE_BYTES
        + " bytes; shorten its names, texts and settings");
    this.requestId = requestId;
  }

  public long getRequestId() {
    return requestId;
  }
}
