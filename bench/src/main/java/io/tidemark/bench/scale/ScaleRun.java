package io.tidemark.bench.scale;

import io.tidemark.bench.cluster.LocalNode;
import io.tidemark.bench.group.ProcessId;
import io.tidemark.bench.group.Rendezvous;
import io.tidemark.bench.load.Latencies;
import io.tidemark.bench.load.LoadOptions;
import io.tidemark.bench.load.LoadRun;
import io.tidemark.bench.workload.Workload;
import io.tidemark.client.ClientOptions;
import io.tidemark.client.ClusterAdmin;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.TidemarkException;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.Units;
import io.tidemark.protocol.model.NodeSummary;
import io.tidemark.transport.Credentials;
import java.io.IOException;
import java.io.Writer;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/**
 * One process of a scale benchmark. Each process creates logs of its own, runs the workload on them and verifies it,
 * and measures the nodes of its machine. All begin each phase together. The logs remain afterwards.
 *
 * @param name begins the names of the run's logs
 * @param nodeCount the run begins once this many nodes have joined
 * @param dedicatesMetadataNodes whether to drain the metadata log's voters first, so that the controller's process does
 *        no other work
 * @param timeout the limit for one request, and for the other processes to reach a phase
 * @param latencyOutput receives one line of JSON for each second of this process's load
 */
public record ScaleRun(String bootstrap, String name, int processIndex, int processCount, int nodeCount,
    boolean dedicatesMetadataNodes, Duration timeout, Writer latencyOutput, Consumer<String> notices) {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
  /** Logs fall asleep, and storage threads and the compiler finish their work. */
  private static final Duration SETTLING_TIME = Duration.ofSeconds(10);
  private static final Duration IDLE_TIME = Duration.ofSeconds(10);

  /**
   * Returns the summary of all processes.
   *
   * @param generatesLoad false for a process that only measures {@code localNodes}; {@code workload} then sets the
   * times
   */
  public ObjectNode run(Workload workload, Map<String, String> logSettings, boolean generatesLoad,
      List<LocalNode> localNodes) throws IOException, InterruptedException {
    ProcessId process = new ProcessId(name, processIndex, processCount);
    try (TidemarkClient client = TidemarkClient.connect(bootstrap,
        ClientOptions.builder().actor("bench").requestTimeout(timeout).build())) {
      prepareCluster(client);
      try (Rendezvous rendezvous = new Rendezvous(client, process, timeout)) {
        reachPhase(rendezvous, "create");
        ProcessReport report = runLoad(rendezvous, workload, logSettings, generatesLoad, localNodes);
        reachPhase(rendezvous, "idle");
        Thread.sleep(SETTLING_TIME);
        NodeMeter meter = new NodeMeter(localNodes);
        Thread.sleep(IDLE_TIME);
        report = new ProcessReport(report.logCount(), report.result(), report.latencies(), report.loaded(),
            meter.measureUsage());
        List<ProcessReport> reports = rendezvous.exchangeValues("report", report, ProcessReport.class);
        // One list serves all processes, so that they print the same summary and do not load the controller.
        NodeRoles[] ownRoles = processIndex == 0 ? new NodeRoles[]{NodeRoles.of(client.getClusterAdmin().listNodes())}
            : new NodeRoles[0];
        return ScaleSummary.summarizeReports(reports,
            rendezvous.exchangeValues("roles", ownRoles, NodeRoles[].class).getFirst()[0]);
      }
    }
  }

  /** The first process creates the log of the rendezvous, and the others wait for it. */
  private void prepareCluster(TidemarkClient client) throws IOException, InterruptedException {
    if (processIndex > 0) {
      waitUntil("process 0 has created log " + name, () -> hasRendezvousLog(client));
      return;
    }
    ClusterAdmin admin = client.getClusterAdmin();
    waitUntil(nodeCount + " nodes have joined", () -> admin.listNodes().nodes().size() >= nodeCount);
    if (dedicatesMetadataNodes) {
      admin.listNodes().nodes().stream().filter(NodeSummary::metadataVoter)
          .forEach(node -> admin.drainNode(node.node().nodeId()));
    }
    client.getAdmin().createLog(name);
  }

  private boolean hasRendezvousLog(TidemarkClient client) {
    try {
      client.getAdmin().resolveLog(name);
      return true;
    } catch (TidemarkException e) {
      if (e.getCode() != ErrorCode.UNKNOWN_LOG) {
        throw e;
      }
      return false;
    }
  }

  private ProcessReport runLoad(Rendezvous rendezvous, Workload workload, Map<String, String> logSettings,
      boolean generatesLoad, List<LocalNode> localNodes) throws IOException, InterruptedException {
    if (!generatesLoad) {
      reachPhase(rendezvous, "load");
      return new ProcessReport(0, JsonNodeFactory.instance.objectNode(), new byte[0],
          measureLoad(workload, localNodes), List.of());
    }
    try (LoadRun run = new LoadRun(workload.withDefaultSnapshots(),
        new LoadOptions(bootstrap, Credentials.NONE, name + "-" + processIndex, logSettings, timeout, false,
            notices))) {
      run.prepare();
      reachPhase(rendezvous, "load");
      run.start();
      List<NodeMeter.Usage> loaded = measureLoad(workload, localNodes);
      run.getClock().waitUntil(workload.durationNanos());
      ObjectNode result = run.finish(() -> {});
      notices.accept("result of process " + processIndex + ": " + result);
      for (int second = 0; second < run.getTimeline().getSecondCount(); second++) {
        latencyOutput.write(run.getTimeline().describeSecond(second) + "\n");
      }
      latencyOutput.flush();
      return new ProcessReport(workload.logs().count(), result,
          Latencies.encodeHistogram(run.getAppends().copyLatencies()), loaded, List.of());
    }
  }

  private static List<NodeMeter.Usage> measureLoad(Workload workload, List<LocalNode> localNodes)
      throws IOException, InterruptedException {
    long endNanos = System.nanoTime() + workload.durationNanos();
    Thread.sleep(Duration.ofNanos(workload.warmupNanos()));
    NodeMeter meter = new NodeMeter(localNodes);
    Thread.sleep(Duration.ofNanos(endNanos - System.nanoTime()));
    return meter.measureUsage();
  }

  private void reachPhase(Rendezvous rendezvous, String phase) throws IOException, InterruptedException {
    rendezvous.waitForAll(phase);
    notices.accept("phase '" + phase + "' begins at " + Instant.now());
  }

  private void waitUntil(String goal, BooleanSupplier condition) throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new IOException("waited " + Units.formatDuration(timeout) + " until " + goal + "; raise --timeout");
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }
}
