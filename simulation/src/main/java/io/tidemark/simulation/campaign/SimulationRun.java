package io.tidemark.simulation.campaign;

import io.tidemark.client.ClientOptions;
import io.tidemark.protocol.FormatVersion;
import io.tidemark.protocol.message.Response;
import io.tidemark.simulation.cluster.ClusterBuilder;
import io.tidemark.simulation.cluster.SimulatedCluster;
import io.tidemark.simulation.cluster.SimulatedNode;
import io.tidemark.simulation.fault.FaultGenerator;
import io.tidemark.simulation.fault.FaultParameters;
import io.tidemark.simulation.network.NetworkConditions;
import io.tidemark.simulation.runtime.SeededRandom;
import io.tidemark.simulation.runtime.SimulatedObjectStore;
import io.tidemark.simulation.workload.Workload;
import io.tidemark.simulation.workload.WorkloadParameters;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One run: the seed chooses a cluster, a workload and faults; then the faults end and the cluster must recover. */
public final class SimulationRun {
  /** A cluster with more than five nodes moves its replicas. */
  private static final List<Integer> NODE_COUNTS = List.of(3, 3, 3, 5, 5, 5, 6, 7, 8, 9);

  /** In a managed run, nodes join and leave, and the controller's delays are shorter than the faults. */
  private static final double MANAGED_PROBABILITY = 0.1;
  /** Exceeds 32 bits. */
  private static final long LARGE_FIRST_OFFSET = 10_000_000_000L;

  /** Every fifth seed starts with format 1 or 2, and runs this much longer for its rolling upgrade. */
  private static final Duration UPGRADE_DURATION = Duration.ofSeconds(2);

  private static final String LIMITED_USER = "limited";

  private SimulationRun() {}

  /** Runs a seed. Unless {@code traceOutput} is null, it gets a line for every frame, fault and log message. */
  public static RunResult runSeed(long seed, @Nullable Consumer<String> traceOutput) {
    SeededRandom random = new SeededRandom(seed);
    FaultParameters faultParameters = FaultParameters.draw(random);
    ClusterBuilder builder =
        drawCluster(faultParameters, random).nodeSetting("coalescing", seed % 4 == 0 ? "always" : "auto")
            .nodeSetting("async-writes", Boolean.toString(seed % 3 == 2));
    int initialFormat = switch (Math.floorMod(seed, 10)) {
      case 1 -> FormatVersion.V1;
      case 6 -> FormatVersion.V2;
      case 7 -> FormatVersion.V3;
      case 8 -> FormatVersion.V4;
      default -> FormatVersion.CURRENT;
    };
    builder.formatVersion(initialFormat);
    boolean isManaged = random.drawChance(MANAGED_PROBABILITY);
    SimulatedCluster cluster =
        (isManaged ? drawControllerSettings(builder, random) : builder).trace(traceOutput).start();
    Throwable failure = null;
    long committedRecordCount = 0;
    try {
      WorkloadParameters parameters = WorkloadParameters.draw(random);
      cluster.getTrace().writeLine(() -> parameters + " " + faultParameters);
      if (seed % 19 < 6 && initialFormat >= FormatVersion.V3) {
        parameters.logSettings().putAll(drawArchive(cluster.getObjectStore(), random));
      }
      Response.LogLocation log = cluster.createLog("events", parameters.logSettings(),
          seed % 5 == 0 ? Optional.of(LARGE_FIRST_OFFSET) : Optional.empty());
      // Every cluster starts with a unanimous election, which would hide how often the faults cause one.
      cluster.getCoverage().clear();
      cluster.getNetwork().setConditions(drawMessageFaults(cluster.getNetwork().getConditions(), random));
      boolean hasQuota = seed % 19 < 5 && initialFormat >= FormatVersion.V3;
      for (int count = 0; hasQuota && count < 3; count++) {
        cluster.createClient(ClientOptions.builder().rack(count == 0 ? "rack-1" : ""), LIMITED_USER);
      }
      Workload workload = new Workload(cluster, log, parameters, random.createChild());
      if (hasQuota) {
        workload.startQuotaOperator(LIMITED_USER);
      }
      if (isManaged) {
        workload.startNodeOperator();
      }
      startOptionalClients(workload, seed, initialFormat);
      FaultGenerator faults = new FaultGenerator(cluster, log.logId(), faultParameters, random.createChild());
      if (initialFormat < FormatVersion.CURRENT) {
        faults.startRollingUpgrade(initialFormat);
        cluster.runFor(UPGRADE_DURATION);
      }
      cluster.runFor(
          Duration.ofNanos(random.drawChance(isManaged ? 0.3 : 0.03) ? random.drawNanos(6000, 20_000)
              : random.drawNanos(1000, 5000)));
      workload.stop();
      cluster.getObjectStore().setFailureProbability(0);
      RecoveryCheck recovery = new RecoveryCheck(cluster, log);
      if (!isManaged && cluster.getNodes().size() == log.replicas().size() && random.drawChance(0.9)) {
        List<SimulatedNode> majority = random.drawElements(cluster.getNodes(), cluster.getNodes().size() / 2 + 1);
        faults.healNodes(majority);
        if (majority.stream().noneMatch(faults::isCorrupted)) {
          recovery.checkMajorityMakesProgress(majority);
        }
      }
      faults.healNodes(cluster.getNodes());
      if (isManaged) {
        recovery.checkControllerSettles();
      }
      recovery.checkRecovery();
      committedRecordCount = cluster.getCommittedLog(log.logId()).getCommitOffset() - log.firstOffset();
      cluster.stopAndCheckLeaks();
    } catch (RuntimeException | AssertionError e) {
      failure = e;
    }
    return new RunResult(seed, Optional.ofNullable(failure), cluster.getTrace().getFingerprint(),
        cluster.getScheduler().getStepCount(), cluster.getScheduler().getNowNanos(), committedRecordCount,
        cluster.getCoverage());
  }

