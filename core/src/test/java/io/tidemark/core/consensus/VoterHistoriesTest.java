package io.tidemark.core.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.model.HistoryStart;
import io.tidemark.protocol.model.Membership;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class VoterHistoriesTest {
  private static final HistoryStart LOW = new HistoryStart(3, 1_000_100);
  private static final HistoryStart HIGH = new HistoryStart(3, 1_400_000);
  /** L and H are two restores of the backup B. C continues L after a power loss, and so skips H. */
  private static final Map<Character, List<HistoryStart>> STARTS = Map.of('B', List.of(), 'L', List.of(LOW),
      'H', List.of(HIGH), 'C', List.of(LOW, new HistoryStart(1_000_102, 2_000_007)));

  /** The first letter of {@code disks} is the candidate's. */
  @ParameterizedTest
  @CsvSource({"HBBBB, true", "CLLBB, true", "HLLLL, false", "HHLLL, false", "HHLBB, false", "HHHLL, true",
      "CHHHH, false", "CLLHH, false", "CCCHH, true", "LHHHH, false", "LLHBB, false", "LLLHH, true"})
  void needsMajorityInCandidatesHistoryOnlyIfItHasSkippedAnother(String disks, boolean expectedPermitted) {
    VoterHistories histories = new VoterHistories(1);
    for (int index = 0; index < disks.length(); index++) {
      histories.recordStarts(index + 1, STARTS.getOrDefault(disks.charAt(index), List.of()));
    }

    assertThat(histories.permitsElection(Membership.createInitial(List.of(1, 2, 3, 4, 5))))
        .isEqualTo(expectedPermitted);
  }
}
