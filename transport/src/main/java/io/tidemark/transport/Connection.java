package io.tidemark.transport;

import io.netty.buffer.ByteBuf;
import io.tidemark.protocol.message.Message;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;

/** An ordered stream of frames in each direction. All methods may be called from any thread and never block. */
public interface Connection {
  /** Returns the loop on which the connection's listener is called. */
  EventLoop getEventLoop();

  /** Runs a task on the connection's loop, even if that changes meanwhile: at once if the caller is on it. */
  default void dispatch(Runnable task) {
    EventLoop eventLoop = getEventLoop();
    if (eventLoop.inEventLoop()) {
      task.run();
    } else {
      eventLoop.execute(() -> dispatch(task));
    }
  }

  /**
   * Sends a frame whose payload is the readable bytes of {@code payload}, and takes over one reference to each buffer.
   * Frames are queued until the connection is established, and dropped once it is closed. The listener is never called
   * from within this method.
   */
  void send(long requestId, Message message, List<ByteBuf> payload);

  /** Sends a frame without payload. */
  default void send(long requestId, Message message) {
    send(requestId, message, List.of());
  }

  /**
   * Like {@link #send}, but may leave the encoding to the connection's event loop, which saves the time of a busier
   * caller. Frames that are sent later may therefore leave first.
   */
  default void sendDeferred(long requestId, Message message) {
    send(requestId, message);
  }

  /** Like {@link #send}, but adds no framing. Only for a connection that has a {@link RawFrameListener}. */
  default void sendBytes(List<ByteBuf> bytes) {
    throw new UnsupportedOperationException(getClass().getSimpleName() + " carries only native frames");
  }

  /** Returns the other side's verified TLS certificate, if any. Call it while the listener handles a frame. */
  default Optional<X509Certificate> getPeerCertificate() {
    return Optional.empty();
  }

  /** Returns the client's IP address if this side accepted the connection, or else an empty string. */
  default String getPeerHost() {
    return "";
  }

  /** Returns the bytes passed to {@link #send} that the operating system has not yet accepted. */
  long getQueuedBytes();

  /**
   * Returns a number that increases from one call to the next, a second later, if the other side has taken data. The
   * default is right only while nothing more is sent.
   */
  default long getSendProgress() {
    return -getQueuedBytes();
  }

  /**
   * Returns the kernel's smoothed round trip, which busy processors hardly raise. It is {@link Long#MAX_VALUE} if it is
   * unknown, or if packets were lost since the previous call.
   */
  default long sampleRoundTripNanos() {
    return Long.MAX_VALUE;
  }

  /** Stops or resumes reading from the socket. Frames that were already read are still delivered. */
  void setReading(boolean reading);

  /**
   * Asks for the connection to continue on another event loop, which saves a thread handoff per message if that loop
   * consumes them. Call it from the listener. The move happens between two calls of the listener, and only if
   * {@code isAllowed} still holds then; an implementation may ignore the request.
   */
  default void moveTo(EventLoop target, BooleanSupplier isAllowed) {}

  /** Tries once to write the queued frames, then closes. The listener's {@code onClosed} follows in a later task. */
  void close();
}