  /** Choices with different prime moduli are independent, so a campaign runs every combination of them. */
  private static void startOptionalClients(Workload workload, long seed, int initialFormat) {
    if (seed % 23 < 6 && initialFormat >= FormatVersion.V3) {
      workload.startPartitionOperator();
    }
    if (seed % 7 < 2) {
      workload.startPositionTokenUser();
    }
    if (seed % 11 < 3) {
      workload.startProxies();
    }
    if (seed % 17 < 5) {
      workload.startSharingReaders();
    }
    if (seed % 29 < 10) {
      workload.startConditionalProducers();
    }
    if (seed % 13 < 3) {
      workload.startShardInstances();
    }
    if (seed % 3 == 0) {
      workload.startLateSender(new SeededRandom(~seed));
    }
  }

  /** Sets the faults of {@code store}, and returns the settings of a log that uses it. */
  private static Map<String, String> drawArchive(SimulatedObjectStore store, SeededRandom random) {
    store.setLatency(Duration.ZERO, Duration.ofNanos(random.drawNanos(1, 200)));
    store.setFailureProbability(random.drawElement(List.of(0.0, 0.02, 0.2)));
    return Map.of("archive-uri", SimulatedObjectStore.URI, "archive-interval",
        random.drawElement(List.of("50ms", "500ms")), "archive-retain", random.drawElement(List.of("forever", "1s")));
  }

  private static ClusterBuilder drawCluster(FaultParameters faults, SeededRandom random) {
    // One cluster in ten has disks or links that take a large part of the election timeout.
    double latencyScale = random.drawChance(0.1) ? 5 : 1;
    return SimulatedCluster.builder().seed(random.nextLong()).nodeCount(random.drawElement(NODE_COUNTS))
        .nodeSetting("event-loops", Integer.toString(random.nextInt(1, 4)))
        .nodeSetting("election-timeout", random.drawElement(List.of("150ms", "300ms")))
        .nodeSetting("leader-stall-timeout", random.drawElement(List.of("400ms", "2s")))
        .nodeSetting("tail-cache-bytes", random.drawElement(List.of("64KiB", "128MiB")))
        .nodeSetting("max-unflushed-bytes", random.drawElement(List.of("64KiB", "128MiB")))
        .nodeSetting("rack-relay", random.drawElement(List.of("always", "rotate", "auto")))
        .nodeSetting("reuse-segments", Boolean.toString(random.drawChance(0.8)))
        .nodeSetting("shared-flush", random.drawChance(0.4) ? "always" : "auto")
        .nodeSetting("disk-capacity", random.drawElement(List.of("8MiB", "1GiB")))
        .nodeSetting("trust-disks-after", faults.damagesDisks() || random.drawChance(0.8) ? "off" : "400ms")
        .networkConditions(
            new NetworkConditions(random.drawNanos(0.1, 10 * latencyScale), 1 << random.nextInt(10, 20), 0, 0, 0, 0))
        .maxDiskLatency(Duration.ofNanos(random.drawNanos(0.1, 20 * latencyScale)))
        .maxTaskDelay(Duration.ofNanos(random.drawNanos(0.002, 0.3)))
        .maxClockDriftPartsPerMillion(random.drawElement(List.of(100, 100_000)));
  }

  private static ClusterBuilder drawControllerSettings(ClusterBuilder builder, SeededRandom random) {
    return builder.nodeCount(random.nextInt(5, 9)).nodeSetting("repair-delay", random.drawElement(List.of("1ms", "1s")))
        .nodeSetting("rack-repair-delay", "2s").nodeSetting("rebalance-delay", "500ms")
        .nodeSetting("leader-balance-interval", "500ms").nodeSetting("catalog-snapshot-records", "1")
        .nodeSetting("max-moves", random.drawElement(List.of("1", "64")));
  }

  private static NetworkConditions drawMessageFaults(NetworkConditions base, SeededRandom random) {
    List<Double> probabilities = random.drawChance(0.3) ? List.of(0.0) : List.of(0.0, 0.0, 0.01, 0.05, 0.15);
    return new NetworkConditions(base.maxLatencyNanos(), base.socketBufferBytes(), random.drawElement(probabilities),
        random.drawElement(probabilities), random.drawElement(probabilities), random.drawElement(probabilities));
  }
}
