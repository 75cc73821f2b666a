package io.tidemark.core.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BallotTest {
  /** Each letter of {@code grants} is a vote of an active, recovering or lost voter, out of five. */
  @ParameterizedTest
  @CsvSource({"AAA, true, 0", "AA, false, 0", "AARR, false, 0", "AAALL, true, 5", "RRRRR, true, 5", "RRRLL, true, 5",
      "AALLL, false, 0", "AAAR, true, 0"})
  void needsActiveMajorityOrAllVotersWithAtMostTwoLost(String grants, boolean expectedWon, int expectedNonceCount) {
    Ballot ballot = new Ballot(new ConsensusConfig(1, 1, List.of(1, 2, 3, 4, 5), 1, 1, 1, 1, 1, 1));
    for (int index = 0; index < grants.length(); index++) {
      ballot.addGrant(index + 1, 100 + index, grants.charAt(index) == 'A', grants.charAt(index) == 'L');
    }

    assertThat(ballot.isWon()).isEqualTo(expectedWon);
    assertThat(ballot.getUnanimousNonces()).hasSize(expectedNonceCount);
  }
}
