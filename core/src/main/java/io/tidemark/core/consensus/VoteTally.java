package io.tidemark.core.consensus;

import io.tidemark.protocol.message.ConsensusMessage;
import io.tidemark.protocol.message.PeerMessage;
import io.tidemark.protocol.model.Activation;
import io.tidemark.protocol.model.LogPosition;
import io.tidemark.protocol.model.Membership;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The votes of one election or pre-vote round. */
final class VoteTally {
  /**
   * One vote.
   *
   * @param active whether the voter counts toward quorums, which a superseded run does not whatever its envelope says
   * @param rollback what the voter had reported as durable on another disk
   * @param removed whether the log had left the voter before its disk was restored
   */
  record Grant(PeerMessage.Consensus envelope, boolean active, boolean lost, Optional<LogPosition> rollback,
      boolean removed) {}

  private final Membership membership;
  private final LogPosition candidateLast;
  private final List<Integer> voters;
  private final Map<Integer, Grant> grants = new TreeMap<>();
  /** Null in a pre-vote. */
  private @Nullable Map<Integer, Activation> announcedActivations;

  VoteTally(Membership membership, LogPosition candidateLast) {
    this.membership = membership;
    this.candidateLast = candidateLast;
    voters = membership.listMembers(Membership.Role.VOTER);
  }

  /** Returns the nodes whose votes count. */
  List<Integer> getVoters() {
    return voters;
  }

  Map<Integer, Grant> getGrants() {
    return Collections.unmodifiableMap(grants);
  }

  void addGrant(int nodeId, Grant grant) {
    grants.put(nodeId, grant);
  }

  boolean hasGrant(int nodeId) {
    return grants.containsKey(nodeId);
  }

  /** A recovering voter may have forgotten entries, so its vote counts only if every voter agrees. */
  boolean isWon() {
    return hasActiveQuorum() || isUnanimous();
  }

  /** Returns whether the tally needs a voter whose disk may be an old copy. A power loss of a majority looks alike. */
  boolean mayFollowRestore() {
    return !membership
        .isQuorum(voter -> hasGrant(voter, grant -> grant.active() && grant.envelope().trustDecision().isEmpty()));
  }

  /** Returns whether the votes show that committed entries may be gone, which a power loss alone never does. */
  boolean showsRestore() {
    boolean hasOriginalDisk = grants.values().stream().anyMatch(grant -> !grant.lost() && grant.rollback().isEmpty());
    return mayFollowRestore() && (!hasOriginalDisk
        || !membership.isQuorum(voter -> hasGrant(voter, grant -> !grant.lost() && !hadNewerEntries(grant))));
  }

  /**
   * Returns the highest end that the voters' markers show, or 0, if the election may give up acknowledged records: it
   * follows a restore, or is won only by trusted disks.
   */
  Optional<Long> findDiscardedEndOffset() {
    return showsRestore() || mayFollowRestore() && !isUnanimous()
        ? Optional.of(grants.values().stream().flatMap(grant -> grant.rollback().stream())
            .mapToLong(LogPosition::endOffset).max().orElse(0))
        : Optional.empty();
  }

  /**
   * Returns the end offset of the records that every leader elected from the voters' disks must have, or 0 if the votes
   * prove none. After a restore, the discarded history began with such an election and may have replaced later records.
   *
   * @param isInCandidateLog whether the candidate's log contains a position
   */
  long computeSharedEndOffset(Predicate<LogPosition> isInCandidateLog) {
    // An earlier leader may have extended the restored logs, and failed before any disk kept its own first entry.
    return Math.min(computeSharedEndOffset(isInCandidateLog, ConsensusMessage.Vote::last),
        computeSharedEndOffset(isInCandidateLog, vote -> vote.restoredLast().or(vote::last)));
  }

  private long computeSharedEndOffset(Predicate<LogPosition> isInCandidateLog,
      Function<ConsensusMessage.Vote, Optional<LogPosition>> getLast) {
    IntFunction<Optional<LogPosition>> findLast = voterId -> findVote(voterId).flatMap(getLast);
    return voters.stream().filter(voter -> isElectable(voter, findLast))
        .mapToLong(voter -> findLast.apply(voter).filter(isInCandidateLog).map(LogPosition::endOffset).orElse(0L))
        .min().orElse(0);
  }

