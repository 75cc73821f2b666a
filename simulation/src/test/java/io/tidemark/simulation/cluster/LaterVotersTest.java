package io.tidemark.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.message.ConsensusMessage;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.ReplicaRequest;
import io.tidemark.protocol.message.Response;
import io.tidemark.simulation.network.MessageRule;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Trust in disks from before a change of voters, while nodes that became voters later hold more. */
class LaterVotersTest extends RestoreScenario {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void trustedMajorityContinuesFromTheCopyOfALaterVoter(boolean rebootsLaterVoters) {
    Response.LogLocation log = restoreAfterMove(List.of(1, 2, 3), List.of(1, 2, 3, 6, 7), rebootsLaterVoters);

    trustDisks(log, List.of(1, 2, 3, 6, 7));

    assertThat(appendValue(log, "after")).isEqualTo(getRangeEndAfter(log, 2));
    assertThat(readValues(log)).containsExactly("backed up", "acknowledged", "after");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void formerVoterRefusesTrustAndNamesTheLaterOne(boolean rebootsLaterVoters) {
    Response.LogLocation log = restoreAfterMove(FOUNDER_IDS, JOINED_IDS, rebootsLaterVoters);

    Response response = awaitResult(cluster.client.sendRequest(cluster.getNode(1),
        new ReplicaRequest.TrustDisk(log.logId(), "alice", "three nodes were restored"), TIMEOUT));

    assertThat(response).isInstanceOfSatisfying(Failure.class,
        failure -> assertThat(failure.message()).contains("holds more, up to offset 2", "[6, 7, 8, 9, 10]"));
    assertThat(cluster.getNode(1).isActive(log.logId())).isFalse();
  }

  /** The intact voters' campaigns are lost at first, so that only the survey can reveal their copies. */
  @Test
  void emptiedFoundersElectNoEmptyCatalog() {
    startCluster(3, 5);
    Response.LogLocation metadataLog = resolveLog("tidemark.metadata");
    moveLog(metadataLog, FOUNDER_IDS);
    appendValue(createLog("payments"), "acknowledged");
    List<Integer> emptiedIds = List.of(1, 2, 3);
    emptiedIds.forEach(nodeId -> cluster.getNode(nodeId).eraseDisk());
    emptiedIds.forEach(nodeId -> cluster.getNode(nodeId).start());
    cluster.runFor(Duration.ofSeconds(5));
    MessageRule lostCampaigns = cluster.getNetwork().addRule(frame -> frame.senderId() > 3
        && frame.findConsensusBody(metadataLog.logId(), ConsensusMessage.PreVoteRequest.class).isPresent());

    trustDisks(metadataLog, emptiedIds);
    cluster.runFor(Duration.ofSeconds(3));
    lostCampaigns.remove();
    cluster.runFor(Duration.ofSeconds(10));

    assertThat(resolveLog("payments").name()).isEqualTo("payments");
    assertThat(cluster.getNodes()).allMatch(node -> node.isActive(metadataLog.logId()));
  }

  /** Returns the log with its later voters, of which only nodes 6 and 7 have kept their disks and run. */
  private Response.LogLocation restoreAfterMove(List<Integer> restoredIds, List<Integer> laterVoters,
      boolean rebootsLaterVoters) {
    startCluster(5, 10);
    Response.LogLocation log = createLog("payments");
    moveLog(log, FOUNDER_IDS);
    appendValue(log, "backed up");
    backUpNodes(restoredIds);
    moveLog(log, laterVoters);
    Response.LogLocation moved = resolveLog("payments");
    appendValue(moved, "acknowledged");
    cluster.runFor(Duration.ofSeconds(1));
    List.of(8, 9, 10).forEach(nodeId -> cluster.getNode(nodeId).kill());
    if (rebootsLaterVoters) {
      List.of(6, 7).forEach(nodeId -> cluster.getNode(nodeId).losePower());
    }
    restoreStoppedNodes();
    List.of(6, 7).forEach(nodeId -> cluster.getNode(nodeId).start());
    cluster.runFor(Duration.ofSeconds(2));
    return moved;
  }
}
