package io.tidemark.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.message.ConsumerCommand;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.message.SessionCommand;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Uses of a disk other than the records of its logs. */
@Tag("long")
class SpaceLimitsTest extends ControllerScenario {
  private static final Map<String, String> POSITION_POLICY = Map.of("snapshot-policy", "position");

  /** A known issue: each deletion takes an entry, although it frees nothing. */
  @Test
  void expectedToFailRepeatedDeletionsOfAnUnknownSessionStayWithinTheBudget() {
    startCluster(3, Map.of());
    Response.LogLocation log = cluster.createLog("orders", Map.of("max-bytes", "1MiB", "snapshot-policy", "position"));
    commitCommand(log, new ConsumerCommand.RegisterConsumer("audit", 0, false, "", ""));
    assertThatThrownBy(() -> appendBytes(log, 1 << 20)).hasMessageContaining("refuses appends");
    var deletion = new SessionCommand.DeleteSession("unknown", "x".repeat(1000), 0);

    Response response = Response.DONE;
    for (int token = 1; token <= 500; token++) {
      response = cluster.awaitResult(cluster.getClient().sendRequest(cluster.awaitLeader(log.logId()),
          new LogRequest.Control(log.logId(), token, "operator", deletion,
              cluster.getCommittedLog(log.logId()).getCommitIndex() + 1),
          TIMEOUT));
    }

    assertThat(response).isInstanceOfSatisfying(Failure.class,
        failure -> assertThat(failure.code()).isEqualTo(ErrorCode.UNKNOWN_SESSION));
    assertThat(cluster.awaitLeader(log.logId()).findStatus(log.logId()).orElseThrow().usedBytes())
        .isGreaterThan(5 << 18);
    commitCommand(log, new ConsumerCommand.UnregisterConsumer("audit"));
    cluster.runFor(Duration.ofSeconds(2));
    appendBytes(log, 1 << 16);
  }

  /** A known issue: the lost copy of one log has priority over the evictable consumers of another. */
  @Test
  void expectedToFailRepairOntoAFullNodeEvictsNoConsumer() {
    startCluster(9, Map.of("disk-capacity", "32MiB", "repair-delay", "5s"));
    addNode("rack-4", "32MiB");
    Response.LogLocation repaired = createPinnedLog("payments", List.of(1, 2, 3, 4, 5), false);
    Response.LogLocation log = createPinnedLog("events", List.of(6, 7, 8, 9, 10), true);
    appendBytes(repaired, 9 << 20);
    appendBytes(log, 9 << 20);
    assertThat(getBudget(log)).isGreaterThan(20 << 20);
    cluster.getNodes().getFirst().kill();
    waitUntil("the repair", () -> !getVoters(repaired).contains(1));
    cluster.runFor(Duration.ofSeconds(10));
    assertThat(getFloorOffset(log)).isZero();

    appendBytes(log, 7 << 20);

    long floorOffset = getFloorOffset(log);
    assertThatThrownBy(() -> assertThat(floorOffset).isZero()).isInstanceOf(AssertionError.class);
  }

  /** A known issue: budgets follow the capacity of the file system, so the log is not cut in time. */
  @Test
  void expectedToFailCutsALogWithinTheDiskQuotaOfItsUser() {
    startCluster(3, Map.of("disk-capacity", "32MiB"));
    Response.LogLocation log = cluster.createLog("orders", POSITION_POLICY);
    cluster.getNodes().forEach(node -> node.getFileSystem().setQuotaBytes(8 << 20));
    appendBytes(log, 2 << 20);

    assertThatThrownBy(() -> appendBytes(log, 10 << 20)).hasMessageContaining("disk is full");
  }

  private Response.LogLocation createPinnedLog(String name, List<Integer> voters, boolean isEvictable) {
    Response.LogLocation log = cluster.createLog(name, POSITION_POLICY);
    moveLog(log, voters);
    commitCommand(log, new ConsumerCommand.RegisterConsumer("reader", 0, isEvictable, "", ""));
    return log;
  }
}
