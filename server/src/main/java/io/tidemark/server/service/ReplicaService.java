package io.tidemark.server.service;

import io.netty.buffer.ByteBuf;

import io.tidemark.protocol.message.LogRequest;
import io.tidemark.server.runtime.Deadlines;
import io.tidemark.server.runtime.Responder;
import java.util.OptionalLong;

/** Work that accompanies one running replica. Every method is called on the replica's event loop. */
public interface ReplicaService {
  /**
   * Handles a request, or returns false if it is not for this service. An {@link LogRequest.Inspect} has passed its
   * barrier; a {@link LogRequest.Control} has a valid actor. {@code payload} is valid only during the call.
   */
  boolean handleRequest(LogRequest request, ByteBuf payload, Responder responder);

  /**
   * Returns when {@link #onDeadline} must run next, on the event loop's clock, or empty if only an event can give this
   * service work. It is read within {@link Deadlines#RESOLUTION_NANOS} of each turn, request and guarded task; any
   * other callback that makes it earlier must call {@link ReplicaContext#requestDeadlineCheck}.
   */
  OptionalLong getDeadlineNanos();

  /**
   * Called within {@link Deadlines#RESOLUTION_NANOS} of the deadline, even if the log is idle, and again at that
   * interval while the deadline is not in the future.
   */
  default void onDeadline() {}

  /**
   * For checks that follow the activity of the log. Called before the deadline is read, at most once per
   * {@link Deadlines#RESOLUTION_NANOS}, if the replica has been awake or has handled an event since the last call.
   */
  default void onActivity() {}

  /** Verifies the next part of the service's files. All replicas of a node take turns, and share one rate. */
  default void onScrubTurn(Runnable requestNextTurn) {}

  /** Returns whether the replica holds everything of this service that a voter must hold. */
  default boolean isComplete() {
    return true;
  }

  /** Releases all resources. No method is called afterwards, and the replica's storage runs no more callbacks. */
  void close();
}
