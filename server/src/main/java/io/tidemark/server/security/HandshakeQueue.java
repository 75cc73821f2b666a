package io.tidemark.server.security;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;

/**
 * Decides when the TLS handshakes of a process start. Few run at a time, so that they leave consensus its event loops,
 * and a started one gets the time to finish. The newest request starts first, because its client is the least likely
 * to have given up. Not thread-safe. See journal/decisions/422-handshakes-and-reconnects.md.
 *
 * @param <C> a connection
 */
final class HandshakeQueue<C> {
  /** The work of a handshake comes at its start. One that waits for its client stops counting after the interval. */
  static final int MAX_STARTS_PER_INTERVAL = 32;
  static final long INTERVAL_NANOS = Duration.ofMillis(25).toNanos();
  /** A handshake that is older than this gives way to a waiting one, if the limit of started ones is reached. */
  static final long GRACE_NANOS = Duration.ofSeconds(1).toNanos();

  private final int maxStartedCount;
  private final SequencedMap<C, Runnable> startActions = new LinkedHashMap<>();
  private final SequencedMap<C, Long> startTimesNanos = new LinkedHashMap<>();
  private final Map<C, Runnable> closeActions = new LinkedHashMap<>();

  HandshakeQueue(int maxStartedCount) {
    this.maxStartedCount = maxStartedCount;
  }

  void addRequest(C connection, Runnable startAction, Runnable closeAction) {
    startActions.put(connection, startAction);
    closeActions.put(connection, closeAction);
  }

  /** Forgets a connection that is authenticated or closed. */
  void removeConnection(C connection) {
    startActions.remove(connection);
    startTimesNanos.remove(connection);
    closeActions.remove(connection);
  }

  /** Returns the actions that start or close connections now. */
  List<Runnable> takeDueActions(long nowNanos) {
    List<Runnable> actions = new ArrayList<>();
    while (!startActions.isEmpty() && computeDelayNanos(nowNanos) <= 0) {
      if (startTimesNanos.size() >= maxStartedCount) {
        actions.add(closeActions.remove(startTimesNanos.pollFirstEntry().getKey()));
      }
      Map.Entry<C, Runnable> newest = startActions.pollLastEntry();
      startTimesNanos.put(newest.getKey(), nowNanos);
      actions.add(newest.getValue());
    }
    return actions;
  }

  /** Returns whether {@link #takeDueActions} must be called again within {@link #INTERVAL_NANOS}. */
  boolean hasWaitingRequests() {
    return !startActions.isEmpty();
  }

  private long computeDelayNanos(long nowNanos) {
    long delayNanos = startTimesNanos.sequencedValues().reversed().stream().skip(MAX_STARTS_PER_INTERVAL - 1)
        .findFirst().map(startNanos -> startNanos + INTERVAL_NANOS - nowNanos).orElse(0L);
    return startTimesNanos.size() < maxStartedCount
        ? delayNanos
        : Math.max(delayNanos, startTimesNanos.firstEntry().getValue() + GRACE_NANOS - nowNanos);
  }
}
