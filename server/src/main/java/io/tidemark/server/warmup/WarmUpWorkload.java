package io.tidemark.server.warmup;

import io.tidemark.client.AppendSession;
import io.tidemark.client.ConsumerRegistration;
import io.tidemark.client.LogConsumer;
import io.tidemark.client.TidemarkClient;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Appends, reads, cuts and transfers leadership on a {@link WarmUpCluster}. A follower runs none of a leader's code, so
 * without this the JVM would link and interpret that code while a log's appends wait. See
 * journal/decisions/29-warm-up-and-standby-connections.md.
 */
final class WarmUpWorkload {
  private static final String LOG_NAME = "warm-up";
  private static final String CONSUMER_NAME = "reader";
  private static final int TERM_COUNT = 6;
  /** The JVM compiles a method after 200 calls. Each round also costs CPU time while the node catches up. */
  private static final int ROUNDS_PER_TERM = 100;
  /** Every client asks a new leader for its status, while the first appends wait. */
  private static final int ROUNDS_PER_STATUS = 4;
  private static final int SESSION_COUNT = 4;
  private static final byte[] KEY = new byte[16];
  /** Their lengths have encodings of one and two bytes. */
  private static final List<byte[]> VALUES = List.of(new byte[20], new byte[1000]);
  private static final int SNAPSHOT_BYTES = 1024;
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(30);

  static final int RECORD_COUNT = TERM_COUNT * ROUNDS_PER_TERM * SESSION_COUNT * VALUES.size();

  private WarmUpWorkload() {}

  /** Runs the workload to its end, and returns the number of records that were appended and read. */
  static long run() {
    try (var cluster = new WarmUpCluster()) {
      cluster.startNodes();
      try (TidemarkClient client = cluster.createClient()) {
        return runTerms(cluster, client);
      }
    }
  }

  private static long runTerms(WarmUpCluster cluster, TidemarkClient client) {
    client.getAdmin().createLog(LOG_NAME,
        Map.of("max-bytes", "16MiB", "retain-bytes", "256KiB", "segment-bytes", "128KiB"));
    client.getAdmin().registerConsumer(LOG_NAME, ConsumerRegistration.fromFloor(CONSUMER_NAME));
    LogConsumer consumer = client.openConsumer(LOG_NAME, CONSUMER_NAME);
    List<AppendSession> sessions = IntStream.range(0, SESSION_COUNT)
        .mapToObj(index -> client.openSession(LOG_NAME, "writer-" + index)).toList();
    for (int term = 0; term < TERM_COUNT; term++) {
      int leaderId = 1 + term % WarmUpCluster.NODE_COUNT;
      client.getAdmin().transferLeadership(LOG_NAME, leaderId);
      for (int round = 0; round < ROUNDS_PER_TERM; round++) {
        sessions.forEach(session -> VALUES.forEach(value -> session.append(KEY, value)));
        sessions.forEach(AppendSession::flush);
        if (round % ROUNDS_PER_STATUS == 0) {
          client.getAdmin().getLogStatus(LOG_NAME);
        }
      }
      long endOffset = client.getAdmin().getOffsets(LOG_NAME).endOffset();
      readUntil(consumer, endOffset);
      consumer.checkpoint(endOffset);
      client.getSnapshots().publishSnapshot(LOG_NAME, endOffset, "state", new byte[SNAPSHOT_BYTES]);
      client.getAdmin().explainRetention(LOG_NAME);
      cluster.transferLeaderships(leaderId);
    }
    client.getAdmin().transferLeadership(LOG_NAME, WarmUpCluster.NODE_COUNT);
    sessions.getFirst().append(KEY, KEY).join();
    sessions.forEach(session -> session.append(KEY, KEY));
    cluster.stopLastNode();
    sessions.forEach(session -> session.append(KEY, KEY));
    sessions.forEach(AppendSession::flush);
    return consumer.getNextOffset();
  }

  private static void readUntil(LogConsumer consumer, long endOffset) {
    while (consumer.getNextOffset() < endOffset) {
      if (consumer.poll(READ_TIMEOUT).isEmpty()) {
        throw new IllegalStateException("the read stopped at offset " + consumer.getNextOffset() + " of " + endOffset);
      }
    }
  }
}
