package io.tidemark.faulttests.run;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.bench.cluster.ClusterOptions;
import io.tidemark.bench.cluster.DirectoryTrees;
import io.tidemark.bench.cluster.LocalCluster;
import io.tidemark.bench.cluster.LocalNode;
import io.tidemark.bench.fault.TemporaryCluster;
import io.tidemark.client.ClientOptions;
import io.tidemark.client.ReadOptions;
import io.tidemark.client.TidemarkException;
import io.tidemark.faulttests.history.Event;
import io.tidemark.faulttests.history.History;
import io.tidemark.faulttests.history.HistoryChecker;
import io.tidemark.faulttests.history.HistoryWriter;
import io.tidemark.faulttests.history.Promise;
import io.tidemark.faulttests.history.Report;
import io.tidemark.protocol.model.LostRange;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Checks the recorded history of real processes whose disks are restored three times, from two copies. */
@Tag("long")
class RestoreFaultsIT {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final int APPEND_COUNT = 20;

  @TempDir
  Path directory;
  private final List<Long> endOffsets = new ArrayList<>();
  private LocalCluster cluster;
  private Workload workload;
  private HistoryWriter history;

  @Test
  void noOffsetHasTwoRecords() throws IOException, InterruptedException {
    Path historyFile = directory.resolve("history.jsonl");
    try (var writer = new HistoryWriter(historyFile); var temporary = new TemporaryCluster(directory)) {
      history = writer;
      temporary.start(ClusterOptions.DEFAULTS.withBasePort(TemporaryCluster.findFreeBasePort(5)), false, TIMEOUT);
      cluster = temporary.getCluster();
      workload = new Workload(cluster.getBootstrap(), cluster.loadAdminCredentials(), "orders", 100, 1, TIMEOUT, false,
          "");
      try (var client = workload.connectClient(ClientOptions.builder().requestTimeout(TIMEOUT))) {
        workload.createLog(client.getAdmin());
      }
      recordPhase();
      long olderCopyMicros = copyDisks("older");
      recordPhase();
      restoreDisks("older", olderCopyMicros);
      recordPhase();
      restoreDisks("older", olderCopyMicros);
      recordPhase();
      long newerCopyMicros = copyDisks("newer");
      recordPhase();
      restoreDisks("newer", newerCopyMicros);
      recordPhase();
    }

    History recorded = History.readFile(historyFile);
    Report report = HistoryChecker.checkHistory(recorded);
    // The history has no consumers, cuts or snapshots.
    assertThat(report.getViolatedPromises()).as(report.formatText()).containsExactly(Promise.SUFFICIENT_EVIDENCE);
    assertThat(recorded.listEvents(Event.Append.class)).hasSize(6 * APPEND_COUNT);
    assertThat(recorded.listEvents(Event.Failure.class)).extracting(Event.Failure::code).hasSize(8)
        .containsOnly("HISTORY_DIVERGED");
  }

  /** Resumes a reader at the end of each earlier phase, appends by a named session, and reads from every node. */
  private void recordPhase() {
    try (var client = connectClient("phase" + endOffsets.size())) {
      for (long offset : endOffsets) {
        try {
          client.openReader(client.createId(), ReadOptions.fromOffset(offset), offset, 0, false).close();
        } catch (TidemarkException e) {
          client.recordFailure(e);
        }
      }
      for (int count = 0; count < APPEND_COUNT; count++) {
        new Producer("outbox", 0).appendOnce(client);
      }
      cluster.getNodes().forEach(node -> client.readToEnd(node.getNodeId(), false));
      endOffsets.add(client.queryOffsets().endOffset());
    }
  }

  private long copyDisks(String copyName) throws IOException {
    cluster.stop();
    long timeMicros = history.getTimeMicros();
    for (LocalNode node : cluster.getNodes()) {
      DirectoryTrees.copy(node.loadConfig().dataDirectory(), directory.resolve(copyName + node.getNodeId()));
    }
    cluster.start(TIMEOUT);
    return timeMicros;
  }

  private void restoreDisks(String copyName, long copyMicros) throws IOException {
    cluster.stop();
    for (LocalNode node : cluster.getNodes()) {
      DirectoryTrees.delete(node.loadConfig().dataDirectory());
      DirectoryTrees.copy(directory.resolve(copyName + node.getNodeId()), node.loadConfig().dataDirectory());
    }
    cluster.start(TIMEOUT);
    try (var client = workload.connectClient(ClientOptions.builder().requestTimeout(TIMEOUT))) {
      // A command waits for the range.
      client.openSession(workload.logName()).close();
      LostRange range = client.getAdmin().getLostRanges(workload.logName()).ranges().getLast();
      history.writeEvent(new Event.Restore(history.measureSince(copyMicros), range.fromOffset(), range.toOffset()));
    }
  }

  /** The recording client's timeouts are short, so this waits until every node serves the log. */
  private RecordingClient connectClient(String name) {
    try (var client = workload.connectClient(ClientOptions.builder().requestTimeout(TIMEOUT))) {
      for (LocalNode node : cluster.getNodes()) {
        client.openReader(workload.logName(), ReadOptions.fromEnd().node(node.getNodeId())).close();
      }
    }
    return new RecordingClient(name, workload, history, TIMEOUT);
  }
}
