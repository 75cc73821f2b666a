package io.tidemark.simulation.scenario;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.message.ConsensusMessage;
import io.tidemark.protocol.message.SnapshotCommand;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * A returning replica on a slow link, in a log that is cut every second. A cut that passes the replica moves it forward
 * to the floor, so it costs no progress.
 */
@Tag("long")
class SlowCatchUpTest extends Scenario {
  private static final int VALUE_BYTES = 10_000;
  private static final int RECORDS_PER_SECOND = 100;
  private static final int RETAINED_RECORD_COUNT = 3 * RECORDS_PER_SECOND;

  private int installCount;

  SlowCatchUpTest() {
    updateSettings(Map.of("segment-bytes", "128KiB"));
    nodeB.kill();
    for (int second = 0; second < 5; second++) {
      appendAndCut();
    }
    cluster.getNetwork().addObserver(frame -> {
      if (frame.findConsensusBody(logId, ConsensusMessage.InstallSnapshot.class).isPresent()) {
        installCount++;
      }
    });
  }

  @Test
  void catchesUpOnALinkThatIsSlightlyFasterThanTheLog() {
    limitReplica(1.3);
    startNode(nodeB);

    appendUntilCurrent(30);

    assertThat(installCount).isPositive();
  }

  @Test
  void catchesUpOnceItsLinkIsFasterThanTheLog() {
    limitReplica(0.5);
    startNode(nodeB);
    for (int second = 0; second < 30; second++) {
      appendAndCut();
    }
    assertThat(installCount).as("checkpoints that the replica was sent").isGreaterThan(1);
    assertThat(producer.awaitAcknowledgements()).isLessThan(ofMillis(100));

    limitReplica(1.5);

    appendUntilCurrent(40);
  }

  /** Limits what the replica receives to {@code rateFactor} times the append rate. */
  private void limitReplica(double rateFactor) {
    cluster.getNetwork().getBandwidthLimits().limitIngress(nodeB.getNodeId(),
        rateFactor * RECORDS_PER_SECOND * VALUE_BYTES);
  }

  private void appendUntilCurrent(int maxSeconds) {
    for (int second = 0; !nodeB.isActive(logId)
        || getCommittedLog().getCommitOffset() - getStatus(nodeB).visibleOffset() > 10; second++) {
      assertThat(second).as("seconds until the replica is active and current").isLessThan(maxSeconds);
      appendAndCut();
    }
  }

  /** Appends for a second, and then cuts all but the last three seconds. */
  private void appendAndCut() {
    for (int count = 0; count < RECORDS_PER_SECOND; count++) {
      producer.startAppend(VALUE_BYTES);
      cluster.runFor(ofMillis(1_000 / RECORDS_PER_SECOND));
    }
    long offset = Math.max(0, getCommittedLog().getCommitOffset() - RETAINED_RECORD_COUNT);
    commitCommand(new SnapshotCommand.PublishExternalSnapshot(offset, "ledger", "file:/snapshots/" + offset, 1, ""));
    trimLog();
  }
}
