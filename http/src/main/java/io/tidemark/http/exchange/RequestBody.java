package io.tidemark.http.exchange;

import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import java.io.IOException;
import java.io.InputStream;

/** The body of one request. A body that is cut off throws, and never appears to end. */
final class RequestBody extends InputStream {
  /** Closing a socket with unread input resets it, which can destroy a response that the client has yet to read. */
  private static final long MAX_DISCARDED_BYTES = 64 << 20;

  private final HttpConnection connection;
  private boolean awaitsContinue;
  private byte[] chunk = new byte[0];
  private int chunkPosition;
  private boolean lastChunk;

  /** {@code awaitsContinue} is whether the client sends the body only after the status 100. */
  RequestBody(HttpConnection connection, boolean awaitsContinue) {
    this.connection = connection;
    this.awaitsContinue = awaitsContinue;
  }

  @Override
  public int read() throws IOException {
    return fillChunk() ? Byte.toUnsignedInt(chunk[chunkPosition++]) : -1;
  }

  @Override
  public int read(byte[] target, int start, int length) throws IOException {
    if (length == 0) {
      return 0;
    }
    if (!fillChunk()) {
      return -1;
    }
    int byteCount = Math.min(length, chunk.length - chunkPosition);
    System.arraycopy(chunk, chunkPosition, target, start, byteCount);
    chunkPosition += byteCount;
    return byteCount;
  }

  boolean isAwaitingContinue() {
    return awaitsContinue;
  }

  /** Skips what the handler did not read, and returns whether that reached the end of the request. */
  boolean discardRemainder() throws IOException {
    for (long discardedBytes = 0; !awaitsContinue && discardedBytes < MAX_DISCARDED_BYTES && fillChunk();) {
      discardedBytes += chunk.length - chunkPosition;
      chunkPosition = chunk.length;
    }
    return lastChunk;
  }

  private boolean fillChunk() throws IOException {
    if (awaitsContinue) {
      awaitsContinue = false;
      connection.sendMessage(new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
    }
    while (chunkPosition == chunk.length && !lastChunk) {
      if (!(connection.takeInput() instanceof HttpConnection.Input.Content content)) {
        throw new IOException("a request began inside the body of another");
      }
      chunk = content.bytes();
      chunkPosition = 0;
      lastChunk = content.last();
    }
    return chunkPosition < chunk.length;
  }
}
