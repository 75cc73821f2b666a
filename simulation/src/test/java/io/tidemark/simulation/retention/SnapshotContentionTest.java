package io.tidemark.simulation.retention;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.internal.AsyncClient;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.Limits;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.message.SnapshotCommand;
import io.tidemark.protocol.message.SnapshotRequest;
import io.tidemark.protocol.message.SnapshotResponse;
import io.tidemark.protocol.model.SnapshotInfo;
import io.tidemark.simulation.cluster.SimulatedCluster;
import io.tidemark.simulation.cluster.SimulatedNode;
import io.tidemark.simulation.network.MessageRule;
import java.time.Duration;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Copies of a stored snapshot continue when a source is overloaded or silent. */
@Tag("long")
class SnapshotContentionTest {
  private final SimulatedCluster cluster = SimulatedCluster.builder().nodeCount(3).seed(1).start();
  private final Response.LogLocation log = cluster.createLog("orders", Map.of());

  @Test
  void recoveringReplicaCopiesSnapshotWhileClientsSaturateItsPeers() {
    SnapshotInfo snapshot = uploadSnapshot("state", 4 << 20);
    SimulatedNode emptied = eraseFollower();
    AsyncClient client = cluster.getClient().getAsyncClient();
    // The transfer rate is charged for the requested length, although the end of the snapshot has no bytes to send.
    var request = new SnapshotRequest.ReadSnapshotChunk(log.logId(), snapshot.snapshotId(), snapshot.sizeBytes(),
        Limits.MAX_SNAPSHOT_CHUNK_BYTES);
    for (int round = 0; round < 100; round++) {
      int requestCount = round == 0 ? 600 : 10;
      cluster.getNodes().stream().filter(node -> !node.equals(emptied)).forEach(node -> IntStream.range(0, requestCount)
          .forEach(_ -> client.callNode(node.getInfo(), request, Duration.ofSeconds(5))));
      cluster.runFor(Duration.ofMillis(30));
      emptied.start();
    }

    assertThat(emptied.holdsBlobs(cluster.getCommittedLog(log.logId()))).isTrue();
  }

  @Test
  void recoveringReplicaWaitsForSilentPeerOnlyOnce() {
    IntStream.range(0, 6).forEach(index -> uploadSnapshot("kind-" + index, 100));
    SimulatedNode emptied = eraseFollower();
    int leaderId = cluster.awaitLeader(log.logId()).getNodeId();
    MessageRule unanswered = cluster.getNetwork()
        .addRule(
            envelope -> envelope.message() instanceof SnapshotRequest.ReadBlobChunk
                && envelope.receiverId() != leaderId);

    emptied.start();

    cluster.runUntil("the copy of all snapshots", () -> emptied.holdsBlobs(cluster.getCommittedLog(log.logId())),
        Duration.ofSeconds(60));
    assertThat(unanswered.getMatchCount()).isOne();
  }

  @Test
  void abandonedUploadsNeitherAccumulateNorRefuseTheNextOfTheirKind() {
    Response.LogLocation small = cluster.createLog("payments", Map.of("max-bytes", "4MiB"));
    for (int count = 0; count < 2; count++) {
      cluster.awaitResult(
          cluster.getClient().commitCommand(small, new SnapshotCommand.BeginSnapshot(0, "state", 1 << 20)));
    }

    assertThat(
        cluster.awaitResult(cluster.getClient().uploadSnapshot(small, 0, "state", new byte[1 << 20])).sizeBytes())
        .isEqualTo(1 << 20);
  }

  @Test
  void uploadKeepsItsTimeoutOnceNoOtherWaitsForIt() {
    Response.LogLocation small = cluster.createLog("payments", Map.of("max-bytes", "4MiB"));
    AsyncClient client = cluster.getClient().getAsyncClient();
    var begin = new SnapshotCommand.BeginSnapshot(0, "state", 1 << 20);
    long snapshotId =
        ((SnapshotResponse.UploadOpened) cluster.awaitResult(cluster.getClient().commitCommand(small, begin)))
            .snapshotId();
    var competitor = client.commitCommand(small, begin, Duration.ofSeconds(1));

    cluster.runFor(Duration.ofSeconds(10));

    assertThat(competitor).isCompletedExceptionally();
    // An open upload refuses the finish for its missing chunks.
    assertThat(cluster.awaitResult(client.callNode(cluster.awaitLeader(small.logId()).getInfo(),
        new SnapshotRequest.FinishSnapshot(small.logId(), snapshotId, ""), Duration.ofSeconds(1))))
        .isInstanceOfSatisfying(Failure.class,
            failure -> assertThat(failure.code()).isEqualTo(ErrorCode.INVALID_ARGUMENT));
  }

  private SnapshotInfo uploadSnapshot(String kind, int sizeBytes) {
    return cluster.awaitResult(cluster.getClient().uploadSnapshot(log, 0, kind, new byte[sizeBytes]));
  }

  private SimulatedNode eraseFollower() {
    cluster.runFor(Duration.ofSeconds(1));
    SimulatedNode follower = cluster.getNode(cluster.awaitLeader(log.logId()).getNodeId() % 3 + 1);
    follower.eraseDisk();
    return follower;
  }
}
