package io.tidemark.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.client.internal.AsyncClient;
import io.tidemark.protocol.message.ConsumerCommand;
import io.tidemark.protocol.message.NodeRequest;
import io.tidemark.protocol.message.PolicyCommand;
import io.tidemark.protocol.message.Response;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The partitions of a log are created and deleted together. */
@ParameterizedClass(name = "erasesMarkers={0}")
@ValueSource(booleans = {false, true})
class PartitionedLogTest extends RestoreScenario {
  @Test
  void createsPartitionsWithLeadersOnEveryNode() {
    startCluster(5, 5);
    List<Response.LogLocation> partitions = createPartitions(10);

    assertThat(partitions).extracting(Response.LogLocation::name).hasSize(10).startsWith("orders:0", "orders:1");
    assertThat(
        partitions.stream().map(partition -> cluster.client.getAsyncClient().resolveLog(partition.name(), TIMEOUT))
            .map(location -> awaitResult(location).leaderId()))
        .containsAll(FOUNDER_IDS);
    partitions.forEach(partition -> assertThat(appendValue(partition, partition.name())).isZero());
    rebootAllHosts();
    partitions.forEach(partition -> assertThat(readValues(partition)).containsExactly(partition.name()));
  }

  @Test
  void refusesAnInvalidOrChangedPartitionCount() {
    startCluster(5, 5);
    assertThatThrownBy(() -> createPartitions(4097)).hasMessageContaining("partitions=4097 is outside [1, 4096]");
    assertThatThrownBy(() -> createPartitions(-1)).hasMessageContaining("partitions=-1 is outside [1, 4096]");
    createPartitions(2);

    assertThatThrownBy(() -> createPartitions(3))
        .hasMessageContaining("with 2 partition(s), and that count cannot change");
    assertThatThrownBy(() -> createLog("orders")).hasMessageContaining("already exists");
    assertThatThrownBy(() -> awaitResult(cluster.client.getAsyncClient().resolveLog("orders:2", TIMEOUT)))
        .hasMessageContaining("has no partition 2; use one in [0, 1]");
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 5, 10, 20, 50, 200})
  void createsAllPartitionsThroughAPowerLoss(int delayMillis) {
    startCluster(5, 5);
    CompletableFuture<Response.LogLocation> creation = startCreation(6);
    cluster.runFor(Duration.ofMillis(delayMillis));
    rebootAllHosts();
    awaitResult(creation);

    assertThat(listLogs()).hasSize(6).allSatisfy(partition -> assertThat(appendValue(partition, "a")).isZero());
  }

  @Test
  void deletesNoPartitionWhileOneHasAConsumer() {
    startCluster(5, 5);
    List<Response.LogLocation> partitions = createPartitions(3);
    commitCommand(partitions.getLast(), new ConsumerCommand.RegisterConsumer("billing", 0, false, "", ""));

    assertThatThrownBy(() -> awaitResult(cluster.client.getAsyncClient().deleteLog(partitions.getFirst(), TIMEOUT)))
        .hasMessageContaining("partition 'orders:2' has the registered consumer billing");
    assertThatThrownBy(() -> awaitResult(cluster.client.getAsyncClient().deleteLog(partitions.get(1), TIMEOUT)))
        .hasMessageContaining("is deleted only with its log");
    partitions.forEach(partition -> assertThat(appendValue(partition, "a")).isZero());
  }

  @Test
  void finishesAnInterruptedDeletionAndReusesNoOffset() {
    startCluster(5, 5);
    List<Response.LogLocation> partitions = createPartitions(3);
    appendValue(partitions.getLast(), "a");
    appendValue(partitions.getLast(), "b");
    commitCommand(partitions.getFirst(), new PolicyCommand.MarkDeleted());
    cluster.runFor(Duration.ofSeconds(10));

    assertThat(listLogs()).isEmpty();
    assertThat(createPartitions(4)).extracting(Response.LogLocation::firstOffset).containsOnly(2L);
  }

  @Test
  void keepsAPartitionWhoseConsumerRegisteredDuringTheDeletion() {
    startCluster(5, 5);
    List<Response.LogLocation> partitions = createPartitions(3);
    Response.LogLocation consumed = partitions.getLast();
    appendValue(consumed, "unread");
    // The state after a registration between the deletion's check for consumers and its entry in partition 0.
    commitCommand(consumed, new ConsumerCommand.RegisterConsumer("billing", 0, false, "", ""));
    commitCommand(partitions.getFirst(), new PolicyCommand.MarkDeleted());
    cluster.runFor(Duration.ofSeconds(10));

    assertThat(listLogs()).hasSize(3);
    assertThat(readValues(consumed)).containsExactly("unread");
    assertThatThrownBy(() -> awaitResult(cluster.client.getAsyncClient().deleteLog(partitions.getFirst(), TIMEOUT)))
        .hasMessageContaining("the deletion of log 'orders' has begun")
        .hasMessageContaining("partition 'orders:2' has the registered consumer billing");

    commitCommand(consumed, new ConsumerCommand.UnregisterConsumer("billing"));
    cluster.runFor(Duration.ofSeconds(10));
    assertThat(listLogs()).isEmpty();
  }

  @Test
  void deletesTheRestAfterARestoreHasDiscardedTheFirstPartition() {
    startCluster(5, 10);
    moveLog(resolveLog("tidemark.metadata"), FOUNDER_IDS);
    backUpNodes(FOUNDER_IDS);
    List<Response.LogLocation> partitions = createPartitions(3);
    partitions.forEach(partition -> moveLog(partition, partition.name().endsWith(":0") ? FOUNDER_IDS : JOINED_IDS));
    appendValue(resolveLog("orders:0"), "discarded");
    restoreBackups();
    cluster.pollUntil("the other partitions are listed again", () -> listLogs().size() == 2);

    AsyncClient client = cluster.client.getAsyncClient();
    assertThatThrownBy(() -> resolveLog("orders:0")).hasMessageContaining("'log delete orders'");
    awaitResult(client.deleteLog(awaitResult(client.resolveFirstListedPartition("orders", TIMEOUT)), TIMEOUT));

    assertThat(listLogs()).isEmpty();
    assertThat(createPartitions(3)).allMatch(partition -> partition.firstOffset() > 0);
  }

  private List<Response.LogLocation> listLogs() {
    return ((Response.LogList) awaitResult(
        cluster.client.getAsyncClient().callAnyNode(new NodeRequest.ListLogs(), TIMEOUT))).logs();
  }

  private CompletableFuture<Response.LogLocation> startCreation(int partitionCount) {
    return cluster.client.getAsyncClient().createLog("orders", Map.of(), Optional.empty(), partitionCount, TIMEOUT);
  }

  private List<Response.LogLocation> createPartitions(int partitionCount) {
    awaitResult(startCreation(partitionCount));
    return awaitResult(cluster.client.getAsyncClient().resolvePartitions("orders", TIMEOUT));
  }
}
