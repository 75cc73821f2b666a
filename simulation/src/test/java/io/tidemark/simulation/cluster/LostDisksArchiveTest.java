package io.tidemark.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.archive.ArchiveKeys;
import io.tidemark.archive.ArchiveRestore;
import io.tidemark.archive.InstanceSelector;
import io.tidemark.core.retention.PendingRestore;
import io.tidemark.protocol.message.ReplicaRequest;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An archived log that an operator has started on empty or lagging disks. Only its former instance is complete. */
class LostDisksArchiveTest extends ArchiveScenario {
  @ParameterizedTest
  @CsvSource({"0, false", "3, false", "0, true", "3, true"})
  void restoreDoesNotSelectTheForkByItself(int laterRecordCount, boolean deletesLog) {
    startWithLog(1);
    appendAndArchive("a", 2);
    String original = createReader().selectManifest(LOG_NAME, "").keys().instance();
    cluster.getNode(1).losePower();
    deleteReplicaFiles(cluster.getNode(1));
    rebootAllHosts();
    cluster.pollUntil("the empty replica runs", () -> cluster.getNode(1).findReplica(log.logId()).isPresent());
    // This call is retried, so it replaces the connection from before the reboot.
    cluster.listNodes();
    trustDisks(log, List.of(1));
    cluster.runFor(Duration.ofSeconds(5));
    appendAndArchive("b", laterRecordCount);
    if (deletesLog) {
      awaitResult(deleteLog(log));
    }

    assertThat(createReader().listManifests(LOG_NAME)).hasSize(2);
    assertThatThrownBy(() -> new InstanceSelector(createReader(), List.of()).selectPartitions(LOG_NAME))
        .hasMessageContainingAll("--instance", original);
    assertThatThrownBy(() -> readArchive("large")).hasMessageContainingAll("--instance", original);
    assertThat(readArchive(original)).containsExactly("a0", "a1");
    if (deletesLog) {
      log = awaitResult(startRestoredLog(ArchiveRestore.prepareRestore(createReader(),
          new ArchiveKeys(LOG_NAME, original), ArchiveRestore.Target.END, new PendingRestore("operator", "test"),
          Map.of(), 1, cluster.client.getAsyncClient().getEventLoop().getTimeMillis())));
      appendAndArchive("c", 1);
      assertThat(readArchive("")).containsExactly("a0", "a1", "c0");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoreDoesNotSelectTheForkOfATrustedLaggingReplica(boolean rebootsAfterFork) {
    startWithLog(3);
    appendAndArchive("a", 2);
    String original = createReader().selectManifest(LOG_NAME, "").keys().instance();
    cluster.getNode(1).kill();
    appendAndArchive("b", 2);
    for (int nodeId : List.of(2, 3)) {
      cluster.getNode(nodeId).losePower();
    }
    List.of(2, 3).forEach(nodeId -> deleteReplicaFiles(cluster.getNode(nodeId)));
    cluster.getNodes().forEach(SimulatedNode::start);
    cluster.runFor(Duration.ofSeconds(5));
    // These calls replace the connections from before the restarts.
    for (SimulatedNode node : cluster.getNodes()) {
      var _ = cluster.client.sendRequest(node, new ReplicaRequest.DescribeReplica(log.logId()), TIMEOUT);
    }
    cluster.runFor(Duration.ofSeconds(5));
    trustDisks(log, List.of(1, 2, 3));
    cluster.runFor(Duration.ofSeconds(5));
    if (rebootsAfterFork) {
      rebootAllHosts();
      appendAndArchive("c", 3);
    }
    awaitResult(deleteLog(log));

    assertThat(createReader().listManifests(LOG_NAME)).hasSize(2);
    assertThatThrownBy(() -> new InstanceSelector(createReader(), List.of()).selectPartitions(LOG_NAME))
        .hasMessageContainingAll("--instance", original);
    assertThat(readArchive(original)).containsExactly("a0", "a1", "b0", "b1");
  }
}
