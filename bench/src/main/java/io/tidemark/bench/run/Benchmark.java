package io.tidemark.bench.run;

import io.tidemark.bench.cluster.ClusterOptions;
import io.tidemark.bench.cluster.LocalCluster;
import io.tidemark.bench.cluster.LocalNode;
import io.tidemark.bench.fault.ExitAction;
import io.tidemark.bench.fault.FaultSchedule;
import io.tidemark.bench.fault.TemporaryCluster;
import io.tidemark.bench.group.ProcessGroup;
import io.tidemark.bench.group.ProcessId;
import io.tidemark.bench.group.Rendezvous;
import io.tidemark.bench.group.RunAbortedException;
import io.tidemark.bench.group.SingleProcess;
import io.tidemark.bench.load.Assignment;
import io.tidemark.bench.load.LoadOptions;
import io.tidemark.bench.load.LoadRun;
import io.tidemark.bench.load.Role;
import io.tidemark.bench.load.RunClock;
import io.tidemark.bench.load.TaskGroup;
import io.tidemark.bench.workload.Fault;
import io.tidemark.bench.workload.Workload;
import io.tidemark.client.ClientOptions;
import io.tidemark.client.TidemarkClient;
import io.tidemark.protocol.model.LogSettings;
import io.tidemark.server.config.NodeSetting;
import io.tidemark.transport.Credentials;
import io.tidemark.transport.Network;
import io.tidemark.transport.netty.NettyNetwork;
import io.tidemark.transport.tls.TlsContext;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import tools.jackson.databind.node.ObjectNode;

/**
 * Runs a workload on an existing or a temporary cluster.
 *
 * @param timeout the limit for one request, for a node to start, and for the backlog to drain after the load
 * @param latencyOutput receives one JSON line for each second of the run
 * @param notices receives progress, faults, warnings and violations, from any thread
 */
