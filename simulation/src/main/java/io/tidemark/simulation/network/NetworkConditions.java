package io.tidemark.simulation.network;

/**
 * The behavior of every link. The probabilities apply to each consensus message; other frames keep the guarantees of
 * TCP.
 *
 * @param socketBufferBytes how much of a connection's undelivered data does not count as queued
 * @param reorderProbability a message arrives up to 50 ms late
 * @param longDelayProbability a message arrives up to 8 s late, even if its sender or receiver has restarted
 */
public record NetworkConditions(long maxLatencyNanos, int socketBufferBytes, double lossProbability,
    double duplicationProbability, double reorderProbability, double longDelayProbability) {
  public static final NetworkConditions RELIABLE = new NetworkConditions(500_000, 1 << 16, 0, 0, 0, 0);

  /** Returns these conditions without faults of single messages. */
  public NetworkConditions withoutFaults() {
    return new NetworkConditions(maxLatencyNanos, socketBufferBytes, 0, 0, 0, 0);
  }
}
