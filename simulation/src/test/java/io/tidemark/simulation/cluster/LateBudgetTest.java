package io.tidemark.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.protocol.message.ConsumerCommand;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.PolicyCommand;
import io.tidemark.protocol.message.Response;
import io.tidemark.simulation.network.MessageRule;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A sharing log fills its budget while the disks have room, and the controller cannot raise it. */
class LateBudgetTest extends ControllerScenario {
  private Response.LogLocation log;
  private MessageRule outage;
  private long budgetBytes;

  @BeforeEach
  void blockBudgetChanges() {
    startCluster(3, Map.of("disk-capacity", "32MiB"));
    log = cluster.createLog("orders", Map.of("snapshot-policy", "position"));
    cluster.createLog("events", Map.of());
    cluster.awaitResult(
        cluster.getClient().commitCommand(log, new ConsumerCommand.RegisterConsumer("audit", 0, false, "", "")));
    cluster.runFor(Duration.ofSeconds(1));
    budgetBytes = getBudget(log);
    outage = cluster.getNetwork().addRule(frame -> frame.message() instanceof LogRequest.Control control
        && control.command() instanceof PolicyCommand.SetBudget);
  }

  @Test
  void appendWaitsForABudgetThatIsTwelveSecondsLate() {
    cluster.getScheduler().schedule(Duration.ofSeconds(12).toNanos(), outage::remove);

    appendBytes(log, (int) budgetBytes);

    assertThat(getBudget(log)).isGreaterThan(budgetBytes);
  }

  @Test
  void evictsNobodyForALateBudgetWhileAppendsFit() {
    makeConsumerEvictable();

    appendBytes(log, (int) (budgetBytes * 92 / 100));
    cluster.runFor(Duration.ofSeconds(60));
    outage.remove();
    cluster.runFor(Duration.ofSeconds(5));
    appendBytes(log, (int) (budgetBytes / 10));

    assertThat(getFloorOffset(log)).isZero();
  }

  /** A known issue: appends must not depend on the controller, and no other source of space is safe. */
  @Test
  void expectedToFailEvictsNobodyWhileTheDisksHaveRoom() {
    makeConsumerEvictable();
    cluster.getScheduler().schedule(Duration.ofSeconds(30).toNanos(), outage::remove);

    appendBytes(log, (int) budgetBytes);

    long floorOffset = getFloorOffset(log);
    assertThatThrownBy(() -> assertThat(floorOffset).isZero()).isInstanceOf(AssertionError.class);
  }

  @Test
  void refusalNamesTheControllerAndEndsWhenItReturns() {
    assertThatThrownBy(() -> appendBytes(log, (int) budgetBytes)).hasMessageContaining("refuses appends")
        .hasMessageContaining("'tidemark log status tidemark.metadata'");

    outage.remove();
    cluster.runFor(Duration.ofSeconds(10));

    appendBytes(log, 1 << 20);
  }

  private void makeConsumerEvictable() {
    commitCommand(log, new ConsumerCommand.UnregisterConsumer("audit"));
    commitCommand(log, new ConsumerCommand.RegisterConsumer("indexer", 0, true, "", ""));
  }
}