public record Benchmark(Workload workload, Map<String, String> logSettings, Duration timeout, Writer latencyOutput,
    Consumer<String> notices, int readReplicaCount) {
  /** Small enough that retention runs within seconds at the peak rate. */
  private static final long DEFAULT_DISK_CAPACITY_BYTES = 2L << 30;
  private static final int PROGRESS_INTERVAL_SECONDS = 10;

  /** Throws {@link IllegalArgumentException} if the settings are invalid or too small for the workload's records. */
  public static void checkLogSettings(Workload workload, Map<String, String> logSettings) {
    int maxRecordBytes = LogSettings.DEFAULTS.withChanges(logSettings).maxRecordBytes();
    int largestBytes = workload.recordSizes().stream().mapToInt(Workload.RecordSize::bytes).max().orElse(0);
    if (largestBytes > maxRecordBytes) {
      throw new IllegalArgumentException("record_bytes=" + largestBytes + " exceeds the log setting max-record-bytes="
          + maxRecordBytes + "; raise it with --log-set");
    }
  }

  /** Creates logs on a running cluster, runs the whole load, and deletes them. */
  public ObjectNode runOnExistingCluster(ExistingCluster cluster) throws IOException, InterruptedException {
    return runShare(cluster, new SingleProcess(), Role.BOTH);
  }

  /** Runs the share of one of several processes, and returns the result of all. */
  public ObjectNode runInGroup(ExistingCluster cluster, ProcessId process, Role role)
      throws IOException, InterruptedException {
    try (Network network = NettyNetwork.create("bench-group", 1);
        TidemarkClient client = TidemarkClient.connect(cluster.bootstrap(), ClientOptions.builder().actor("bench")
            .network(network.withCredentials(cluster.credentials())).requestTimeout(timeout).appendTimeout(timeout)
            .build());
        Rendezvous group = new Rendezvous(client, process, timeout);
        ExitAction _ = new ExitAction(group::close).register()) {
      notices.accept("process " + process.index() + " of " + process.count() + " waits for the others");
      try {
        ObjectNode result = runShare(cluster, group, role);
        group.leaveGroup();
        return result;
      } catch (RunAbortedException e) {
        group.abortRun(String.valueOf(e.getMessage()));
        throw e;
      } catch (IOException | RuntimeException e) {
        // If another process has failed, that is the cause.
        group.checkProcesses();
        group.abortRun("process " + process.index() + " failed: " + e.getMessage());
        throw e;
      }
    }
  }

  /** Starts {@code cluster} and runs the load and the faults on it. The caller closes or keeps the cluster. */
  public ObjectNode runOnTemporaryCluster(TemporaryCluster cluster, ClusterOptions options)
      throws IOException, InterruptedException {
    Map<String, String> settings = new HashMap<>(options.settings());
    settings.putIfAbsent(NodeSetting.DISK_CAPACITY.getKey(),
        workload.diskCapacityBytes().orElse(DEFAULT_DISK_CAPACITY_BYTES).toString());
    if (workload.hasFault(Fault.Kind.FLUSH_STALL)) {
      cluster.enableFlushStalls(options.nodeCount());
    }
    cluster.start(options.withSettings(settings), workload.hasFault(Fault.Kind.PARTITION), timeout);
    LocalCluster nodes = cluster.getCluster();
    String fileSystem = Files.getFileStore(nodes.getDirectory()).type();
    notices.accept("started " + options.nodeCount() + " nodes in " + nodes.getDirectory() + " (" + fileSystem + ")");
    LoadOptions loadOptions = createLoadOptions(nodes.getBootstrap(), nodes.loadAdminCredentials(), true);
    try (LoadRun run = new LoadRun(workload.withDefaultSnapshots(), loadOptions)) {
      ObjectNode result = runLoad(run, FaultSchedule.forTemporaryCluster(cluster, workload, run, notices),
          nodes.getNodes(), () -> cluster.getFaults().takeUnexpectedExits().forEach(run::recordFailure));
      return moveVerdictToEnd(
          result.put("file_system", fileSystem).put("tls", options.tls() ? TlsContext.getProviderName() : "off"));
    }
  }

  private ObjectNode runShare(ExistingCluster cluster, ProcessGroup group, Role role)
      throws IOException, InterruptedException {
    if (workload.diskCapacityBytes().isPresent()) {
      notices.accept("warning: the workload field 'disk' is ignored on an existing cluster");
    }
    LoadOptions options = createLoadOptions(cluster.bootstrap(), cluster.credentials(), false);
    try (LoadRun run = new LoadRun(workload, options, Assignment.exchangeRoles(group, role, workload, options));
        ExitAction _ = new ExitAction(run::deleteLogs).register()) {
      FaultSchedule faults = FaultSchedule.forExistingCluster(cluster.stallableNodes(), workload, run, notices);
      return moveVerdictToEnd(runLoad(run, faults, cluster.localNodes(), group::checkProcesses));
    }
  }

  /** {@code check} runs every second and at the end. */
  private ObjectNode runLoad(LoadRun run, FaultSchedule faults, List<LocalNode> localNodes, TaskGroup.Task check)
      throws IOException, InterruptedException {
    ResourceMonitor resources = new ResourceMonitor(localNodes);
    run.prepare();
    run.start();
    faults.start();
    monitorLoad(run, resources, check);
    faults.finish(timeout);
    ObjectNode result = run.finish(check);
    faults.addToResult(result);
    resources.mergeProcesses(run.getGroup());
    resources.addToResult(workload, result);
    writeLatencyFile(run, resources);
    return result;
  }

  private LoadOptions createLoadOptions(String bootstrap, Credentials credentials, boolean readEveryReplica) {
    String logPrefix = "bench-" + HexFormat.of().toHexDigits(new SecureRandom().nextInt());
    return new LoadOptions(bootstrap, credentials, logPrefix, logSettings, timeout, readEveryReplica, notices,
        readReplicaCount);
  }

  /** Takes a sample every second until the duration has passed, and then stops the load. */
  private void monitorLoad(LoadRun run, ResourceMonitor resources, TaskGroup.Task check)
      throws IOException, InterruptedException {
    RunClock clock = run.getClock();
    for (int second = 0; TimeUnit.SECONDS.toNanos(second) <= workload.durationNanos(); second++) {
      clock.waitUntil(TimeUnit.SECONDS.toNanos(second));
      resources.takeSample(clock.getNanos());
      check.run();
      if (second > 0 && second % PROGRESS_INTERVAL_SECONDS == 0) {
        notices.accept(second + " s: " + run.getAppends().getAcknowledgedCount() + " acknowledged, "
            + run.getAppends().getPendingCount() + " pending; ack_ms of the last second: "
            + run.getTimeline().describeSecond(second - 1).path("ack_ms"));
      }
    }
    clock.waitUntil(workload.durationNanos());
    run.stopLoad();
  }

  private void writeLatencyFile(LoadRun run, ResourceMonitor resources) throws IOException {
    for (int second = 0; second < run.getTimeline().getSecondCount(); second++) {
      ObjectNode line = run.getTimeline().describeSecond(second);
      resources.addToLine(second, line);
      latencyOutput.write(line + "\n");
    }
  }

  /** The verdict is the last key, where a reader of the line looks for it. */
  private static ObjectNode moveVerdictToEnd(ObjectNode result) {
    return result.set("result", result.remove("result"));
  }
}
