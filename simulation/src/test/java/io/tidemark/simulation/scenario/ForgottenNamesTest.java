package io.tidemark.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.client.internal.Failures;
import io.tidemark.core.retention.DecisionLog;
import io.tidemark.protocol.FormatVersion;
import io.tidemark.protocol.message.ConsumerCommand;
import io.tidemark.protocol.message.ConsumerResponse;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.Query;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.message.RetentionResponse;
import io.tidemark.protocol.model.ConsumerInfo;
import io.tidemark.protocol.model.RecordFilter;
import io.tidemark.simulation.cluster.SimulatedCluster;
import io.tidemark.simulation.cluster.SimulatedNode;
import io.tidemark.storage.fs.FileHandle;
import io.tidemark.storage.fs.FileSystem.OpenOption;
import java.io.IOException;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** What the upgrade finds in the decision pages of format 3, such as the unregistered names that it has forgotten. */
@Tag("long")
class ForgottenNamesTest extends Scenario {
  ForgottenNamesTest() {
    super(SimulatedCluster.builder().formatVersion(FormatVersion.V3));
  }

  @Test
  void upgradeSuspendsOnlyTheNamesThatWereUsed() {
    producer.appendRecord();
    registerConsumer("audit", 0);
    commitCommand(new ConsumerCommand.UnregisterConsumer("audit"));
    registerConsumer("job", RecordFilter.MAX_SHARD_COUNT);
    commitCommand(new ConsumerCommand.UnregisterConsumer("job"));
    upgradeNodes();

    assertThat(registerConsumer("unused", 0).kafkaSuspension()).isEmpty();
    losePowerAndRestartAll();
    assertThat(registerConsumer("audit", 0).kafkaSuspension()).isPresent();
    assertThat(registerConsumer("other", 0).kafkaSuspension()).isEmpty();
  }

  /** A known issue: nothing else records that the name was used. */
  @Test
  void expectedToFailUpgradeSuspendsANameWhoseDecisionPageHasExpired() {
    producer.appendRecord();
    registerConsumer("audit", 0);
    commitCommand(new ConsumerCommand.UnregisterConsumer("audit"));
    for (int round = 0; getDecisions().getFirstPageIndex() == 0; round++) {
      assertThat(round).isLessThan(50);
      registerConsumer("job", RecordFilter.MAX_SHARD_COUNT);
      commitCommand(new ConsumerCommand.UnregisterConsumer("job"));
      runUntil("the sealing of the pages", () -> !getDecisions().isPageDue());
    }
    upgradeNodes();

    ConsumerInfo consumer = registerConsumer("audit", 0);

    assertThatThrownBy(() -> assertThat(consumer.kafkaSuspension()).isPresent()).isInstanceOf(AssertionError.class);
  }

  /** A known issue: only the lost page has the hash that verifies its predecessor. */
  @Test
  void expectedToFailServesAPageOfFormat3BeforeOneThatNoReplicaHas() throws IOException {
    for (int index = 0; index < 3 * DecisionLog.DECISIONS_PER_PAGE; index++) {
      updateSettings(Map.of("snapshots-per-kind", Integer.toString(3 + index % 2)));
    }
    upgradeNodes();
    cluster.runFor(OBSERVATION_TIME);
    assertThat(listDecisions(1)).isInstanceOf(RetentionResponse.DecisionList.class);
    for (SimulatedNode node : cluster.getNodes()) {
      node.kill();
      try (FileHandle file = node.getFileSystem()
          .openFile(node.getReplicaPath(logId).resolve("blobs/decisions-1.blob"), OpenOption.WRITE)) {
        file.truncate(1);
        file.flush();
      }
    }
    removeFaults();
    cluster.runFor(OBSERVATION_TIME);

    assertThat(listDecisions(2 * DecisionLog.DECISIONS_PER_PAGE + 1))
        .isInstanceOf(RetentionResponse.DecisionList.class);
    assertThat(listDecisions(1)).isInstanceOfSatisfying(Failure.class,
        failure -> assertThat(failure.message()).contains("decisions-0"));
  }

  private Response listDecisions(long fromId) {
    return cluster
        .awaitResult(client.queryLog(log, new Query.ListDecisions(fromId)).exceptionally(Failures::unwrapFailure));
  }

  private DecisionLog getDecisions() {
    return nodeA.findReplica(logId).orElseThrow().getRetention().getDecisions();
  }

  private void upgradeNodes() {
    cluster.getNodes().forEach(node -> node.setFormatVersion(FormatVersion.V4));
    cluster.getNodes().forEach(SimulatedNode::kill);
    removeFaults();
    runUntil("format 4",
        () -> cluster.getNodes().stream().allMatch(node -> node.getClusterFormat() == FormatVersion.V4));
  }

  private ConsumerInfo registerConsumer(String name, int shardCount) {
    return ((ConsumerResponse.ConsumerResult) commitCommand(
        new ConsumerCommand.RegisterConsumer(name, 0, false, "", "", Optional.empty(), RecordFilter.ALL, shardCount)))
        .consumer();
  }
}
