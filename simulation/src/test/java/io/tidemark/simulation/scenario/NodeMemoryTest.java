package io.tidemark.simulation.scenario;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.ReplicaRequest;
import io.tidemark.protocol.message.SnapshotRequest;
import io.tidemark.server.runtime.ResourceLimits;
import io.tidemark.simulation.cluster.SimulatedNode;
import io.tidemark.transport.MemoryQuota;
import io.tidemark.transport.MemoryQuota.Reservation;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class NodeMemoryTest extends Scenario {
  /** Gives replication and requests 256 KiB each. */
  private static final ResourceLimits SMALL_LIMITS = new ResourceLimits(Long.MAX_VALUE, 2 << 20, Long.MAX_VALUE);
  private static final int RECORD_BYTES = 64 << 10;

  @Test
  void holdsOnlyTheNodesShareWhileItsDiskStalls() {
    restartWithSmallLimits(nodeE);
    nodeE.stallDisk();

    appendLargeRecords();

    assertThat(nodeE.getResources().getReplicationMemory().getCachedBytes()).isBetween(256L << 10, 512L << 10);
  }

  @Test
  void trimsTheTailCacheToTheNodesShare() {
    restartWithSmallLimits(nodeE);

    appendLargeRecords();
    cluster.runFor(ofMillis(300));

    assertThat(getStatus(nodeE).durableOffset()).isEqualTo(getCommittedLog().getCommitOffset());
    assertThat(nodeE.getResources().getReplicationMemory().getCachedBytes()).isLessThanOrEqualTo(256 << 10);
  }

  @Test
  void delaysReadersButNotAppendsWhileTheReadQuotaIsUsed() {
    TailReader reader = new TailReader(this, 0);
    reader.awaitServingNode();
    List<Reservation> reservations = cluster.getNodes().stream()
        .flatMap(node -> exhaustQuota(node.getResources().getReadQuota(logId)).stream()).toList();

    producer.appendSegments(2);
    cluster.runFor(OBSERVATION_TIME);
    assertThat(reader.nextOffset).isZero();
    assertThat(callNode(nodeB, new SnapshotRequest.ReadSnapshotChunk(logId, 1, 0, 100)))
        .isInstanceOfSatisfying(Failure.class, failure -> assertThat(failure.code()).isEqualTo(ErrorCode.OVERLOADED));

    reservations.forEach(Reservation::close);
    reader.awaitEndOfLog();
    assertThat(cluster.getNodes()).allMatch(node -> node.getResources().getReadQuota(logId).getUsedBytes() == 0);
  }

  @Test
  void reportsOverloadAndStillCommitsCommandsWhileTheRequestQuotaIsUsed() {
    List<Reservation> reservations = exhaustQuota(nodeA.getResources().getRequestQuota());

    assertThat(cluster.awaitResult(sendBatch(nodeA, openSession(), 0, 100)))
        .isInstanceOfSatisfying(Failure.class, failure -> assertThat(failure.code()).isEqualTo(ErrorCode.OVERLOADED));

    reservations.forEach(Reservation::close);
    producer.appendRecord();
    assertThat(nodeA.getResources().getRequestQuota().getUsedBytes()).isZero();
  }

  @Test
  void refusesRequestsBeyondTheNodesLimitOfUnansweredOnes() {
    // The heap allows 20 unanswered requests.
    nodeE.setResourceLimits(new ResourceLimits(320 << 10, Long.MAX_VALUE, Long.MAX_VALUE));
    restartNode(nodeE);
    cluster.awaitConvergence(logId);
    var longPoll = new ReplicaRequest.DescribeReplica(logId, getStatus(nodeE).term(), 1_000, 0);

    for (int round = 0; round < 2; round++) {
      var responses = Stream.generate(() -> sendRequest(nodeE, longPoll)).limit(50).toList();

      assertThat(responses.stream().map(cluster::awaitResult))
          .filteredOn(response -> response instanceof Failure failure && failure.code() == ErrorCode.OVERLOADED)
          .hasSizeBetween(30, 35);
    }
  }

  /** Takes more than twice the capacity for small reservations, and all for large ones. */
  private static List<Reservation> exhaustQuota(MemoryQuota quota) {
    List<Reservation> reservations = List.of(quota.reserve(1), quota.reserve(16 << 20));
    reservations.forEach(reservation -> reservation.resize(Long.MAX_VALUE / 3));
    return reservations;
  }

  private void restartWithSmallLimits(SimulatedNode node) {
    node.setResourceLimits(SMALL_LIMITS);
    restartNode(node);
    cluster.runFor(OBSERVATION_TIME);
  }

  private void appendLargeRecords() {
    for (int count = 0; count < 16; count++) {
      cluster.awaitResult(producer.startAppend(RECORD_BYTES));
    }
  }
}
