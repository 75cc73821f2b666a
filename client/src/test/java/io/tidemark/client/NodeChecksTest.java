package io.tidemark.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.Address;
import io.tidemark.protocol.model.LostRanges;
import io.tidemark.protocol.model.Membership;
import io.tidemark.protocol.model.MembershipStatus;
import io.tidemark.protocol.model.NodeInfo;
import io.tidemark.protocol.model.ReplicaStatus;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;

class NodeChecksTest {
  @Test
  void nodeWithoutReportMayLeadUntilTheNewestTermHasAnotherLeader() {
    assertThat(NodeChecks.mayLead(1, List.of(createReport(2, 4, 1)))).isTrue();
    assertThat(NodeChecks.mayLead(1, List.of(createReport(2, 4, 0), createReport(3, 3, 3)))).isTrue();
    assertThat(NodeChecks.mayLead(1, List.of(createReport(2, 4, 1), createReport(3, 5, 3)))).isFalse();
  }

  @Test
  void ownReportDecides() {
    assertThat(NodeChecks.mayLead(1, List.of(createReport(1, 4, 1), createReport(2, 5, 2)))).isTrue();
    assertThat(NodeChecks.mayLead(1, List.of(createReport(1, 4, 0), createReport(2, 4, 1)))).isFalse();
  }

  @Test
  void voterIsNotCurrentWhileItLacksEntriesWithoutRecords() {
    List<LogStatus.Replica> replicas = List.of(createReplica(1, 12), createReplica(2, 10), createReplica(3, 0));
    var sample = new NodeChecks.Sample(new Response.LogLocation(1, "orders", List.of(), 1), replicas);

    assertThat(sample.describeReplica(1, sample.getCommit())).isEmpty();
    assertThat(sample.describeReplica(2, sample.getCommit())).isEqualTo("node 2 is 2 entries behind");
    assertThat(sample.describeReplica(3, sample.getCommit())).as("a node that reports no index").isEmpty();
  }

  @Test
  void voterWhoseRepliesDoNotReachTheLeaderDoesNotCount() {
    List<LogStatus.Replica> replicas = List.of(createReplica(1, 12, 3), createReplica(2, 12), createReplica(3, 12));
    var sample = new NodeChecks.Sample(new Response.LogLocation(1, "orders", List.of(), 1), replicas);

    assertThat(sample.describeVoter(2, sample.getCommit())).isEmpty();
    assertThat(sample.describeVoter(3, sample.getCommit())).isEqualTo("the leader gets no reply from node 3");
  }

  @Test
  void currentVoterThatFailsTheDiskProbeDoesNotCount() {
    List<LogStatus.Replica> replicas = List.of(createReplica(1, 12), createReplica(2, 12), createReplica(3, 12));
    var sample = new NodeChecks.Sample(new Response.LogLocation(1, "orders", List.of(), 1), replicas);

    assertThat(NodeChecks.describeQuorum(sample, sample.getCommit(), Set.of(1), Map.of())).isEmpty();
    assertThat(NodeChecks.describeQuorum(sample, sample.getCommit(), Set.of(1), Map.of(3, "no flush")))
        .isEqualTo("only 1 of the voters [1, 2, 3] would be left: no flush");
  }

  private static LogStatus.Replica createReplica(int nodeId, long index, Integer... silentFollowerIds) {
    var status = new ReplicaStatus(nodeId, 1, ReplicaStatus.State.ACTIVE, 1, 1, 5, 5, 5, 0, 0, 0, "",
        MembershipStatus.of(Membership.createInitial(List.of(1, 2, 3))), Optional.empty(), index, index,
        List.of(silentFollowerIds), Optional.empty(), 0, LostRanges.NONE);
    return new LogStatus.Replica(new NodeInfo(nodeId, "rack", new Address("localhost", 7400)), Optional.of(status), "");
  }

  private static ReplicaStatus createReport(int nodeId, long term, int leaderId) {
    return new ReplicaStatus(nodeId, 1, ReplicaStatus.State.ACTIVE, term, leaderId, 0, 0, 0, 0, 0, 0, "",
        MembershipStatus.of(Membership.createInitial(List.of(1, 2, 3))));
  }
}
