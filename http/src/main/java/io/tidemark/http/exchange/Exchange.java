package io.tidemark.http.exchange;

import io.netty.channel.Channel;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.tidemark.protocol.Names;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One request and its response. One thread at a time uses it. */
public final class Exchange {
  private final HttpConnection connection;
  private final HttpRequest request;
  private final RequestBody requestBody;
  private final HttpResponse response;
  private @Nullable ResponseBody responseBody;
  private boolean keepAlive;
  private boolean aborted;

  Exchange(HttpConnection connection, HttpRequest request) {
    this.connection = connection;
    this.request = request;
    boolean isLegacy = request.decoderResult().isSuccess() && request.protocolVersion().equals(HttpVersion.HTTP_1_0);
    response = new DefaultHttpResponse(isLegacy ? HttpVersion.HTTP_1_0 : HttpVersion.HTTP_1_1, HttpResponseStatus.OK);
    requestBody = new RequestBody(connection, HttpUtil.is100ContinueExpected(request));
  }

  public HttpRequest getRequest() {
    return request;
  }

  public Channel getChannel() {
    return connection.getChannel();
  }

  public InputStream getRequestBody() {
    return requestBody;
  }

  /** Returns the request's media type in lower case, without parameters; empty if it has none. */
  public String getMediaType() {
    return Objects.toString(HttpUtil.getMimeType(request), "").strip().toLowerCase(Locale.ROOT);
  }

  public HttpHeaders getResponseHeaders() {
    return response.headers();
  }

  /** Lets the connection carry later requests, if the client asks for that. By default it is closed. */
  public void allowKeepAlive() {
    keepAlive = HttpUtil.isKeepAlive(request);
  }

  /** Begins the response, and discards an earlier one that is not {@linkplain #isCommitted() committed}. */
  public OutputStream startResponse(HttpResponseStatus status, String contentType) {
    if (isCommitted()) {
      throw new IllegalStateException("the response to " + Names.quote(request.uri()) + " is partly sent");
    }
    keepAlive &= !requestBody.isAwaitingContinue();
    response.setStatus(status).headers().set(HttpHeaderNames.CONTENT_TYPE, contentType)
        .remove(HttpHeaderNames.CONTENT_LENGTH);
    HttpUtil.setKeepAlive(response, keepAlive);
    responseBody = new ResponseBody(connection, response);
    return responseBody;
  }

  /** Returns whether a part of the response has been sent. */
  public boolean isCommitted() {
    return responseBody != null && responseBody.isCommitted();
  }

  /** Closes the connection without ending the response, so the client cannot take it for complete. */
  public void abortResponse() {
    aborted = true;
  }

  /** Returns a number that increases unless the client has stopped reading. May be called from any thread. */
  public long getWriteProgress() {
    return connection.getWriteProgress();
  }

  /** Closes the connection at once, without ending the response. May be called from any thread. */
  public void closeConnection() {
    connection.closeChannel();
  }

  /** Returns whether the client still waits for the response. Discards the rest of the request. */
  public boolean isClientConnected() throws IOException {
    requestBody.discardRemainder();
    connection.requestInput();
    return connection.getChannel().isActive();
  }

  /** Ends the response, and returns whether the connection can carry another request. */
  boolean finish() throws IOException {
    if (aborted || responseBody == null) {
      return false;
    }
    responseBody.complete();
    return request.decoderResult().isSuccess() && requestBody.discardRemainder() && HttpUtil.isKeepAlive(response);
  }
}
