package io.tidemark.faulttests.run;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.bench.cluster.ClusterOptions;
import io.tidemark.bench.fault.TemporaryCluster;
import io.tidemark.faulttests.history.Event;
import io.tidemark.faulttests.history.History;
import io.tidemark.faulttests.history.HistoryChecker;
import io.tidemark.faulttests.history.Report;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Runs the packaged server. A failure keeps the history and the nodes' logs in the directory that it names. */
@Tag("long")
class ProcessFaultsIT {
  private static final List<FaultKind> KINDS = List.of(FaultKind.KILL_LEADER, FaultKind.KILL_ALL,
      FaultKind.PAUSE_LEADER, FaultKind.PARTITION_ONE_WAY, FaultKind.PARTITION_RACKS, FaultKind.STALL_THREE,
      FaultKind.EMPTY_DISK, FaultKind.RESTORE_OLD_DISK, FaultKind.CORRUPT_FILES);

  @Test
  void keepsEveryPromiseWhileProcessesAndDisksFail(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory)
      throws Exception {
    checkRun(directory, ClusterOptions.DEFAULTS.withBasePort(TemporaryCluster.findFreeBasePort(5)), 1, KINDS);
  }

  @Test
  void keepsEveryPromiseWhileLogsMoveSleepAndShareFlushes(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory)
      throws Exception {
    checkRun(directory, new ClusterOptions(6, 3, TemporaryCluster.findFreeBasePort(6),
        Map.of("shared-flush", "always", "rack-relay", "always")), 2,
        List.of(FaultKind.KILL_ALL, FaultKind.PAUSE_LEADER, FaultKind.PARTITION_MINORITY, FaultKind.EMPTY_DISK));
  }

  @Test
  void keepsEveryPromiseThroughReadProxiesThatFail(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory)
      throws Exception {
    checkRun(directory,
        ClusterOptions.DEFAULTS.withReadProxyCount(2).withBasePort(TemporaryCluster.findFreeBasePort(7)), 1,
        List.of(FaultKind.KILL_ALL, FaultKind.PAUSE_LEADER, FaultKind.PARTITION_MINORITY));
  }

  @Test
  @EnabledIfSystemProperty(named = "tidemark.loopMounts", matches = "true")
  void keepsEveryPromiseThroughPowerLosses(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws Exception {
    checkRun(directory, ClusterOptions.DEFAULTS.withBasePort(TemporaryCluster.findFreeBasePort(5)), 1,
        List.of(FaultKind.POWER_LOSS_ONE, FaultKind.POWER_LOSS_ALL));
  }

  static void checkRun(Path directory, ClusterOptions options, int logCount, List<FaultKind> kinds)
      throws Exception {
    List<String> progress = new ArrayList<>();
    LocalRun run = new LocalRun(directory, options, logCount, 1, Duration.ofSeconds(30), 500, kinds, progress::add);

    run.recordHistory();

    for (Path file : Recording.listFiles(run.getHistoryFile(), logCount)) {
      History history = History.readFile(file);
      Report report = HistoryChecker.checkHistory(history);
      assertThat(report.getViolatedPromises())
          .as("%s%n%s%n%s", file, String.join("\n", progress), report.formatText()).isEmpty();
      assertThat(history.listEvents(Event.Fault.class)).anyMatch(Event.Fault::majorityDown);
    }
  }
}
