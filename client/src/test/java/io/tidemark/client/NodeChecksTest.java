package io.tidemark.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.model.Membership;
import io.tidemark.protocol.model.MembershipStatus;
import io.tidemark.protocol.model.ReplicaStatus;
import java.util.List;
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

  private static ReplicaStatus createReport(int nodeId, long term, int leaderId) {
    return new ReplicaStatus(nodeId, 1, ReplicaStatus.State.ACTIVE, term, leaderId, 0, 0, 0, 0, 0, 0, "",
        MembershipStatus.of(Membership.createInitial(List.of(1, 2, 3))));
  }
}
