package io.tidemark.kafka.access;

import io.tidemark.kafka.wire.Request;
import io.tidemark.protocol.Names;
import io.tidemark.server.metrics.KafkaRefusal;
import io.tidemark.server.replica.NodeSampler;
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

  private final NodeSampler sampler;
  private final Set<String> recentSubjects = new HashSet<>();
  private long intervalStartNanos = System.nanoTime();

  public Refusals(NodeSampler sampler) {
    this.sampler = sampler;
  }

  /** Logs one line per kind, client and subject in each interval, because clients repeat a refused request. */
  public synchronized void recordRefusal(KafkaRefusal kind, Request request, String subject, String reason) {
    sampler.updateMeters(meters -> meters.countKafkaRefusal(kind));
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
}
