package io.tidemark.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.client.internal.SubscriptionSpec;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.message.Command;
import io.tidemark.protocol.message.ConsensusMessage;
import io.tidemark.protocol.message.ConsumerCommand;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.PolicyCommand;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.message.SnapshotCommand;
import io.tidemark.protocol.model.LogPosition;
import io.tidemark.protocol.model.Precondition;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** Which offsets are refused or need a leader epoch id after a restore of all nodes, and none after a power loss. */
class RestoredOffsetTest extends RestoreScenario {
  @Test
  void readerBeyondTheEndOfARestoredLogIsToldOfTheRestore() {
    Response.LogLocation log = startWithOneRecord();
    backUpNodes(FOUNDER_IDS);
    appendValue(log, "discarded");
    var following = cluster.client.readRecords(log, SubscriptionSpec.followFrom(0));
    cluster.runFor(Duration.ofSeconds(1));

    restoreWithoutReboot();

    assertThatThrownBy(() -> awaitResult(following)).cause().hasFieldOrPropertyWithValue("code",
        ErrorCode.HISTORY_DIVERGED);
  }

  @Test
  void offsetInsideALostRangeIsRefusedWithAnyTokenAndOneAboveItNeedsNone() {
    Response.LogLocation log = startWithOneRecord();
    backUpNodes(FOUNDER_IDS);
    appendValue(log, "discarded");
    Optional<Precondition> discarded = getPrecondition(log);
    restoreWithoutReboot();
    long newOffset = appendValue(log, "replacement");
    appendValue(log, "next");
    rebootAllHosts();

    assertThat(newOffset).isEqualTo(getRangeEndAfter(log, 1));
    assertThat(countRecordsFrom(log, 1)).isEqualTo(2);
    assertThat(countRecordsFrom(log, newOffset + 1)).isOne();
    // A projection of release 0.2.0 registers at each start, and continues only after this refusal.
    assertThatThrownBy(
        () -> commitCommand(log, new ConsumerCommand.RegisterConsumer("ledger", 2, false, "", ""), Optional.empty()))
        .hasMessageContaining("is already registered");
    String refusal = "a restore has lost: offsets [1, " + newOffset + ")";
    assertThatThrownBy(() -> countRecordsFrom(log, 2)).hasMessageContaining(refusal);
    assertThatThrownBy(() -> commitCommand(log, new SnapshotCommand.BeginSnapshot(2, "state", 1), Optional.empty()))
        .hasMessageContaining(refusal);
    for (Command command : listCommandsAt(2)) {
      for (Optional<Precondition> precondition : List.of(Optional.<Precondition>empty(), discarded,
          getPrecondition(log), Optional.of(Precondition.FORCED))) {
        assertThatThrownBy(() -> commitCommand(log, command, precondition)).hasMessageContaining(refusal);
      }
    }
    for (Command command : listCommandsAt(newOffset + 1)) {
      assertThatThrownBy(() -> commitCommand(log, command, discarded))
          .hasMessageContaining("are not those that were read");
      commitCommand(log, command, Optional.empty());
    }
    assertThatThrownBy(() -> countRecordsFrom(log, 2)).as("below the floor").hasMessageContaining(refusal)
        .hasMessageContaining("start from snapshot");
  }

  @Test
  void offsetWithinTheUncommittedEndOfACopyNeedsALeaderEpochId() {
    Response.LogLocation log = startWithOneRecord();
    SimulatedClient producer = cluster.createClient(1);
    var session = awaitResult(producer.getAsyncClient().openSession(log, "", TIMEOUT));
    List<SimulatedNode> followers = cluster.getNodes().stream()
        .filter(node -> node.findReplica(log.logId()).orElseThrow().getRaft().getLeader() == null).toList();
    cluster.runFor(Duration.ofSeconds(1));
    followers.forEach(SimulatedNode::kill);
    var _ = session.append(null, "uncommitted".getBytes(StandardCharsets.UTF_8));
    backUpNodes(FOUNDER_IDS);
    cluster.setClientConnected(producer, false);
    cluster.getNodes().forEach(SimulatedNode::kill);
    followers.forEach(SimulatedNode::start);
    assertThat(appendValue(log, "discarded")).isOne();
    cluster.getNodes().forEach(SimulatedNode::start);
    cluster.runFor(Duration.ofSeconds(5));

    restoreWithoutReboot();
    appendValue(log, "next");

    assertThat(readValues(log)).containsExactly("kept", "uncommitted", "next");
    // A reader of "discarded" continues at offset 2.
    assertThatThrownBy(() -> countRecordsFrom(log, 2)).hasMessageContaining("restored to offset 1");
    for (Command command : listCommandsAt(2)) {
      assertThatThrownBy(() -> commitCommand(log, command, Optional.empty()))
          .hasMessageContaining("restored to offset 1");
    }
    assertThat(countRecordsFrom(log, 1)).isEqualTo(2);
  }

