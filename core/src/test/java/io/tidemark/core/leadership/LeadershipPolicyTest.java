package io.tidemark.core.leadership;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
class LeadershipPolicyTest {
  private static final long SECOND_NANOS = 1_000_000_000;
  private static final long MILLISECOND_NANOS = 1_000_000;
  private static final LeadershipDecision STAY = new LeadershipDecision.Stay();

  private final LeadershipPolicy policy = new LeadershipPolicy(7, 2 * SECOND_NANOS);
  private List<Candidate> candidates = List.of(createCandidate(2));
  private LeadershipInput.TransferPhase phase = LeadershipInput.TransferPhase.NONE;
  private int requestedId;
  private long nanosSinceFailure = Long.MAX_VALUE;
  private int slowLeaderTransferCount;

  @ParameterizedTest
  @CsvSource({"OPERATOR, DRAINED, true", "SHUTDOWN, DRAINED, true", "SHUTDOWN, CATCHING_UP, false",
      "REMOVED, CATCHING_UP, true", "DISK_STALLED, DRAINED, true", "DRAINED, DEGRADED, true", "DRAINED, DRAINED, false",
      "BALANCING, LAGGING, true", "BALANCING, DEGRADED, false", "BALANCING, DRAINED, false", "SLOW_LINKS, FASTER, true",
      "SLOW_LINKS, LAGGING, false", "UNREACHABLE, REACHED_BY_CLIENTS, true", "UNREACHABLE, FASTER, false",
      "STARVED, UNSTARVED, true", "STARVED, FASTER, false"})
  void acceptsSuccessorAccordingToTheReason(LeadershipReason reason, Candidate.Flag flag, boolean isAccepted) {
    candidates = List.of(createCandidate(2, flag));

    assertThat(decideAfter(reason, 60)).isEqualTo(isAccepted ? new LeadershipDecision.Transfer(2, reason) : STAY);
  }

  @Test
  void ranksSuccessorsByTheirWorstProperty() {
    List<Candidate> expected = List.of(createCandidate(1), createCandidate(2, Candidate.Flag.LAGGING),
        new Candidate(3, Set.of(), 0, 1), createCandidate(4, Candidate.Flag.DEGRADED),
        createCandidate(5, Candidate.Flag.DRAINED), new Candidate(6, Set.of(), 1, 0),
        createCandidate(7, Candidate.Flag.CATCHING_UP));

    assertThat(policy.rankSuccessors(expected.reversed())).isEqualTo(expected);
  }

  @Test
  void spreadsLogsEvenlyOverEqualSuccessors() {
    List<Candidate> equal = IntStream.rangeClosed(1, 4).mapToObj(LeadershipPolicyTest::createCandidate).toList();

    Map<Integer, Long> logCounts = IntStream.range(0, 1000)
        .mapToObj(logId -> new LeadershipPolicy(logId, 1).rankSuccessors(equal).getFirst())
        .collect(Collectors.groupingBy(Candidate::nodeId, Collectors.counting()));

    assertThat(logCounts.values()).hasSize(4).allMatch(count -> count > 200);
  }

  @Test
  void stepsDownWithoutProgressEvenDuringATransfer() {
    phase = LeadershipInput.TransferPhase.WAITING_FOR_TARGET;

    assertThat(decideAfter(LeadershipReason.NO_PROGRESS, 0))
        .isEqualTo(new LeadershipDecision.StepDown(LeadershipReason.NO_PROGRESS));
  }

  @Test
  void removedLeaderStepsDownAfterOneAttempt() {
    var stepDown = new LeadershipDecision.StepDown(LeadershipReason.REMOVED);

    phase = LeadershipInput.TransferPhase.WAITING_FOR_TARGET;
    assertThat(decideAfter(LeadershipReason.REMOVED, 0)).isEqualTo(STAY);
    phase = LeadershipInput.TransferPhase.CAMPAIGN_REQUESTED;
    assertThat(decideAfter(LeadershipReason.REMOVED, 0)).isEqualTo(stepDown);
    phase = LeadershipInput.TransferPhase.NONE;
    nanosSinceFailure = 0;
    assertThat(decideAfter(LeadershipReason.REMOVED, 1)).isEqualTo(stepDown);
  }

