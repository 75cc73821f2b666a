package io.tidemark.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.client.TidemarkException;
import io.tidemark.client.internal.AsyncClient;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.message.ConsumerCommand;
import io.tidemark.protocol.message.NodeRequest;
import io.tidemark.protocol.message.Response;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** After a restore of the metadata nodes, one of two partitions is unlisted, because it lacks a majority. */
class UnlistedPartitionTest extends RestoreScenario {
  private static final int STOPPED_NODE_ID = 9;
  private static final List<Integer> WAITING_VOTER_IDS = List.of(1, 2, 6, 7, STOPPED_NODE_ID);

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void refusesDeletionWhileTheUnlistedPartitionCanReturn(int partition) {
    Response.LogLocation unlisted = unlistPartition(partition, WAITING_VOTER_IDS);

    assertThatThrownBy(this::deleteOrders).hasMessageContaining("[6, 7, 9]").cause()
        .hasFieldOrPropertyWithValue("code", ErrorCode.LOG_IN_USE);

    cluster.getNode(STOPPED_NODE_ID).start();
    cluster.pollUntil("both partitions are listed", () -> listLogs().size() == 2);
    assertThat(readValues(resolveLog(unlisted.name()))).containsExactly("payment");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void deletionRemovesTheReplicasOfADiscardedPartition(int partition) {
    Response.LogLocation unlisted = unlistPartition(partition, List.of(1, 2, 4, 6, STOPPED_NODE_ID));

    deleteOrders();

    cluster.getNode(STOPPED_NODE_ID).start();
    cluster.runFor(Duration.ofSeconds(15));
    assertThat(listLogs()).isEmpty();
    assertThat(cluster.getNodes()).noneMatch(node -> node.findReplica(unlisted.logId()).isPresent());
  }

  @Test
  void refusesDeletionWhileAVoterThatJoinedAfterTheBackupIsDown() {
    Response.LogLocation unlisted = unlistPartition(0, List.of(1, 2, 6, 7, 11), List.of(11), 1);

    assertThatThrownBy(this::deleteOrders).hasMessageContaining("[6, 7, 11]");

    cluster.getNode(11).start();
    cluster.pollUntil("both partitions are listed", () -> listLogs().size() == 2);
    assertThat(readValues(resolveLog(unlisted.name()))).containsExactly("payment");
  }

  @Test
  void refusesDeletionWhileOnlyASilentNodeCanNameTheVoters() {
    List<Integer> voterIds = List.of(1, 2, STOPPED_NODE_ID, 11, 12);
    unlistPartition(0, voterIds, List.of(STOPPED_NODE_ID, 11, 12), 2);

    assertThatThrownBy(this::deleteOrders).hasMessageContaining("[9]");
  }

  /** No node of the restored catalog knows of the partition, so it cannot be told from a discarded one. */
  @Test
  void deletionKeepsAPartitionWhoseRemainingVotersAllJoinedAfterTheBackup() {
    List<Integer> lateIds = List.of(11, 12, 13);
    Response.LogLocation unlisted = unlistPartition(0, List.of(1, 2, 11, 12, 13), lateIds, 3);

    deleteOrders();

    lateIds.forEach(nodeId -> cluster.getNode(nodeId).start());
    cluster.pollUntil("the partition is listed", () -> listLogs().size() == 1);
    assertThat(readValues(resolveLog(unlisted.name()))).containsExactly("payment");
  }

  @Test
  void refusedEvictionNamesTheUnregistration() {
    unlistPartition(0, WAITING_VOTER_IDS);

    assertThatThrownBy(() -> commitCommand(resolveLog("orders:1"), new ConsumerCommand.EvictConsumer("audit", "test")))
        .hasMessageContaining("'consumer unregister orders:P CONSUMER'").cause().isInstanceOfSatisfying(
            TidemarkException.class,
            exception -> assertThat(exception.getCode()).isEqualTo(ErrorCode.CONDITION_FAILED));
  }

  private void deleteOrders() {
    AsyncClient client = cluster.client.getAsyncClient();
    awaitResult(client.deleteLog(awaitResult(client.resolveFirstListedPartition("orders", TIMEOUT)), TIMEOUT));
  }

  private Response.LogLocation unlistPartition(int partition, List<Integer> voterIds) {
    return unlistPartition(partition, voterIds, List.of(STOPPED_NODE_ID), 0);
  }

  /** {@code lateNodeCount} nodes join after the backup. */
  private Response.LogLocation unlistPartition(int partition, List<Integer> voterIds, List<Integer> stoppedIds,
      int lateNodeCount) {
    startCluster(5, 10);
    moveLog(resolveLog("tidemark.metadata"), FOUNDER_IDS);
    backUpNodes(FOUNDER_IDS);
    for (int count = 0; count < lateNodeCount; count++) {
      cluster.addNode();
    }
    if (lateNodeCount > 0) {
      cluster.pollUntil("the new nodes are listed", () -> cluster.listNodes().nodes().size() == 10 + lateNodeCount);
    }
    awaitResult(cluster.client.getAsyncClient().createLog("orders", Map.of(), Optional.empty(), 2, TIMEOUT));
    Response.LogLocation unlisted = resolveLog("orders:" + partition);
    moveLog(unlisted, voterIds);
    moveLog(resolveLog("orders:" + (1 - partition)), List.of(4, 5, 6, 7, 8));
    appendValue(resolveLog(unlisted.name()), "payment");
    stoppedIds.forEach(nodeId -> cluster.getNode(nodeId).kill());
    FOUNDER_IDS.forEach(nodeId -> cluster.getNode(nodeId).losePower());
    restoreStoppedNodes();
    cluster.pollUntil("the other partition is listed again", () -> listLogs().size() == 1);
    return unlisted;
  }

  private List<Response.LogLocation> listLogs() {
    return ((Response.LogList) awaitResult(
        cluster.client.getAsyncClient().callAnyNode(new NodeRequest.ListLogs(), TIMEOUT))).logs();
  }
}
