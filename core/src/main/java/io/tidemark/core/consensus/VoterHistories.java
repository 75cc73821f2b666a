package io.tidemark.core.consensus;

import io.tidemark.protocol.model.HistoryStart;
import io.tidemark.protocol.model.Membership;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The histories in the logs of a candidate and of its voters. Two histories that began with restores of one backup are
 * ordered only by the wall clock, so the higher terms do not show which of them is the current one.
 */
final class VoterHistories {
  private final int candidateId;
  private final Map<Integer, List<HistoryStart>> startsByVoter = new TreeMap<>();

  VoterHistories(int candidateId) {
    this.candidateId = candidateId;
  }

  void recordStarts(int voterId, List<HistoryStart> starts) {
    startsByVoter.put(voterId, starts);
  }

  /**
   * Returns whether the candidate may win without an active majority. If its log has skipped a history of a voter, a
   * majority must share a later one with it. If a voter has skipped one of the candidate's, a majority must share that
   * or a later one, because the candidate can have passed the voter's by adopting a term of the same range. The disks
   * of a discarded history are faulty, and so a minority.
   */
  boolean permitsElection(Membership membership) {
    List<HistoryStart> ownStarts = getStarts(candidateId);
    long skippedTerm = membership.listMembers(Membership.Role.VOTER).stream()
        .mapToLong(this::findDivergedTerm).max().orElse(0);
    return skippedTerm == 0 || membership.isQuorum(
        voter -> getStarts(voter).stream().anyMatch(start -> start.term() >= skippedTerm && ownStarts.contains(start)));
  }

  /** Returns the voters that have skipped a history of the candidate, or hold one that it has skipped. */
  List<Integer> findDivergedVoters(Membership membership) {
    return membership.listMembers(Membership.Role.VOTER).stream().filter(voter -> findDivergedTerm(voter) > 0).toList();
  }

  /** Returns the first term of the last history that the candidate or the voter holds and the other skipped, or 0. */
  private long findDivergedTerm(int voterId) {
    return Math.max(findSkippedTerm(candidateId, voterId), findSkippedTerm(voterId, candidateId));
  }

  /** Returns the first term of the last history of {@code holderId} that {@code voterId} has skipped, or 0. */
  private long findSkippedTerm(int voterId, int holderId) {
    return getStarts(holderId).stream()
        .filter(held -> getStarts(voterId).stream().anyMatch(start -> start.skipsHistory(held)))
        .mapToLong(HistoryStart::term).max().orElse(0);
  }

  private List<HistoryStart> getStarts(int voterId) {
    return startsByVoter.getOrDefault(voterId, List.of());
  }
}
