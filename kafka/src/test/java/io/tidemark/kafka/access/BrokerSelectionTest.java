package io.tidemark.kafka.access;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.model.Address;
import io.tidemark.protocol.model.NodeInfo;
import io.tidemark.server.cluster.NodeDirectory;
import io.tidemark.server.config.NodeConfig;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class BrokerSelectionTest {
  private final NodeDirectory directory = new NodeDirectory(NodeConfig.parse(Map.of("cluster-id", "test", "node-id",
      "4",
      "nodes", "1@a@127.0.0.1:10,2@b@127.0.0.1:20,3@c@127.0.0.1:30,4@d@127.0.0.1:40", "kafka-address", "127.0.0.1:41",
      "data-directory", "unused")));
  private final Brokers brokers = new Brokers(directory, 4);

  /** Node 1 has no listener. */
  @BeforeEach
  void addListeners() {
    for (int nodeId : List.of(2, 3)) {
      NodeInfo node = directory.findNode(nodeId).orElseThrow();
      directory.putNode(new NodeInfo(nodeId, node.rack(), node.address(),
          Optional.of(new Address("127.0.0.1", 10 * nodeId + 1)), Optional.empty()));
    }
  }

  @Test
  void listsANodeThatIsDownOnlyIfItIsKeptOrAnswers() {
    List.of(2, 3, 4).forEach(nodeId -> directory.setDown(nodeId, true));

    assertThat(brokers.listBrokers(Set.of(3))).extracting(NodeInfo::nodeId).containsExactly(3, 4);
  }

  @Test
  void replacesALeaderWithoutAListenerByTheFirstRunningReplicaWithOne() {
    List<NodeInfo> replicas = directory.listNodes().reversed();
    assertThat(brokers.selectLeaderBroker(3, replicas).map(NodeInfo::nodeId)).contains(3);
    assertThat(brokers.selectLeaderBroker(1, replicas).map(NodeInfo::nodeId)).contains(2);

    directory.setDown(2, true);
    assertThat(brokers.selectLeaderBroker(1, replicas).map(NodeInfo::nodeId)).contains(3);
  }

  @Test
  void reportsIsolationOnlyAfterThreeSecondsWithoutALeader() {
    Isolation isolation = new Isolation(() -> {});
    var leaderless = new Isolation.Probe(false, Set.of(4), true);
    long secondNanos = Duration.ofSeconds(1).toNanos();

    assertThat(isolation.recordProbe(leaderless, 0)).isEmpty();
    assertThat(isolation.recordProbe(Isolation.Probe.WITH_LEADER, 5 * secondNanos)).isEmpty();
    assertThat(isolation.recordProbe(leaderless, 6 * secondNanos)).isEmpty();
    assertThat(isolation.recordProbe(leaderless, 8 * secondNanos)).isEmpty();
    assertThat(isolation.recordProbe(leaderless, 9 * secondNanos)).contains(leaderless);
  }

  @Test
  void doesNotJoinTwoElectionsBetweenWhichNoClientAsked() {
    AtomicBoolean isProbeScheduled = new AtomicBoolean();
    Isolation isolation = new Isolation(() -> isProbeScheduled.set(true));
    var leaderless = new Isolation.Probe(false, Set.of(4), true);

    isolation.recordProbe(leaderless, 0);
    if (isProbeScheduled.getAndSet(false)) {
      isolation.recordProbe(Isolation.Probe.WITH_LEADER, Duration.ofSeconds(1).toNanos());
    }

    assertThat(isProbeScheduled).isFalse();
    assertThat(isolation.recordProbe(leaderless, Duration.ofHours(1).toNanos())).isEmpty();
  }
}
