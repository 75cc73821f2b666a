package io.tidemark.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.client.internal.AsyncClient;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.Address;
import io.tidemark.server.catalog.MetadataLogDefinition;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletionException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A cluster whose addresses have all changed does not join the former ones by itself. */
@Tag("long")
class ClusterCopyTest extends RestoreScenario {
  private static final List<Integer> VOTER_IDS = List.of(4, 5, 6, 7, 8);

  /** The originals of the copied nodes are down, and those of nodes 6 to 8 keep the log available. */
  @ParameterizedTest
  @CsvSource({"5, 1, 1", "5, 1, 5", "5, 9, 9", "1, 1, 5"})
  void copyAndItsClientSendNothingToOriginal(int founderCount, int firstCopiedId, int lastCopiedId) {
    Response.LogLocation log = startClusterWithLog(founderCount);
    List<Integer> copiedIds = IntStream.rangeClosed(firstCopiedId, lastCopiedId).boxed().toList();
    copiedIds.forEach(nodeId -> cluster.getNode(nodeId).kill());
    Set<String> leakedMessageTypes = recordLeaks(copiedIds);

    List<SimulatedNode> copies = copiedIds.stream().map(cluster::startCopyAtOtherAddress).toList();
    cluster.runFor(Duration.ofSeconds(10));
    copies.forEach(SimulatedNode::kill);
    copies.forEach(SimulatedNode::start);
    cluster.runFor(Duration.ofSeconds(10));

    assertThatThrownBy(() -> appendThroughCopy(copies.getFirst())).isInstanceOf(CompletionException.class);
    assertThat(leakedMessageTypes).isEmpty();
    assertThat(readValues(log)).containsExactly("original");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 5})
  void resumesWithAllNodesAtOtherAddresses(int founderCount) {
    startClusterWithLog(founderCount);
    cluster.getNodes().forEach(SimulatedNode::kill);

    List<SimulatedNode> copies = IntStream.rangeClosed(1, 9).mapToObj(cluster::startCopyAtOtherAddress).toList();
    cluster.runFor(Duration.ofSeconds(20));

    assertThat(appendThroughCopy(copies.getLast())).isOne();
  }

  @ParameterizedTest
  @CsvSource({"1, peer-addresses, 2@node-2:7400", "6, seeds, node-1:7400", "6, seeds, alias:7400"})
  void singleNodeRejoinsAtOtherAddressThroughConfiguredMember(int nodeId, String key, String value) {
    startClusterWithLog(1);
    cluster.getNetwork().assignAddress(1, Address.parse("alias:7400"));
    cluster.getNode(nodeId).kill();

    SimulatedNode moved = cluster.startCopyAtOtherAddress(nodeId, Map.of(key, value));
    cluster.runFor(Duration.ofSeconds(10));

    assertThat(appendThroughCopy(moved)).isOne();
    assertThat(cluster.listNodes().nodes()).anyMatch(summary -> summary.node().equals(moved.getInfo()));
  }

  /** Node 5 is a founder, and node 10 joins through seeds. */
  @ParameterizedTest
  @CsvSource({"5, false", "5, true", "10, false"})
  void emptyNodeOfCopySendsNothingToOriginal(int emptyNodeId, boolean wasCopied) {
    Response.LogLocation log = startClusterWithLog(5);
    FOUNDER_IDS.forEach(nodeId -> cluster.getNode(nodeId).kill());
    Set<String> leakedMessageTypes = recordLeaks(FOUNDER_IDS);
    FOUNDER_IDS.stream().filter(nodeId -> nodeId != emptyNodeId).forEach(cluster::startCopyAtOtherAddress);
    SimulatedNode empty =
        wasCopied ? cluster.startCopyAtOtherAddress(emptyNodeId) : cluster.createNodeOfCopy(emptyNodeId, Map.of());
    cluster.runFor(Duration.ofSeconds(10));

    empty.eraseDisk();
    for (int startCount = 0; startCount < 2; startCount++) {
      empty.kill();
      empty.start();
      cluster.runFor(Duration.ofSeconds(10));
    }

    assertThat(empty.getCatalogOffset()).isPositive();
    assertThatThrownBy(() -> appendThroughCopy(empty)).isInstanceOf(CompletionException.class);
    assertThat(leakedMessageTypes).isEmpty();
    assertThat(readValues(log)).containsExactly("original");
  }

  /** Returns the types of the messages that copies send to the running originals from now on. */
  private Set<String> recordLeaks(List<Integer> copiedIds) {
    Set<String> leakedMessageTypes = new TreeSet<>();
    cluster.getNetwork().addObserver(frame -> {
      if (frame.senderId() >= LargeCluster.FIRST_COPY_HOST_ID && frame.receiverId() < LargeCluster.FIRST_COPY_HOST_ID
          && frame.receiverId() > 0 && !copiedIds.contains(frame.receiverId())) {
        leakedMessageTypes.add(frame.message().getClass().getSimpleName());
      }
    });
    return leakedMessageTypes;
  }

  private Response.LogLocation startClusterWithLog(int founderCount) {
    startCluster(founderCount, 9);
    cluster.runFor(Duration.ofSeconds(20));
    moveLog(resolveLog(MetadataLogDefinition.NAME), FOUNDER_IDS);
    moveLog(createLog("payments"), VOTER_IDS);
    Response.LogLocation log = resolveLog("payments");
    appendValue(log, "original");
    cluster.runFor(Duration.ofSeconds(1));
    return log;
  }

  private long appendThroughCopy(SimulatedNode copy) {
    AsyncClient client = cluster.createClientOfCopy(copy).getAsyncClient();
    return awaitResult(client.resolveLog("payments", TIMEOUT).thenCompose(log -> client.openSession(log, "", TIMEOUT))
        .thenCompose(session -> session.append(null, new byte[1])));
  }
}
