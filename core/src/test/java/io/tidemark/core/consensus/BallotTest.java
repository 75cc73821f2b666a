package io.tidemark.core.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.model.Membership;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BallotTest {
  /** Each letter of {@code grants} is a vote of an active, recovering or lost voter, out of five. */
  @ParameterizedTest
  @CsvSource({"AAA, true, 0", "AA, false, 0", "AARR, false, 0", "AAALL, true, 5", "RRRRR, true, 5", "RRRLL, true, 5",
      "AALLL, false, 0", "AAAR, true, 0"})
  void needsActiveMajorityOrAllVotersWithAtMostTwoLost(String grants, boolean expectedWon, int expectedNonceCount) {
    Ballot ballot = new Ballot(Membership.createInitial(List.of(1, 2, 3, 4, 5)));
    addGrants(ballot, grants);

    assertThat(ballot.isWon()).isEqualTo(expectedWon);
    assertThat(ballot.getUnanimousNonces()).hasSize(expectedNonceCount);
  }

  /** Nodes 1 and 2 leave, nodes 6 and 7 join, and node 8 is a read replica. A dot is no vote. */
  @ParameterizedTest
  @CsvSource({"..AAA..., true, 0", "AAA....., false, 0", "....AAA., false, 0", "AA..AAA., true, 0",
      "AAA..A.A, false, 0", "RRRRR..., false, 0", "RRRRAAA., true, 7", "RRRRA.A., false, 0", "LLRRRLL., true, 7",
      "RRLRRLL., false, 0", "RRRRRRRR, true, 7"})
  void needsBothVoterSetsOfJointMembership(String grants, boolean expectedWon, int expectedNonceCount) {
    Ballot ballot = new Ballot(
        new Membership(9, 1, 1, List.of(1, 2, 3, 4, 5), List.of(3, 4, 5, 6, 7), true, List.of(8)));
    addGrants(ballot, grants);

    assertThat(ballot.isWon()).isEqualTo(expectedWon);
    assertThat(ballot.getUnanimousNonces()).hasSize(expectedNonceCount);
  }

  private static void addGrants(Ballot ballot, String grants) {
    for (int index = 0; index < grants.length(); index++) {
      if (grants.charAt(index) != '.') {
        ballot.addGrant(index + 1, 100 + index, grants.charAt(index) == 'A', grants.charAt(index) == 'L');
      }
    }
  }
}
