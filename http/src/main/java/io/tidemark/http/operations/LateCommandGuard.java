package io.tidemark.http.operations;

import io.tidemark.client.TidemarkException;
import io.tidemark.core.log.LogDescriptor;
import io.tidemark.http.routing.Route;
import io.tidemark.protocol.ErrorCode;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;

/**
 * Keeps a command that has waited in this node from undoing what its client has since done elsewhere. A request can
 * wait unread while the node is paused, which shows as a gap between two samples. Thread-safe.
 */
public final class LateCommandGuard {
  public static final Duration SAMPLE_INTERVAL = Duration.ofMillis(250);
  /** Any request may be for a log that this node's catalog lacks so far, so a shorter wait refuses nothing. */
  private static final long MAX_WAIT_NANOS = Duration.ofSeconds(1).toNanos();
  /** A request that starts this soon after a pause may have arrived during it. */
  private static final long BACKLOG_NANOS = Duration.ofSeconds(1).toNanos();
  /** After a longer pause, a client may have given up although its proxy has kept the connection. */
  private static final long MAX_PAUSE_NANOS = Duration.ofSeconds(5).toNanos();

  private final LongSupplier getNanoTime;
  private final LongSupplier getCatalogOffset;
  private long sampleNanos;
  private long backlogEndNanos;
  private long refusalEndNanos;
  /** The logs up to this creation version existed before the arrival of every request that may have waited unread. */
  private long knownVersion;

  public LateCommandGuard(LongSupplier getNanoTime, LongSupplier getCatalogOffset) {
    this.getNanoTime = getNanoTime;
    this.getCatalogOffset = getCatalogOffset;
    sampleNanos = getNanoTime.getAsLong();
    backlogEndNanos = sampleNanos;
    refusalEndNanos = sampleNanos;
  }

  /** Call it once per {@link #SAMPLE_INTERVAL}, on the thread that reads the requests. */
  public synchronized void recordSample() {
    // Read before the time, so that an offset from after a pause is never taken for an earlier one.
    long catalogOffset = getCatalogOffset.getAsLong();
    long nowNanos = getNanoTime.getAsLong();
    if (nowNanos - sampleNanos > MAX_WAIT_NANOS) {
      backlogEndNanos = nowNanos + BACKLOG_NANOS;
    }
    if (nowNanos - sampleNanos > MAX_PAUSE_NANOS) {
      refusalEndNanos = backlogEndNanos;
    }
    sampleNanos = nowNanos;
    if (!mayHaveBacklog()) {
      knownVersion = Math.max(knownVersion, catalogOffset);
    }
  }

  /** Returns {@code route} with a check before its handler, unless it is a query, an append or an upload. */
  public Route guardRoute(Route route) {
    if (route.bodyFields().isEmpty() && !route.method().equals("DELETE")) {
      return route;
    }
    return route.withHandler(call -> {
      checkCommand(call.getExchange()::pollConnection);
      route.handler().handleCall(call);
    });
  }

  /** Throws if the client of a command may have given up on it. */
  void checkCommand(BooleanSupplier isClientConnected) {
    if (!isClientConnected.getAsBoolean()) {
      throw TidemarkException.of(ErrorCode.INVALID_ARGUMENT, "the client closed the connection before the command");
    }
    if (followsLongPause()) {
      throw TidemarkException.of(ErrorCode.OVERLOADED,
          "the request may have waited while this node was paused, so it had no effect; retry it");
    }
  }

  /** Notes a log that was created through this listener, so that its creator can delete it at once. */
  synchronized void recordCreation(long logId) {
    knownVersion = Math.max(knownVersion, LogDescriptor.getCreationVersion(logId));
  }

  /** Call it when a request starts. The result tells whether that request may, by then, delete the log with an id. */
  synchronized LongPredicate beginDeletion() {
    recordSample();
    long startNanos = sampleNanos;
    long startVersion = knownVersion;
    boolean mayHaveWaited = mayHaveBacklog();
    return logId -> LogDescriptor.getCreationVersion(logId) <= startVersion
        || (!mayHaveWaited && getNanoTime.getAsLong() - startNanos <= MAX_WAIT_NANOS);
  }

  private synchronized boolean followsLongPause() {
    recordSample();
    return sampleNanos - refusalEndNanos < 0;
  }

  private boolean mayHaveBacklog() {
    return sampleNanos - backlogEndNanos < 0;
  }
}
