package io.tidemark.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.FormatVersion;
import io.tidemark.protocol.message.ConsumerCommand;
import io.tidemark.protocol.message.ConsumerResponse;
import io.tidemark.protocol.model.ConsumerInfo;
import io.tidemark.protocol.model.RecordFilter;
import io.tidemark.simulation.cluster.SimulatedCluster;
import io.tidemark.simulation.cluster.SimulatedNode;
import java.util.Optional;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A log that had more unregistered names than format 3 remembers. */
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
    cluster.getNodes().forEach(node -> node.setFormatVersion(FormatVersion.V4));
    cluster.getNodes().forEach(SimulatedNode::kill);
    removeFaults();
    runUntil("format 4",
        () -> cluster.getNodes().stream().allMatch(node -> node.getClusterFormat() == FormatVersion.V4));

    assertThat(registerConsumer("unused", 0).kafkaSuspension()).isEmpty();
    losePowerAndRestartAll();
    assertThat(registerConsumer("audit", 0).kafkaSuspension()).isPresent();
    assertThat(registerConsumer("other", 0).kafkaSuspension()).isEmpty();
  }

  private ConsumerInfo registerConsumer(String name, int shardCount) {
    return ((ConsumerResponse.ConsumerResult) commitCommand(
        new ConsumerCommand.RegisterConsumer(name, 0, false, "", "", Optional.empty(), RecordFilter.ALL, shardCount)))
        .consumer();
  }
}
