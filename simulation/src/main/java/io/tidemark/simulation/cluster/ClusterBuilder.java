package io.tidemark.simulation.cluster;

import io.tidemark.protocol.FormatVersion;
import io.tidemark.simulation.network.NetworkConditions;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The parameters of a {@link SimulatedCluster}. The defaults are five nodes on a reliable network. */
public final class ClusterBuilder {
  final Map<String, String> nodeSettings = new TreeMap<>(Map.of("event-loops", "2", "disk-capacity", "1GiB"));
  long seed;
  int formatVersion = FormatVersion.CURRENT;
  int nodeCount = 5;
  NetworkConditions networkConditions = NetworkConditions.RELIABLE;
  long maxDiskLatencyNanos = 1_000_000;
  long maxTaskDelayNanos = 20_000;
  long maxDriftPartsPerMillion;
  @Nullable
  Consumer<String> traceOutput;

  ClusterBuilder() {}

  public ClusterBuilder seed(long value) {
    seed = value;
    return this;
  }

  /** Sets the newest format that the nodes announce, until {@link SimulatedNode#setFormatVersion} changes it. */
  public ClusterBuilder formatVersion(int version) {
    formatVersion = version;
    return this;
  }

  /** Sets the number of nodes, from 2 to 9. A new log has a voter on five of them, or on all. */
  public ClusterBuilder nodeCount(int value) {
    if (value < 2 || value > 9) {
      throw new IllegalArgumentException("nodeCount=" + value + " is outside [2, 9]");
    }
    nodeCount = value;
    return this;
  }

  /** Sets a key of every node's configuration. */
  public ClusterBuilder nodeSetting(String key, String value) {
    nodeSettings.put(key, value);
    return this;
  }

  public ClusterBuilder networkConditions(NetworkConditions value) {
    networkConditions = value;
    return this;
  }

  /** Sets the longest delay before a disk task, and again before its completion. */
  public ClusterBuilder maxDiskLatency(Duration value) {
    maxDiskLatencyNanos = value.toNanos();
    return this;
  }

  /** Sets the longest delay before a task of an event loop. */
  public ClusterBuilder maxTaskDelay(Duration value) {
    maxTaskDelayNanos = value.toNanos();
    return this;
  }

  public ClusterBuilder maxClockDriftPartsPerMillion(long value) {
    maxDriftPartsPerMillion = value;
    return this;
  }

  /** Passes a line for every frame, fault and log message to {@code output}, unless that is null. */
  public ClusterBuilder trace(@Nullable Consumer<String> output) {
    traceOutput = output;
    return this;
  }

  /** Formats and starts the nodes. No simulated time has passed when it returns. */
  public SimulatedCluster start() {
    return new SimulatedCluster(this);
  }
}
