package io.tidemark.simulation.campaign;

import io.tidemark.protocol.message.Response;
import io.tidemark.simulation.cluster.ClusterBuilder;
import io.tidemark.simulation.cluster.SimulatedCluster;
import io.tidemark.simulation.fault.FaultGenerator;
import io.tidemark.simulation.network.NetworkConditions;
import io.tidemark.simulation.runtime.SeededRandom;
import io.tidemark.simulation.workload.Workload;
import io.tidemark.simulation.workload.WorkloadParameters;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One run: the seed chooses a cluster, a workload and faults; then the faults end and the cluster must recover. */
public final class SimulationRun {
  private SimulationRun() {}

  /** Runs a seed. Unless {@code traceOutput} is null, it gets a line for every frame, fault and log message. */
  public static RunResult runSeed(long seed, @Nullable Consumer<String> traceOutput) {
    SeededRandom random = new SeededRandom(seed);
    SimulatedCluster cluster = drawCluster(random).trace(traceOutput).start();
    Throwable failure = null;
    long committedRecordCount = 0;
    try {
      WorkloadParameters parameters = WorkloadParameters.draw(random);
      cluster.getTrace().writeLine(parameters::toString);
      Response.LogLocation log = cluster.createLog("events", parameters.logSettings());
      // Every cluster starts with a unanimous election, which would hide how often the faults cause one.
      cluster.getCoverage().clear();
      cluster.getNetwork().setConditions(drawMessageFaults(cluster.getNetwork().getConditions(), random));
      Workload workload = new Workload(cluster, log, parameters, random.createChild());
      FaultGenerator faults = new FaultGenerator(cluster, log.logId(), random.createChild());
      cluster.runFor(Duration.ofNanos(random.drawNanos(1500, 6000)));
      workload.stop();
      faults.heal();
      new RecoveryCheck(cluster, log).checkRecovery();
      committedRecordCount = cluster.getCommittedLog(log.logId()).getCommitOffset();
      cluster.stopAndCheckLeaks();
    } catch (RuntimeException | AssertionError e) {
      failure = e;
    }
    return new RunResult(seed, Optional.ofNullable(failure), cluster.getTrace().getFingerprint(),
        cluster.getScheduler().getStepCount(), cluster.getScheduler().getNowNanos(), committedRecordCount,
        cluster.getCoverage());
  }

  private static ClusterBuilder drawCluster(SeededRandom random) {
    return SimulatedCluster.builder().seed(random.nextLong()).nodeCount(random.nextBoolean() ? 3 : 5)
        .nodeSetting("event-loops", Integer.toString(random.nextInt(1, 4)))
        .nodeSetting("election-timeout", random.drawElement(List.of("150ms", "300ms")))
        .nodeSetting("leader-stall-timeout", random.drawElement(List.of("400ms", "2s")))
        .nodeSetting("tail-cache-bytes", random.drawElement(List.of("64KiB", "128MiB")))
        .nodeSetting("max-unflushed-bytes", random.drawElement(List.of("64KiB", "128MiB")))
        .nodeSetting("reuse-segments", Boolean.toString(random.drawChance(0.8)))
        .networkConditions(new NetworkConditions(random.drawNanos(0.1, 10), 1 << random.nextInt(10, 20), 0, 0, 0, 0))
        .maxDiskLatency(Duration.ofNanos(random.drawNanos(0.1, 20)))
        .maxTaskDelay(Duration.ofNanos(random.drawNanos(0.002, 0.3)))
        .maxClockDriftPartsPerMillion(random.drawElement(List.of(100, 100_000)));
  }

  private static NetworkConditions drawMessageFaults(NetworkConditions base, SeededRandom random) {
    List<Double> probabilities = random.drawChance(0.3) ? List.of(0.0) : List.of(0.0, 0.0, 0.01, 0.05, 0.15);
    return new NetworkConditions(base.maxLatencyNanos(), base.socketBufferBytes(), random.drawElement(probabilities),
        random.drawElement(probabilities), random.drawElement(probabilities), random.drawElement(probabilities));
  }
}
