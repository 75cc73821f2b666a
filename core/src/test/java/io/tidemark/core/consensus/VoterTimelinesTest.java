package io.tidemark.core.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.consensus.VoterTimelines.LogSummary;
import io.tidemark.protocol.model.Membership;
import io.tidemark.protocol.model.TimelineStart;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class VoterTimelinesTest {
  private static final TimelineStart LOW = new TimelineStart(3, 1_000_100);
  private static final TimelineStart HIGH = new TimelineStart(3, 1_400_000);
  private static final TimelineStart LATER = new TimelineStart(1_000_102, 2_000_007);
  /**
   * L and H are two restores of the backup B. C continues L after a power loss, and so skips H. In a lowercase log, the
   * last start is not known to be committed. R has committed L's start in a term after that of h.
   */
  private static final Map<Character, LogSummary> LOGS = Map.of(
      'B', new LogSummary(List.of(), 3, 3),
      'L', new LogSummary(List.of(LOW), LOW.term(), LOW.term()),
      'l', new LogSummary(List.of(LOW), 3, LOW.term()),
      'H', new LogSummary(List.of(HIGH), HIGH.term(), HIGH.term()),
      'h', new LogSummary(List.of(HIGH), 3, HIGH.term()),
      'C', new LogSummary(List.of(LOW, LATER), LATER.term(), LATER.term()),
      'R', new LogSummary(List.of(LOW), HIGH.term() + 1, HIGH.term() + 1));

  /** The first letter of {@code disks} is the candidate's. */
  @ParameterizedTest
  @CsvSource({"HBBBB, true", "CLLBB, true", "HLLLL, false", "HHLLL, false", "HHLBB, false", "HHHLL, true",
      "CHHHH, false", "CLLHH, false", "CCCHH, true", "LHHHH, false", "LLHBB, false", "LLLHH, true",
      "hlBBB, true", "RhBBB, true", "hLLLL, false", "hhhLB, true"})
  void needsMajorityInCandidatesHistoryOnlyIfItHasSkippedAnother(String disks, boolean expectedPermitted) {
    VoterTimelines histories = new VoterTimelines(1);
    for (int index = 0; index < disks.length(); index++) {
      histories.recordLog(index + 1, LOGS.getOrDefault(disks.charAt(index), LogSummary.EMPTY));
    }

    assertThat(histories.permitsElection(Membership.createInitial(List.of(1, 2, 3, 4, 5))))
        .isEqualTo(expectedPermitted);
  }
}
