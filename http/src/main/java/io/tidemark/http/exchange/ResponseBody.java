package io.tidemark.http.exchange;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Arrays;

/**
 * The body of one response. The head is held back with the first buffer, so a small response is one write with a
 * length, and a response that fails early can still be replaced. Closing the stream has no effect.
 */
final class ResponseBody extends OutputStream {
  private static final int INITIAL_BUFFER_BYTES = 4 << 10;
  private static final int MAX_BUFFER_BYTES = 32 << 10;

  private final HttpConnection connection;
  private final HttpResponse head;
  private byte[] buffer = new byte[INITIAL_BUFFER_BYTES];
  private int bufferedBytes;
  private boolean committed;

  ResponseBody(HttpConnection connection, HttpResponse head) {
    this.connection = connection;
    this.head = head;
  }

  @Override
  public void write(int value) throws IOException {
    freeCapacity();
    buffer[bufferedBytes++] = (byte) value;
  }

  @Override
  public void write(byte[] bytes, int start, int length) throws IOException {
    for (int position = start; position < start + length;) {
      freeCapacity();
      int byteCount = Math.min(start + length - position, buffer.length - bufferedBytes);
      System.arraycopy(bytes, position, buffer, bufferedBytes, byteCount);
      bufferedBytes += byteCount;
      position += byteCount;
    }
  }

  @Override
  public void flush() throws IOException {
    if (!committed) {
      committed = true;
      if (head.protocolVersion().equals(HttpVersion.HTTP_1_0)) {
        // HTTP/1.0, the default of some proxies, has no chunks: the end of the connection ends the body.
        HttpUtil.setKeepAlive(head, false);
        connection.enableResetOnClose();
      } else {
        HttpUtil.setTransferEncodingChunked(head, !HttpUtil.isContentLengthSet(head));
      }
      connection.sendMessage(head);
    }
    if (bufferedBytes > 0) {
      int nextBufferBytes = bufferedBytes == MAX_BUFFER_BYTES ? MAX_BUFFER_BYTES : INITIAL_BUFFER_BYTES;
      connection.sendMessage(new DefaultHttpContent(Unpooled.wrappedBuffer(buffer, 0, bufferedBytes)));
      buffer = new byte[nextBufferBytes];
      bufferedBytes = 0;
    }
  }

  /** Returns whether the head has been sent. */
  boolean isCommitted() {
    return committed;
  }

  void complete() throws IOException {
    ByteBuf content = Unpooled.wrappedBuffer(buffer, 0, bufferedBytes);
    if (committed) {
      connection.sendMessage(new DefaultLastHttpContent(content));
      connection.disableResetOnClose();
    } else {
      HttpUtil.setContentLength(head, bufferedBytes);
      connection.sendMessage(new DefaultFullHttpResponse(head.protocolVersion(), head.status(), content, head.headers(),
          EmptyHttpHeaders.INSTANCE));
    }
  }

  private void freeCapacity() throws IOException {
    if (bufferedBytes == MAX_BUFFER_BYTES) {
      flush();
    } else if (bufferedBytes == buffer.length) {
      buffer = Arrays.copyOf(buffer, 2 * buffer.length);
    }
  }
}
