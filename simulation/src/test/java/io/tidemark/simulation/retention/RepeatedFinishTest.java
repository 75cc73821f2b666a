package io.tidemark.simulation.retention;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.message.SnapshotCommand;
import io.tidemark.protocol.message.SnapshotRequest;
import io.tidemark.protocol.message.SnapshotResponse;
import io.tidemark.protocol.model.SnapshotInfo;
import io.tidemark.simulation.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A client uploads again after {@code UNKNOWN_SNAPSHOT}, so only an upload that was never published gets it. */
class RepeatedFinishTest {
  private final SimulatedCluster cluster = SimulatedCluster.builder().nodeCount(3).seed(1).start();
  private final Response.LogLocation log = cluster.createLog("orders", Map.of("snapshots-per-kind", "1"));

  @Test
  void replacedSnapshotIsNotReportedAsUnpublished() {
    SnapshotInfo replaced = uploadSnapshot();
    uploadSnapshot();

    assertThat(repeatFinish(replaced.snapshotId())).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
  }

  @Test
  void abortedUploadIsReportedAsUnpublished() {
    long snapshotId = beginUpload();
    cluster.awaitResult(cluster.getClient().commitCommand(log, new SnapshotCommand.AbortSnapshot(snapshotId)));

    assertThat(repeatFinish(snapshotId)).isEqualTo(ErrorCode.UNKNOWN_SNAPSHOT);
  }

  @Test
  void uploadOfAnEarlierLeaderIsReportedAsUnpublished() {
    long snapshotId = beginUpload();
    cluster.awaitLeader(log.logId()).kill();
    cluster.runFor(Duration.ofSeconds(3));

    assertThat(repeatFinish(snapshotId)).isEqualTo(ErrorCode.UNKNOWN_SNAPSHOT);
  }

  /** That is the state of a leader that has been replaced without noticing. */
  @Test
  void leaderThatHasNotAppliedTheStartOfAnUploadDoesNotAnswerForIt() {
    assertThat(repeatFinish(uploadSnapshot().snapshotId() + 100)).isEqualTo(ErrorCode.NOT_LEADER);
  }

  /** Snapshot ids repeat after a restore. */
  @Test
  void snapshotWithOtherContentDoesNotConfirmUpload() {
    assertThat(repeatFinish(uploadSnapshot().snapshotId())).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
  }

  private long beginUpload() {
    return ((SnapshotResponse.UploadOpened) cluster
        .awaitResult(cluster.getClient().commitCommand(log, new SnapshotCommand.BeginSnapshot(0, "state", 100))))
        .snapshotId();
  }

  private SnapshotInfo uploadSnapshot() {
    return cluster.awaitResult(cluster.getClient().uploadSnapshot(log, 0, "state", new byte[100]));
  }

  private ErrorCode repeatFinish(long snapshotId) {
    return ((Failure) cluster.awaitResult(cluster.getClient().getAsyncClient().callNode(
        cluster.awaitLeader(log.logId()).getInfo(),
        new SnapshotRequest.FinishSnapshot(log.logId(), snapshotId, "0".repeat(64)), Duration.ofSeconds(5)))).code();
  }
}
