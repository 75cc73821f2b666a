package io.tidemark.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.protocol.message.Command;
import io.tidemark.protocol.message.ConsumerCommand;
import io.tidemark.protocol.message.ConsumerResponse;
import io.tidemark.protocol.message.Query;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.message.SnapshotCommand;
import io.tidemark.protocol.message.SnapshotResponse;
import io.tidemark.protocol.model.KafkaCommit;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** What clients that name no history can commit after a restore of all nodes. */
@ParameterizedClass(name = "erasesMarkers={0}")
@ValueSource(booleans = {false, true})
class RestoredConsumerTest extends RestoreScenario {
  @Test
  void refusesCheckpointAndUploadOfDiscardedRecords() {
    Response.LogLocation log = startWithConsumer();
    backUpNodes(FOUNDER_IDS);
    appendValue(log, "discarded");
    long readEpoch = findStart(log).readEpoch();
    long leaderEpochId =
        ((SnapshotResponse.UploadOpened) commit(log, new SnapshotCommand.BeginSnapshot(2, "ledger", 1)))
            .leaderEpochId();
    restoreBackups();
    appendValue(log, "replacement");

    assertThat(findStart(log).restoredEndOffset()).contains(1L);
    assertThatThrownBy(() -> checkpoint(log, readEpoch)).hasMessageContaining("may have been restored");
    assertThatThrownBy(() -> commit(log, new SnapshotCommand.BeginSnapshot(2, "ledger", 1, leaderEpochId)))
        .hasMessageContaining("restored from an older copy");
    checkpoint(log, findStart(log).readEpoch());
  }

  @Test
  void keepsReadEpochThroughARestartOfAllProcesses() {
    Response.LogLocation log = startWithConsumer();
    long readEpoch = findStart(log).readEpoch();

    cluster.getNodes().forEach(SimulatedNode::kill);
    cluster.getNodes().forEach(SimulatedNode::start);
    cluster.runFor(Duration.ofSeconds(5));

    assertThat(findStart(log).readEpoch()).isEqualTo(readEpoch);
    assertThat(findStart(log).needsRecordedRead()).isFalse();
  }

  @Test
  void refusesAKafkaReadersCommitUntilResumed() {
    Response.LogLocation log = startWithConsumer();
    var command = new ConsumerCommand.Checkpoint("ledger", findStart(log).consumer().orElseThrow().epoch(), 2, 0, 0,
        Optional.of(new KafkaCommit(KafkaCommit.Sender.READER, "0")));
    backUpNodes(FOUNDER_IDS);
    appendValue(log, "discarded");
    restoreBackups();
    appendValue(log, "replacement");

    assertThatThrownBy(() -> commit(log, command)).hasMessageContaining("tidemark consumer resume payments ledger");
    long suspensionId = findStart(log).consumer().orElseThrow().kafkaSuspension().orElseThrow().id();
    commit(log, new ConsumerCommand.ResumeConsumer("ledger", suspensionId));
    assertThat(commit(log, command)).isEqualTo(Response.DONE);
  }

  private Response.LogLocation startWithConsumer() {
    startCluster(5, 5);
    Response.LogLocation log = createLog("payments");
    appendValue(log, "kept");
    commit(log, new ConsumerCommand.RegisterConsumer("ledger", 0, false, "", ""));
    return log;
  }

  private ConsumerResponse.StartPoint findStart(Response.LogLocation log) {
    return (ConsumerResponse.StartPoint) awaitResult(cluster.client.queryLog(log, new Query.FindStart("ledger")));
  }

  private void checkpoint(Response.LogLocation log, long readEpoch) {
    commit(log, new ConsumerCommand.Checkpoint("ledger", ConsumerCommand.Checkpoint.ANY_EPOCH, 2, readEpoch, 0));
  }

  private Response commit(Response.LogLocation log, Command command) {
    CompletableFuture<Response> result = cluster.createClient(1).commitCommand(log, command);
    cluster.runUntil("the answer to " + command, result::isDone);
    return result.join();
  }
}
