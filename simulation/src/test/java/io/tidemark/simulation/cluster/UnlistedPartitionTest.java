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

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void deletionRemovesTheUnlistedPartition(int partition) {
    Response.LogLocation unlisted = unlistPartition(partition);
    AsyncClient client = cluster.client.getAsyncClient();
    awaitResult(client.deleteLog(awaitResult(client.resolveFirstListedPartition("orders", TIMEOUT)), TIMEOUT));

    cluster.getNode(STOPPED_NODE_ID).start();
    cluster.runFor(Duration.ofSeconds(15));

    assertThat(listLogs()).isEmpty();
    assertThat(cluster.getNodes()).noneMatch(node -> node.findReplica(unlisted.logId()).isPresent());
  }

  @Test
  void refusedEvictionNamesTheUnregistration() {
    unlistPartition(0);

    assertThatThrownBy(() -> commitCommand(resolveLog("orders:1"), new ConsumerCommand.EvictConsumer("audit", "test")))
        .hasMessageContaining("'consumer unregister orders:P CONSUMER'").cause().isInstanceOfSatisfying(
            TidemarkException.class,
            exception -> assertThat(exception.getCode()).isEqualTo(ErrorCode.CONDITION_FAILED));
  }

  private Response.LogLocation unlistPartition(int partition) {
    startCluster(5, 10);
    moveLog(resolveLog("tidemark.metadata"), FOUNDER_IDS);
    backUpNodes(FOUNDER_IDS);
    awaitResult(cluster.client.getAsyncClient().createLog("orders", Map.of(), Optional.empty(), 2, TIMEOUT));
    Response.LogLocation unlisted = resolveLog("orders:" + partition);
    moveLog(unlisted, List.of(1, 2, 6, 7, STOPPED_NODE_ID));
    moveLog(resolveLog("orders:" + (1 - partition)), List.of(4, 5, 6, 7, 8));
    appendValue(resolveLog(unlisted.name()), "deleted");
    cluster.getNode(STOPPED_NODE_ID).kill();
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