  @Test
  void votesNameTheEndOfTheRestoredLogOnlyUntilACommit() {
    Response.LogLocation log = startWithOneRecord();
    backUpNodes(FOUNDER_IDS);
    appendValue(log, "discarded");
    List<Optional<Long>> endOffsets = new ArrayList<>();
    cluster.getNetwork().addObserver(frame -> frame.findConsensusBody(log.logId(), ConsensusMessage.Vote.class)
        .ifPresent(vote -> endOffsets.add(vote.restoredLast().map(LogPosition::endOffset))));

    restoreWithoutReboot();
    assertThat(endOffsets).containsOnly(Optional.of(1L));

    endOffsets.clear();
    rebootAllHosts();
    assertThat(endOffsets).containsOnly(Optional.empty());
  }

  @Test
  void powerLossLeavesBareOffsetsValid() {
    Response.LogLocation log = startWithOneRecord();
    rebootAllHosts();
    appendValue(log, "second");
    assertThat(appendValue(log, "third")).isEqualTo(2);

    assertThat(countRecordsFrom(log, 2)).isEqualTo(1);
    listCommandsAt(2).forEach(command -> commitCommand(log, command, Optional.empty()));
  }

  @Test
  void lateCopyOfACommittedTrimIsNotRefusedAfterTheNextLeadersRecords() {
    Response.LogLocation log = startWithOneRecord();
    List<LogRequest.Control> attempts = new ArrayList<>();
    cluster.getNetwork().addObserver(frame -> {
      if (frame.message() instanceof LogRequest.Control control && control.command() instanceof PolicyCommand.Trim) {
        attempts.add(control);
      }
    });
    Response answer = commitCommand(log, new PolicyCommand.Trim(100), getPrecondition(log));
    rebootAllHosts();
    appendValue(log, "second");

    assertThat(cluster.getNodes())
        .map(node -> awaitResult(cluster.client.sendRequest(node, attempts.getLast(), TIMEOUT)))
        .contains(answer);
  }

  private static List<Command> listCommandsAt(long offset) {
    return List.of(new SnapshotCommand.PublishExternalSnapshot(offset, "state", "file:/state", 0, ""),
        new ConsumerCommand.RegisterConsumer("search", offset, false, "", ""),
        new ConsumerCommand.Checkpoint("ledger", ConsumerCommand.Checkpoint.ANY_EPOCH, offset),
        new PolicyCommand.Trim(offset));
  }

  private Response.LogLocation startWithOneRecord() {
    startCluster(5, 5);
    Response.LogLocation log = createLog("payments");
    appendValue(log, "kept");
    commitCommand(log, new ConsumerCommand.RegisterConsumer("ledger", 0, false, "", ""), Optional.empty());
    return log;
  }

  private Optional<Precondition> getPrecondition(Response.LogLocation log) {
    return Optional.of(new Precondition(getVersion(log).endLeaderEpochId(), 0, Optional.empty(), false));
  }

  private int countRecordsFrom(Response.LogLocation log, long offset) {
    return awaitResult(
        cluster.client.readRecords(log, new SubscriptionSpec(offset, false, false, 0, "", TIMEOUT).withBareOffset()))
        .size();
  }

  private Response commitCommand(Response.LogLocation log, Command command, Optional<Precondition> precondition) {
    return awaitResult(cluster.client.getAsyncClient().commitCommand(log, command, precondition, TIMEOUT));
  }
}
