package io.tidemark.core.consensus;

import io.tidemark.protocol.message.ConsensusMessage;
import io.tidemark.protocol.model.Membership;
import io.tidemark.protocol.model.TimelineStart;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The histories in the logs of a candidate and of its voters. Two histories that began with restores of one backup are
 * ordered only by the wall clock, so the higher terms do not show which of them is the current one.
 *
 * <p>
 * Two logs have diverged only if one lacks a history that the other knows to be committed, although it has reached the
 * other's committed term. Within the fault model, leader completeness rules that out for any candidate that can win.
 * Uncommitted starts prove nothing, because failed elections leave them on healthy disks.
 */
final class VoterTimelines {
  /** One voter's log. The fields are as in {@link ConsensusMessage.PreVoteReply}. */
  record LogSummary(List<TimelineStart> starts, long committedTerm, long lastTerm) {
    static final LogSummary EMPTY = new LogSummary(List.of(), 0, 0);

    /** A voter of release 0.2.0 reports no terms, so all its starts count as committed. */
    static LogSummary of(ConsensusMessage.PreVoteReply reply) {
      List<TimelineStart> starts = reply.timelineStarts();
      return reply.lastTerm() > 0 || starts.isEmpty()
          ? new LogSummary(starts, reply.committedTerm(), reply.lastTerm())
          : new LogSummary(starts, starts.getLast().term(), starts.getLast().term());
    }

    /**
     * Finds the committed starts of this log that skip a start of {@code other}, or that one of those skips. Returns
     * the highest term of a skipped start, or 0.
     */
    long findSkippedTerm(LogSummary other) {
      if (other.lastTerm < committedTerm) {
        return 0;
      }
      return starts.stream().filter(start -> start.term() <= committedTerm)
          .flatMapToLong(committed -> other.starts.stream()
              .filter(start -> start.skipsHistory(committed) || committed.skipsHistory(start))
              .mapToLong(start -> Math.min(start.term(), committed.term())))
          .max().orElse(0);
    }
  }

  private final int candidateId;
  private final Map<Integer, LogSummary> logsByVoter = new TreeMap<>();

  VoterTimelines(int candidateId) {
    this.candidateId = candidateId;
  }

  void recordLog(int voterId, LogSummary summary) {
    logsByVoter.put(voterId, summary);
  }

  /**
   * Returns whether the candidate may win without an active majority. If its log has skipped a history of a voter, a
   * majority must share a later one with it. If a voter has skipped one of the candidate's, a majority must share that
   * or a later one, because the candidate can have passed the voter's by adopting a term of the same range. The disks
   * of a discarded history are faulty, and so a minority.
   */
  boolean permitsElection(Membership membership) {
    List<TimelineStart> ownStarts = getStarts(candidateId);
    long skippedTerm = membership.listMembers(Membership.Role.VOTER).stream()
        .mapToLong(this::findDivergedTerm).max().orElse(0);
    return skippedTerm == 0 || membership.isQuorum(
        voter -> getStarts(voter).stream().anyMatch(start -> start.term() >= skippedTerm && ownStarts.contains(start)));
  }

  /** Returns the voters whose logs have diverged from the candidate's. */
  List<Integer> findDivergedVoters(Membership membership) {
    return membership.listMembers(Membership.Role.VOTER).stream().filter(this::hasDiverged).toList();
  }

  boolean hasDiverged(int voterId) {
    return findDivergedTerm(voterId) > 0;
  }

  /** Returns the first term of the last history that the candidate or the voter holds and the other skipped, or 0. */
  private long findDivergedTerm(int voterId) {
    LogSummary candidate = getLog(candidateId);
    LogSummary voter = getLog(voterId);
    return Math.max(candidate.findSkippedTerm(voter), voter.findSkippedTerm(candidate));
  }

  private List<TimelineStart> getStarts(int voterId) {
    return getLog(voterId).starts();
  }

  private LogSummary getLog(int voterId) {
    return logsByVoter.getOrDefault(voterId, LogSummary.EMPTY);
  }
}
