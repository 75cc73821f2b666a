package io.tidemark.simulation.retention;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.log.LogDescriptor;
import io.tidemark.core.space.SpaceDivision;
import io.tidemark.protocol.message.Command;
import io.tidemark.protocol.message.ConsumerCommand;
import io.tidemark.protocol.message.NodeRequest;
import io.tidemark.protocol.message.Response;
import io.tidemark.simulation.cluster.CheckedSession;
import io.tidemark.simulation.cluster.SimulatedCluster;
import io.tidemark.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Retention on simulated disks that are exactly as large as the nodes believe. */
@Tag("long")
class SmallDiskTest {
  private static final long DISK_BYTES = 48 << 20;
  private static final int RECORD_BYTES = 64 << 10;
  private static final Map<String, String> POSITION_POLICY = Map.of("snapshot-policy", "position");

  private final SimulatedCluster cluster = SimulatedCluster.builder().nodeCount(3).seed(1)
      .nodeSetting("disk-capacity", Long.toString(DISK_BYTES)).start();

  @BeforeEach
  void limitDisks() {
    cluster.getNodes().forEach(node -> node.getFileSystem().setCapacityBytes(DISK_BYTES));
  }

  @Test
  void replicaThatReturnsWithFullDiskDeletesBeforeItWrites() {
    Response.LogLocation log = cluster.createLog("orders", POSITION_POLICY);
    commitCommand(log, new ConsumerCommand.RegisterConsumer("audit", 0, false, "", ""));
    appendBytes(log, 39 << 20);
    cluster.awaitConvergence(log.logId());
    SimulatedNode absent = cluster.getNode(cluster.awaitLeader(log.logId()).getNodeId() % 3 + 1);
    absent.kill();
    commitCommand(log, new ConsumerCommand.EvictConsumer("audit", "retired"));
    appendBytes(log, 16 << 20);

    absent.start();
    cluster.runUntil("the replica has opened", () -> absent.findReplica(log.logId()).isPresent(),
        Duration.ofSeconds(5));
    long nonce = absent.findStatus(log.logId()).orElseThrow().nonce();
    absent.stallMaintenance();
    cluster.runFor(Duration.ofSeconds(2));
    absent.resumeDisk();
    cluster.awaitConvergence(log.logId());
    // A full disk would have ended the run, and the next one has another nonce.
    assertThat(absent.findStatus(log.logId()).orElseThrow().nonce()).isEqualTo(nonce);
  }

  @Test
  void spaceOfLogThatIsDeletedAtOnceIsAvailableAtOnce() {
    long usableBytes = SpaceDivision.computeUsableBytes(DISK_BYTES);
    for (int index = 0; index < 3; index++) {
      long startNanos = cluster.getScheduler().getNowNanos();
      Response.LogLocation log = cluster.createLog("log-" + index, Map.of("max-bytes", Long.toString(usableBytes)));
      cluster.awaitResult(cluster.getClient().getAsyncClient()
          .callAnyNode(new NodeRequest.DeleteLog(log.logId(), "tester", 1, 0), Duration.ofSeconds(5)));
      assertThat(Duration.ofNanos(cluster.getScheduler().getNowNanos() - startNanos)).isLessThan(Duration.ofSeconds(5));
    }
  }

  @Test
  void budgetsNeverExceedDiskWhileControllerFailsOver() {
    long usableBytes = SpaceDivision.computeUsableBytes(DISK_BYTES);
    List<Response.LogLocation> logs = new ArrayList<>();
    for (int index = 0; index < 6; index++) {
      logs.add(cluster.createLog("log-" + index, POSITION_POLICY));
      appendBytes(logs.getLast(), 2 << 20);
      SimulatedNode controller = cluster.awaitLeader(LogDescriptor.METADATA_LOG_ID);
      controller.kill();
      long endNanos = cluster.getScheduler().getNowNanos() + Duration.ofSeconds(2).toNanos();
      cluster.runUntil("a new controller has run", () -> {
        assertThat(logs.stream().mapToLong(this::getCommittedBudget).sum()).isLessThanOrEqualTo(usableBytes);
        return cluster.getScheduler().getNowNanos() > endNanos;
      }, Duration.ofSeconds(3));
      controller.start();
      logs.forEach(log -> cluster.awaitConvergence(log.logId()));
    }
    assertThat(logs.stream().mapToLong(this::getCommittedBudget).sum())
        .isGreaterThan((usableBytes - 5 * SpaceDivision.LOG_OVERHEAD_BYTES) * 3 / 4);
  }

  private long getCommittedBudget(Response.LogLocation log) {
    return cluster.getNodes().stream().flatMap(node -> node.findReplica(log.logId()).stream())
        .max(Comparator.comparingLong(replica -> replica.getRaft().getWatermarks().getVisible().getIndex()))
        .orElseThrow().getRetention().getBudgetBytes();
  }

  private void commitCommand(Response.LogLocation log, Command command) {
    cluster.awaitResult(cluster.getClient().commitCommand(log, command));
  }

  private void appendBytes(Response.LogLocation log, int byteCount) {
    CheckedSession session = cluster.awaitResult(cluster.getClient().openSession(log, ""));
    for (int remaining = byteCount; remaining > 0; remaining -= RECORD_BYTES) {
      cluster.awaitResult(session.append("x".repeat(RECORD_BYTES)));
    }
  }
}
