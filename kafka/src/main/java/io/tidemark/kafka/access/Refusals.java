package io.tidemark.kafka.access;

import io.tidemark.kafka.wire.Request;
import io.tidemark.protocol.Names;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Counts and logs the refusals whose reason the Kafka protocol cannot carry, or that clients hide. Thread-safe.
 */
public final class Refusals {
  private static final Logger LOGGER = LoggerFactory.getLogger(Refusals.class);
  private static final long LOG_INTERVAL_NANOS = Duration.ofSeconds(10).toNanos();
  private static final int MAX_LINES_PER_INTERVAL = 32;

  /** What was refused. */
  public enum Kind {
    PRODUCE, ACKS_ZERO, FETCH, JOIN, OFFSET_FETCH, OFFSET_COMMIT
  }

  private final long[] counts = new long[Kind.values().length];
  private final Set<String> recentSubjects = new HashSet<>();
  private long intervalStartNanos = System.nanoTime();

  /** Logs one line per kind, client and subject in each interval, because clients repeat a refused request. */
  public synchronized void recordRefusal(Kind kind, Request request, String subject, String reason) {
    counts[kind.ordinal()]++;
    if (System.nanoTime() - intervalStartNanos > LOG_INTERVAL_NANOS) {
      intervalStartNanos = System.nanoTime();
      recentSubjects.clear();
    }
    String description = request.getKey() + " of Kafka client " + Names.quote(request.getClientId()) + " for "
        + Names.quote(subject);
    if (recentSubjects.size() < MAX_LINES_PER_INTERVAL && recentSubjects.add(description)) {
      LOGGER.warn("refused {}: {}", description, reason);
    }
  }

  public synchronized long getCount(Kind kind) {
    return counts[kind.ordinal()];
  }
}