  /** Returns false if a quorum is known to have more complete logs than {@code voterId}. */
  private boolean isElectable(int voterId, IntFunction<Optional<LogPosition>> findLast) {
    return findLast.apply(voterId)
        .filter(last -> membership
            .isQuorum(other -> findLast.apply(other).filter(position -> position.isNewerThan(last)).isPresent()))
        .isEmpty();
  }

  private Optional<ConsensusMessage.Vote> findVote(int voterId) {
    Grant grant = grants.get(voterId);
    return grant != null && !grant.lost() && grant.envelope().body() instanceof ConsensusMessage.Vote vote
        ? Optional.of(vote)
        : Optional.empty();
  }

  /** Returns the nonces of all voters if the tally is unanimous, and otherwise none. */
  List<Long> getUnanimousNonces() {
    return isUnanimous()
        ? voters.stream().map(grants::get).map(grant -> grant.envelope().senderNonce()).toList()
        : List.of();
  }

  /**
   * Returns the lowest term for the campaign that follows this pre-vote. An only voter starts no history by itself: its
   * disk may be from before the log gained voters, and must not supersede theirs.
   */
  long computeMinimumTerm(long timeMillis, long nonce) {
    long lastTerm = grants.values().stream().flatMap(grant -> grant.rollback().stream())
        .reduce(candidateLast, LogPosition::chooseNewer).term();
    boolean startsHistory = (voters.size() > 1 && !hasActiveQuorum())
        || grants.values().stream().anyMatch(grant -> grant.envelope().trustDecision().isPresent());
    return startsHistory ? RecoveryTerms.chooseFirstTerm(lastTerm, timeMillis, nonce) : candidateLast.term() + 1;
  }

  /** Returns the activations that the first entry of {@code term} makes if this pre-vote's voters elect its leader. */
  Map<Integer, Activation> computeActivations(long term) {
    Map<Integer, Activation> activations = new TreeMap<>();
    if (isUnanimous()) {
      grants.forEach((voterId, grant) -> findUnprovenNonce(grant)
          .ifPresent(nonce -> activations.put(voterId, new Activation(nonce, term, candidateLast.index() + 1))));
    }
    return activations;
  }

  /** Limits a unanimous result to the runs in {@code activations}, which every voter stores with its vote. */
  void limitActivations(Map<Integer, Activation> activations) {
    announcedActivations = activations;
  }

  boolean hasActiveQuorum() {
    return membership.isQuorum(voter -> hasGrant(voter, Grant::active));
  }

  private static Optional<Long> findUnprovenNonce(Grant grant) {
    return grant.envelope().senderActivation().filter(_ -> !grant.envelope().senderActive()).map(Activation::nonce);
  }

  private boolean isAnnounced(int voterId, Grant grant) {
    if (announcedActivations == null) {
      return true;
    }
    Activation announced = announcedActivations.get(voterId);
    return findUnprovenNonce(grant).map(nonce -> announced != null && announced.nonce() == nonce).orElse(true);
  }

  /**
   * With a majority of lost disks in one voter set, a committed entry may be on none of the others. The same holds for
   * disks that had more than the candidate before their rollback, unless every disk was rolled back: that is the
   * restore of a whole cluster, which is meant to drop the later entries.
   */
  private boolean isUnanimous() {
    boolean isFullRestore = isFullRestore();
    boolean areAnnounced = grants.entrySet().stream().allMatch(entry -> isAnnounced(entry.getKey(), entry.getValue()));
    return grants.keySet().containsAll(voters) && areAnnounced && membership
        .isQuorum(voter -> hasGrant(voter, grant -> !grant.lost() && (isFullRestore || !hadNewerEntries(grant))));
  }

  /** A removed voter shows that the log has had other voters since, whose disks may be intact. */
  private boolean isFullRestore() {
    return voters.stream()
        .allMatch(voter -> hasGrant(voter, grant -> grant.rollback().isPresent() && !grant.removed()));
  }

  private boolean hadNewerEntries(Grant grant) {
    return grant.rollback().filter(position -> position.isNewerThan(candidateLast)).isPresent();
  }

  private boolean hasGrant(int nodeId, Predicate<Grant> condition) {
    Grant grant = grants.get(nodeId);
    return grant != null && condition.test(grant);
  }
}
