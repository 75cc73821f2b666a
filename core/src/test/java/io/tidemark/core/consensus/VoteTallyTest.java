package io.tidemark.core.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.message.ConsensusMessage;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.PeerMessage;
import io.tidemark.protocol.message.PolicyCommand;
import io.tidemark.protocol.model.LogPosition;
import io.tidemark.protocol.model.Membership;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class VoteTallyTest {
  private static final Membership FIVE_VOTERS = Membership.createInitial(List.of(1, 2, 3, 4, 5));
  private static final LogPosition CANDIDATE_LAST = new LogPosition(20, 3, 100);
  private static final Map<Character, LogPosition> ROLLBACKS =
      Map.of('N', new LogPosition(15, 7, 50), 'O', CANDIDATE_LAST, 'F', new LogPosition(30, 7, 0), 'C',
          LogPosition.START);

  /** Each letter of {@code grants} is a vote of an active, recovering or lost voter, out of five. */
  @ParameterizedTest
  @CsvSource({"AAA, true, 0", "AA, false, 0", "AARR, false, 0", "AAALL, true, 5", "RRRRR, true, 5", "RRRLL, true, 5",
      "AALLL, false, 0", "AAAR, true, 0"})
  void needsActiveMajorityOrAllVotersWithAtMostTwoLost(String grants, boolean expectedWon, int expectedNonceCount) {
    VoteTally tally = new VoteTally(FIVE_VOTERS, CANDIDATE_LAST);
    addGrants(tally, grants);

    assertThat(tally.isWon()).isEqualTo(expectedWon);
    assertThat(tally.getUnanimousNonces()).hasSize(expectedNonceCount);
  }

  /** Nodes 1 and 2 leave, nodes 6 and 7 join, and node 8 is a read replica. A dot is no vote. */
  @ParameterizedTest
  @CsvSource({"..AAA..., true, 0", "AAA....., false, 0", "....AAA., false, 0", "AA..AAA., true, 0",
      "AAA..A.A, false, 0", "RRRRR..., false, 0", "RRRRAAA., true, 7", "RRRRA.A., false, 0", "LLRRRLL., true, 7",
      "RRLRRLL., false, 0", "RRRRRRRR, true, 7"})
  void needsBothVoterSetsOfJointMembership(String grants, boolean expectedWon, int expectedNonceCount) {
    VoteTally tally = new VoteTally(
        new Membership(9, 1, 1, List.of(1, 2, 3, 4, 5), List.of(3, 4, 5, 6, 7), true, List.of(8)), CANDIDATE_LAST);
    addGrants(tally, grants);

    assertThat(tally.isWon()).isEqualTo(expectedWon);
    assertThat(tally.getUnanimousNonces()).hasSize(expectedNonceCount);
  }

  /** A rolled-back voter had a newer log than the candidate (N), or no newer one (O), or was removed (F). */
  @ParameterizedTest
  @CsvSource({"NNRRR, true", "NNNAA, false", "NNNNR, false", "NNLRR, false", "OOOAA, true", "NNOAA, true",
      "NNNNN, true", "NNNNO, true", "NNNN., false", "NNNNF, false", "NNNFF, false", "FFFFF, false", "RRRFF, true"})
  void countsRolledBackVoterAsLostUnlessCandidateHasItsEntriesOrAllWereRestored(String grants, boolean expectedWon) {
    VoteTally tally = new VoteTally(FIVE_VOTERS, CANDIDATE_LAST);
    addGrants(tally, grants);

    assertThat(tally.isWon()).isEqualTo(expectedWon);
  }

  /** T is the vote of a trusted disk. */
  @ParameterizedTest
  @CsvSource({"AAA, 9000, 4", "AAARR, 9000, 4", "AARRR, 9000, 9000017", "NNNNN, 9000, 9000017", "AAT, 9000, 9000017",
      "AAT, 0, 1000017", "RRRRR, -9000, 1000017", "RRRRR, 9000000000000000, 8000000000000017"})
  void startsNewHistoryOnlyWithoutProvenMajority(String grants, long timeMillis, long expectedTerm) {
    VoteTally tally = new VoteTally(FIVE_VOTERS, CANDIDATE_LAST);
    addGrants(tally, grants);

    assertThat(tally.computeMinimumTerm(timeMillis, 17)).isEqualTo(expectedTerm);
  }

  /** Each digit is the end of a voter's log. X is a log that differs from the candidate's, and a dot is no vote. */
  @ParameterizedTest
  @CsvSource({"77777, 7", "77711, 7", "97711, 7", "99755, 7", "99555, 5", "7777X, 7", "99XXX, 0", "99X11, 0",
      "7777., 0"})
  void sharesOnlyRecordsOfEveryElectableVoter(String logEnds, long expectedEndOffset) {
    VoteTally tally = new VoteTally(FIVE_VOTERS, CANDIDATE_LAST);
    var divergent = new LogPosition(4, 2, 4);
    for (int index = 0; index < logEnds.length(); index++) {
      char kind = logEnds.charAt(index);
      if (kind != '.') {
        int endOffset = kind - '0';
        LogPosition last = kind == 'X' ? divergent : new LogPosition(endOffset, endOffset == 1 ? 1 : 3, endOffset);
        var vote = new ConsensusMessage.Vote(1, false, Optional.empty(), false, Optional.empty(), Optional.of(last),
            Optional.empty());
        tally.addGrant(index + 1, new VoteTally.Grant(new PeerMessage.Consensus(1, 100 + index, false, 4, vote), false,
            false, Optional.of(CANDIDATE_LAST), false));
      }
    }

    assertThat(tally.computeSharedEndOffset(last -> !last.equals(divergent))).isEqualTo(expectedEndOffset);
  }

  /** A copy (C) has no marker that shows whether it is current. */
  @ParameterizedTest
  @CsvSource({"CCCCC, true", "CCCLL, true", "CCNNC, true", "RRRRR, false", "CCRRR, false", "RRRLL, false",
      "AAACC, false"})
  void showsRestoreIfNoVoterHasItsOriginalDisk(String grants, boolean expectedRestore) {
    VoteTally tally = new VoteTally(FIVE_VOTERS, CANDIDATE_LAST);
    addGrants(tally, grants);

    assertThat(tally.isWon()).isTrue();
    assertThat(tally.showsRestore()).isEqualTo(expectedRestore);
  }

  /** The first leader after a restore had sent its uncommitted records 6 to 9 to all voters. */
  @Test
  void sharesOnlyRecordsThatTheRestoredDisksHad() {
    VoteTally tally = new VoteTally(FIVE_VOTERS, CANDIDATE_LAST);
    for (int nodeId = 1; nodeId <= 5; nodeId++) {
      int restoredEndOffset = nodeId == 1 ? 9 : 5;
      var vote = new ConsensusMessage.Vote(1, false, Optional.empty(), false, Optional.empty(),
          Optional.of(new LogPosition(9, 3, 9)), Optional.of(new LogPosition(restoredEndOffset, 3, restoredEndOffset)));
      tally.addGrant(nodeId, new VoteTally.Grant(new PeerMessage.Consensus(1, 100 + nodeId, false, 4, vote), false,
          false, Optional.of(CANDIDATE_LAST), false));
    }

    assertThat(tally.computeSharedEndOffset(_ -> true)).isEqualTo(5);
  }

  private static void addGrants(VoteTally tally, String grants) {
    for (int index = 0; index < grants.length(); index++) {
      char kind = grants.charAt(index);
      if (kind != '.') {
        boolean active = kind == 'A' || kind == 'T';
        var decision =
            new LogRequest.Control(1, 100 + index, "alice", new PolicyCommand.RecordTrustedDisk(index + 1, "test"));
        var envelope = new PeerMessage.Consensus(1, 100 + index, active, 4, new ConsensusMessage.StaleTerm(),
            Optional.empty(), Optional.of(decision).filter(_ -> kind == 'T'));
        tally.addGrant(index + 1,
            new VoteTally.Grant(envelope, active, kind == 'L' || kind == 'F', Optional.ofNullable(ROLLBACKS.get(kind)),
                kind == 'F'));
      }
    }
  }
}