  @Test
  void onlyAnOperatorReplacesTheTargetOfATransfer() {
    phase = LeadershipInput.TransferPhase.WAITING_FOR_TARGET;
    candidates = List.of(createCandidate(2), createCandidate(3, Candidate.Flag.LAGGING));
    requestedId = 3;

    assertThat(decideAfter(LeadershipReason.BALANCING, 0)).isEqualTo(STAY);
    assertThat(decideAfter(LeadershipReason.OPERATOR, 0))
        .isEqualTo(new LeadershipDecision.Transfer(3, LeadershipReason.OPERATOR));
  }

  @ParameterizedTest
  @CsvSource({"0, 2", "1, 2", "2, 4", "4, 16", "99, 512"})
  void doublesBackoffWithEachFailureOfTheBestSuccessor(int failedCount, long expectedSeconds) {
    candidates = List.of(new Candidate(2, Set.of(), failedCount, 0));

    nanosSinceFailure = expectedSeconds * SECOND_NANOS - 1;
    assertThat(decideAfter(LeadershipReason.DISK_STALLED, 0)).isEqualTo(STAY);
    nanosSinceFailure++;
    assertThat(decideAfter(LeadershipReason.DISK_STALLED, 0)).isInstanceOf(LeadershipDecision.Transfer.class);
  }

  @ParameterizedTest
  @CsvSource({"0, 8", "1, 32", "3, 512", "99, 512"})
  void requiresLongerEvidenceAfterEachTransferForSlowLinks(int transferCount, long expectedSeconds) {
    candidates = List.of(createCandidate(2, Candidate.Flag.FASTER));
    slowLeaderTransferCount = transferCount;

    assertThat(decideAfter(LeadershipReason.SLOW_LINKS, expectedSeconds - 1)).isEqualTo(STAY);
    assertThat(decideAfter(LeadershipReason.SLOW_LINKS, expectedSeconds))
        .isInstanceOf(LeadershipDecision.Transfer.class);
  }

  @ParameterizedTest
  @CsvSource({"400, 3, 1, true", "400, 3, 150, false", "400, 200, 0, false", "40, 1, 1, false"})
  void findsFasterNodeUnlessTheLoadExplainsTheDelay(long leaderMillis, long followerMillis, int megabytesPerSecond,
      boolean isFaster) {
    Set<Integer> fasterIds = LeadershipPolicy.findFasterNodes(Map.of(2, followerMillis * MILLISECOND_NANOS),
        leaderMillis * MILLISECOND_NANOS, megabytesPerSecond / 1e3);

    assertThat(fasterIds.contains(2)).isEqualTo(isFaster);
  }

  @ParameterizedTest
  @CsvSource({"0, 2", "1, 8", "2, 32"})
  void requiresLongerEvidenceAfterEachTransferForStarvation(int transferCount, long expectedSeconds) {
    candidates = List.of(createCandidate(2, Candidate.Flag.UNSTARVED));
    slowLeaderTransferCount = transferCount;

    assertThat(decideAfter(LeadershipReason.STARVED, expectedSeconds - 1)).isEqualTo(STAY);
    assertThat(decideAfter(LeadershipReason.STARVED, expectedSeconds)).isInstanceOf(LeadershipDecision.Transfer.class);
  }

  @ParameterizedTest
  @CsvSource({"200, 20, 20, true", "200, 60, 20, true", "200, 90, 20, false", "200, 110, 110, false",
      "70, 5, 5, false"})
  void findsTheLeastStarvedNodesIfTheLeaderIsMuchWorse(long leaderMillis, long delayMillis, long otherMillis,
      boolean isUnstarved) {
    Set<Integer> unstarvedIds = LeadershipPolicy.findUnstarvedNodes(
        Map.of(2, delayMillis * MILLISECOND_NANOS, 3, otherMillis * MILLISECOND_NANOS),
        leaderMillis * MILLISECOND_NANOS);

    assertThat(unstarvedIds.contains(2)).isEqualTo(isUnstarved);
  }

  private LeadershipDecision decideAfter(LeadershipReason reason, long seconds) {
    return policy.decideLeadership(new LeadershipInput(Map.of(reason, seconds * SECOND_NANOS), requestedId, candidates,
        phase, nanosSinceFailure, slowLeaderTransferCount));
  }

  private static Candidate createCandidate(int nodeId, Candidate.Flag... flags) {
    return new Candidate(nodeId, Set.of(flags), 0, 0);
  }
}
