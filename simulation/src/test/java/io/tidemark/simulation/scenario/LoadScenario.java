package io.tidemark.simulation.scenario;

import io.tidemark.client.ClientOptions;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.PeerMessage;
import io.tidemark.simulation.cluster.CheckedSession;
import io.tidemark.simulation.cluster.SimulatedCluster;
import io.tidemark.simulation.cluster.SimulatedNode;
import io.tidemark.simulation.network.BandwidthLimits;
import io.tidemark.simulation.network.NetworkConditions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Stream;

/** A scenario with links of limited bandwidth, and sessions whose appends arrive as a Poisson process. */
abstract class LoadScenario extends Scenario {
  private static final int SESSION_COUNT = 30;

  /** The main workload and its machines. {@code scale} multiplies the append rate and every bandwidth. */
  enum Environment {
    SEPARATE_MACHINES(1, 45e6, 205e6, Duration.ofNanos(2_700_000)),
    NETWORK_NAMESPACES(0.1, 60e6, 130e6, Duration.ofNanos(100_000));

    final double scale;
    final double minLinkBytesPerSecond;
    final double maxLinkBytesPerSecond;
    /** The mean round trip is 9/8 of this. */
    final Duration maxLatency;

    Environment(double scale, double minLinkBytesPerSecond, double maxLinkBytesPerSecond, Duration maxLatency) {
      this.scale = scale;
      this.minLinkBytesPerSecond = minLinkBytesPerSecond * scale;
      this.maxLinkBytesPerSecond = maxLinkBytesPerSecond * scale;
      this.maxLatency = maxLatency;
    }
  }

  /** The sorted latencies of a period, and the entry bytes that each node sent per appended byte. */
  record Measurement(List<Long> latenciesNanos, Map<Integer, Double> copiesBySenderId) {
    Duration getLatency(double quantile) {
      return Duration.ofNanos(latenciesNanos.get((int) (quantile * (latenciesNanos.size() - 1))));
    }

    double getCopies(SimulatedNode sender) {
      return copiesBySenderId.getOrDefault(sender.getNodeId(), 0.0);
    }

    double sumCopies() {
      return copiesBySenderId.values().stream().mapToDouble(Double::doubleValue).sum();
    }
  }

  private final Environment environment;
  private final Random random = new Random(Long.getLong("scenario.seed", 1) * 7919);
  private final List<CheckedSession> sessions;
  private final List<Integer> limitedHostIds = new ArrayList<>();
  private final List<Long> latenciesNanos = new ArrayList<>();
  private final List<Long> quietLatenciesNanos = new ArrayList<>();
  private final Map<Integer, Double> sentBytesByNodeId = new TreeMap<>();
  /** Records grow with the scale, so that their number, and the time to simulate them, does not. */
  private final byte[] value;
  private int appendCount;
  private boolean hasZipfRates;

  LoadScenario(Environment environment) {
    super(SimulatedCluster.builder().nodeSetting("disk-capacity", "16GiB").nodeSetting("shared-flush", "off")
        .maxDiskLatency(Duration.ofMillis(environment.scale == 1 ? 3 : 1))
        .networkConditions(new NetworkConditions(environment.maxLatency.toNanos(), 1 << 20, 0, 0, 0, 0)));
    this.environment = environment;
    value = new byte[(int) (10_000 * environment.scale)];
    updateSettings(Map.of("max-bytes", "4GiB", "segment-bytes", "512KiB"));
    sessions = Stream.generate(() -> cluster.createClient(ClientOptions.builder())).limit(SESSION_COUNT)
        .map(sessionClient -> cluster.awaitResult(sessionClient.openSession(log, ""))).toList();
    cluster.runFor(OBSERVATION_TIME);
    cluster.getNodes().forEach(node -> limitBandwidth(node.getNodeId()));
    cluster.getNetwork().addObserver(frame -> {
      if (frame.message() instanceof PeerMessage) {
        sentBytesByNodeId.merge(frame.senderId(), (double) frame.payload().readableBytes(), Double::sum);
      }
    });
  }

  final void useZipfRates() {
    hasZipfRates = true;
  }

  /** Returns the latencies of the quietest third of the sessions since the previous call. */
  final Measurement takeQuietLatencies() {
    var measurement = new Measurement(quietLatenciesNanos.stream().sorted().toList(), Map.of());
    quietLatenciesNanos.clear();
    return measurement;
  }

  /** Appends {@code load} times the rate of the main workload, without waiting for acknowledgements. */
  final void runLoad(double load, Duration duration) {
    double meanIntervalNanos = 1e9 * value.length / (150e6 * environment.scale * load);
    long endNanos = cluster.getScheduler().getNowNanos() + duration.toNanos();
    while (cluster.getScheduler().getNowNanos() < endNanos) {
      long startNanos = cluster.getScheduler().getNowNanos();
      appendCount++;
      // A log-uniform rank approximates Zipf's law.
      int index =
          hasZipfRates ? (int) Math.pow(SESSION_COUNT + 1, random.nextDouble()) - 1 : random.nextInt(SESSION_COUNT);
      var _ = sessions.get(index).append(LogRequest.NO_NUMBER, value).thenRun(() -> {
        latenciesNanos.add(cluster.getScheduler().getNowNanos() - startNanos);
        if (index >= SESSION_COUNT * 2 / 3) {
          quietLatenciesNanos.add(latenciesNanos.getLast());
        }
      });
      cluster.runFor(Duration.ofNanos((long) (random.nextExponential() * meanIntervalNanos)));
    }
  }

  /** Waits for the acknowledgement of every append since the previous call, and returns their measurement. */
  final Measurement finishMeasurement() {
    runUntil("every acknowledgement", () -> latenciesNanos.size() == appendCount);
    Map<Integer, Double> copies = new TreeMap<>(sentBytesByNodeId);
    copies.replaceAll((_, sentBytes) -> sentBytes / appendCount / value.length);
    Measurement measurement = new Measurement(latenciesNanos.stream().sorted().toList(), copies);
    latenciesNanos.clear();
    sentBytesByNodeId.clear();
    appendCount = 0;
    return measurement;
  }

  final Measurement measureLoad(double load, Duration duration) {
    runLoad(load, duration);
    return finishMeasurement();
  }

  final int getUnacknowledgedCount() {
    return appendCount - latenciesNanos.size();
  }

  /** Returns how many bytes the log of {@code node} is shorter than that of {@code nodeA}. */
  final long getLagBytes(SimulatedNode node) {
    return getRaft(nodeA).getTail().bytePosition() - getRaft(node).getTail().bytePosition();
  }

  /** Limits a host's network interface, and its links to the hosts of earlier calls. */
  final void limitBandwidth(int hostId) {
    cluster.getNetwork().getBandwidthLimits().limitHost(hostId, 560e6 * environment.scale);
    limitLinks(hostId);
  }

  final void limitLinks(int hostId) {
    BandwidthLimits limits = cluster.getNetwork().getBandwidthLimits();
    for (int otherId : limitedHostIds) {
      double rate = random.nextDouble(environment.minLinkBytesPerSecond, environment.maxLinkBytesPerSecond);
      limits.limitLink(hostId, otherId, rate);
      limits.limitLink(otherId, hostId, rate);
    }
    limitedHostIds.add(hostId);
  }
}
