package io.tidemark.core.consensus;

import io.tidemark.protocol.message.ConsensusMessage;
import io.tidemark.protocol.message.PeerMessage;
import io.tidemark.protocol.model.Activation;
import io.tidemark.protocol.model.LogPosition;
import io.tidemark.protocol.model.Membership;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Campaigns for leadership and answers the campaigns of others.
 *
 * <p>
 * A disk can forget a vote, so three rules keep one term from getting two leaders: a vote is never repeated; a request
 * is sent once, to a nonce that was known when the campaign began; and a vote names the candidate's nonce.
 *
 * <p>
 * A timeout ends no campaign, because its votes may only be late. It starts a pre-vote, which a voter grants only after
 * it has sent its vote. So a slow campaign is won, and only one that lacks votes is replaced. See
 * journal/decisions/88-election-storm.md.
 */
final class Election {
  /**
   * An only voter has nobody to ask whether its disk is from before the log gained voters. Their leader reaches it
   * within this time, if the network does.
   */
  private static final long SOLE_VOTER_DELAY_NANOS = TimeUnit.SECONDS.toNanos(2);

  private enum Phase {
    IDLE, PRE_VOTE, VOTE
  }

  private record HeldVote(int candidateId, long candidateNonce) {}

  private record RefusedPreVote(int senderId, PeerMessage.Consensus envelope, ConsensusMessage.PreVoteRequest request,
      long receivedNanos) {}

  private final ConsensusContext context;
  private final ConsensusConfig config;
  private final ReplicaLog log;
  private final Map<Integer, Long> replyNanosByVoter = new TreeMap<>();
  private final Map<Integer, Long> voteTokensByVoter = new TreeMap<>();
  /** The peers that were active at their last reply to a pre-vote. */
  private final Set<Integer> activeVoters = new TreeSet<>();
  /** The peers that were active in another history at their last reply to a pre-vote. */
  private final Set<Integer> otherHistoryVoters = new TreeSet<>();
  private final VoteHistory history;
  private final StateMachine stateMachine;
  private final VoterTimelines voterTimelines;
  private final ElectionTimer timer;
  private final long startNanos;

  private Phase phase = Phase.IDLE;
  private VoteTally preVoteTally;
  /** The votes for this replica in the current term, until the term has a leader. */
  private @Nullable VoteTally campaign;
  private long round;
  private boolean transferring;
  /** The last request that was refused because the leader seemed alive. */
  private @Nullable RefusedPreVote refusedPreVote;
  /** The vote of the current term, possibly for this replica, until it is durable. */
  private @Nullable HeldVote heldVote;

  Election(ConsensusContext context, StateMachine stateMachine) {
    this.context = context;
    this.stateMachine = stateMachine;
    config = context.config();
    log = context.log();
    startNanos = context.getNanoTime();
    history = new VoteHistory(log, config.nonce());
    voterTimelines = new VoterTimelines(config.nodeId());
    preVoteTally = createTally();
    timer = new ElectionTimer(context);
  }

  ElectionTimer getTimer() {
    return timer;
  }

  /** Returns the peers that have not answered a pre-vote recently. */
  List<Integer> findSilentPeers() {
    long oldestNanos = context.getNanoTime() - getSilenceTimeoutNanos();
    return listPeers().stream()
        .filter(peer -> replyNanosByVoter.getOrDefault(peer, oldestNanos) - oldestNanos <= 0).toList();
  }

  /** Returns the peers whose logs were of another history at their last reply to a pre-vote. */
  List<Integer> findDivergedPeers() {
    return voterTimelines.findDivergedVoters(log.getMembership()).stream()
        .filter(peer -> !findSilentPeers().contains(peer)).toList();
  }

  /** Returns whether the peers that answer pre-votes include an active majority, which needs no help from this one. */
  boolean hasActiveQuorumOfPeers() {
    return hasResponsiveQuorum(activeVoters) || hasResponsiveQuorum(otherHistoryVoters);
  }

  /** Returns how long a peer may leave pre-votes unanswered before it counts as silent. */
  long getSilenceTimeoutNanos() {
    return config.timeouts().getPreVoteSilenceTimeoutNanos();
  }

  /** Returns the tally if this replica has won the current term. */
  Optional<VoteTally> findWonTally() {
    return Optional.ofNullable(campaign).filter(tally -> tally.hasGrant(config.nodeId()) && tally.isWon());
  }

  /** Ends any campaign, because this replica's leadership has begun or ended. */
  void onOwnLeadershipChanged() {
    campaign = null;
    phase = Phase.IDLE;
    timer.onOwnLeadershipChanged();
  }

  /** Ends any campaign, because the term has a leader. A pre-vote that the leader asked for goes on. */
  void onLeaderMessage(int leaderId) {
    if (phase != Phase.PRE_VOTE || !transferring) {
      campaign = null;
      phase = Phase.IDLE;
      timer.onLeaderMessage(leaderId);
    }
  }

  void onTermAdvanced() {
    campaign = null;
    phase = Phase.IDLE;
    heldVote = null;
  }

  /** Schedules this replica's turn. A successor that noticed the loss a moment earlier gets a second reply. */
  void onLeaderLost(int leaderId) {
    timer.onLeaderLost(leaderId);
    RefusedPreVote refused = refusedPreVote;
    refusedPreVote = null;
    if (refused != null
        && context.getNanoTime() - refused.receivedNanos() < config.timeouts().getPreVoteIntervalNanos(0)) {
      onPreVoteRequest(refused.senderId(), refused.envelope(), refused.request(), false);
    }
  }

  /** Starts a round, which invalidates the replies to the previous one. */
  void startPreVote(boolean transfer) {
    timer.scheduleNextRound();
    if (heldVote != null || log.getFlushAgeNanos() > config.timeouts().getCandidateFlushTimeoutNanos()
        || log.getReadAgeNanos() > config.timeouts().getReadStallTimeoutNanos()) {
      // A replica that cannot record its own vote, or read what its followers lack, would only disturb the others.
      return;
    }
    LogPosition last = log.getTail().position();
    if (!log.getMemberships().isEligible(config.nodeId())
        || !isAtLeastAsCurrent(last.index(), last.term())) {
      return;
    }
    if (log.getTerm() > 0 && !context.guard().isActive() && listPeers().isEmpty()
        && context.getNanoTime() - startNanos < SOLE_VOTER_DELAY_NANOS) {
      return;
    }
    if (mustYieldToPeers()) {
      return;
    }
    phase = Phase.PRE_VOTE;
    transferring = transfer;
    preVoteTally = createTally();
    addOwnGrant(preVoteTally);
    round++;
    timer.countRound();
    listPeers().forEach(this::sendPreVoteRequest);
    startCampaignIfViable();
  }

  void onPreVoteRequest(int senderId, PeerMessage.Consensus envelope, ConsensusMessage.PreVoteRequest request,
      boolean hasLiveLeader) {
    if (log.getMembership().getRole(senderId) == Membership.Role.VOTER) {
      context.guard().onVoterPosition(new LogPosition(request.lastIndex(), request.lastTerm(), 0));
    }
    boolean granted = (!hasLiveLeader || request.transfer()) && envelope.term() >= log.getTerm() && heldVote == null
        && isAtLeastAsCurrent(request.lastIndex(), request.lastTerm());
    if (granted && phase != Phase.VOTE) {
      timer.onPreVoteGranted();
    } else if (!granted && hasLiveLeader) {
      refusedPreVote = new RefusedPreVote(senderId, envelope, request, context.getNanoTime());
    }
    if (granted && phase == Phase.PRE_VOTE && hasPrecedence(senderId, request)) {
      // Two candidates that both completed their rounds would split the vote, which costs an election timeout.
      phase = Phase.IDLE;
    } else if (granted && phase == Phase.PRE_VOTE && mustInterruptRound(senderId)) {
      // This replica's request reached the sender before its round began. The repetition precedes the grant.
      timer.countRound();
      listPeers().forEach(this::sendPreVoteRequest);
    }
    VoterTimelines.LogSummary summary = summarizeLog();
    context.outbox().send(senderId, new ConsensusMessage.PreVoteReply(envelope.senderNonce(), request.round(), granted,
        context.guard().isVoteLost(), history.getToken(), log.getHardState().rollback(), context.guard().isRemoved(),
        summary.starts(), summary.committedTerm(), summary.lastTerm()));
    if (phase == Phase.PRE_VOTE && !preVoteTally.hasGrant(senderId) && preVoteTally.getVoters().contains(senderId)
        && !isAtLeastAsCurrent(request.lastIndex(), request.lastTerm())) {
      // The sender is reachable, has no leader and cannot get this vote, so it need not wait for the next round.
      sendPreVoteRequest(senderId);
    }
  }

  /**
   * Continues a transfer whose target lacks entries that this follower has. That happens only if the leader did not
   * wait for the target, because its links are slow.
   */
  void takeOverTransfer(ConsensusMessage.PreVoteRequest request) {
    if (phase == Phase.IDLE && !isAtLeastAsCurrent(request.lastIndex(), request.lastTerm())
        && !context.host().getFailureDetector().isDrained(config.nodeId())) {
      startPreVote(true);
    }
  }

  void onPreVoteReply(int senderId, PeerMessage.Consensus envelope, ConsensusMessage.PreVoteReply reply) {
    replyNanosByVoter.put(senderId, context.getNanoTime());
    if (context.activations().isCounted(senderId, envelope)) {
      activeVoters.add(senderId);
    } else {
      activeVoters.remove(senderId);
    }
    voterTimelines.recordLog(senderId, VoterTimelines.LogSummary.of(reply));
    voterTimelines.recordLog(config.nodeId(), summarizeLog());
    if (context.isRecoveringBesideProvenPeer(envelope) && voterTimelines.hasDiverged(senderId)) {
      otherHistoryVoters.add(senderId);
    } else {
      otherHistoryVoters.remove(senderId);
    }
    voteTokensByVoter.put(senderId, reply.voteToken());
    if (phase == Phase.PRE_VOTE && reply.candidateNonce() == config.nonce() && reply.round() == round
        && reply.granted()) {
      addGrant(preVoteTally, senderId, envelope, reply.lost(), reply.rollback(), reply.removed());
      startCampaignIfViable();
    }
  }

  /** Handles a request of the current term. */
  void onVoteRequest(int senderId, PeerMessage.Consensus envelope, ConsensusMessage.VoteRequest request) {
    if (request.voterNonce() == config.nonce() && !log.getHardState().voted()
        && isAtLeastAsCurrent(request.lastIndex(), request.lastTerm())
        && history.permitsVote(senderId, request.voteToken())) {
      phase = Phase.IDLE;
      castVote(log.getTerm(), new HeldVote(senderId, envelope.senderNonce()), request.electorate(),
          request.activations());
    }
  }

  /** Handles a vote of the current term. */
  void onVote(int senderId, PeerMessage.Consensus envelope, ConsensusMessage.Vote vote) {
    if (campaign == null || vote.candidateNonce() != config.nonce()) {
      return;
    }
    if (context.guard().isActive()) {
      vote.candidateActivation().ifPresent(known -> context.guard().mergeActivations(Map.of(config.nodeId(), known)));
    }
    if (campaign != null && !context.guard().isRevoked()) {
      addGrant(campaign, senderId, envelope, vote.lost(), vote.rollback(), vote.removed());
    }
  }

  /**
   * Withdraws the votes that have not been sent, because they would now count as those of an active replica. The disk
   * may also have forgotten a vote in any term up to {@code highestTerm}.
   */
  void onDiskTrusted(long highestTerm) {
    onTermAdvanced();
    log.saveHardState(log.getHardState().withVote(Math.max(log.getTerm(), highestTerm), true));
  }

  /** Releases the held vote once the disk has it. */
  void onFlushCompleted() {
    HeldVote vote = heldVote;
    if (vote == null || !log.isTermDurable() || !log.getDurableHardState().voted()) {
      return;
    }
    heldVote = null;
    if (vote.candidateId() != config.nodeId()) {
      context.outbox().send(vote.candidateId(), createVote(vote.candidateId(), vote.candidateNonce()));
    } else if (campaign != null) {
      addOwnGrant(campaign);
    }
  }

  /** Orders two concurrent candidates, of which the sender is at least as current. */
  private boolean hasPrecedence(int senderId, ConsensusMessage.PreVoteRequest request) {
    LogPosition last = log.getTail().position();
    boolean isAhead = request.lastTerm() != last.term() || request.lastIndex() != last.index();
    return !transferring && preVoteTally.getVoters().contains(senderId)
        && (request.transfer() || isAhead || computeRank(senderId) < computeRank(config.nodeId()));
  }

  /** Later rounds interrupt nobody, because a candidate that reaches no majority would block one that does. */
  private boolean mustInterruptRound(int senderId) {
    return !transferring && timer.isInEarlyRound() && preVoteTally.getVoters().contains(senderId)
        && computeRank(config.nodeId()) < computeRank(senderId);
  }

  private long computeRank(int nodeId) {
    return context.getPolicy().computeTieBreaker(nodeId);
  }

  private void sendPreVoteRequest(int peer) {
    LogPosition last = log.getTail().position();
    context.outbox().send(peer, new ConsensusMessage.PreVoteRequest(round, last.index(), last.term(), transferring));
  }

  /** A disk of another history can look more complete than those of an active majority. */
  private boolean mustYieldToPeers() {
    return (context.guard().mayBeOfOtherHistory() && hasActiveQuorumOfPeers())
        || hasResponsiveQuorum(otherHistoryVoters);
  }

  private boolean hasResponsiveQuorum(Set<Integer> peers) {
    List<Integer> silentPeers = findSilentPeers();
    return log.getMembership().isQuorum(voter -> peers.contains(voter) && !silentPeers.contains(voter));
  }

  private void startCampaignIfViable() {
    if (mustYieldToPeers()) {
      phase = Phase.IDLE;
      return;
    }
    if (config.isRestored() && log.getTail().getIndex() == 0) {
      return;
    }
    if (!preVoteTally.isWon() || findWonTally().isPresent()
        || (!preVoteTally.hasActiveQuorum() && !voterTimelines.permitsElection(log.getMembership()))) {
      return;
    }
    phase = Phase.VOTE;
    VoteTally tally = createTally();
    campaign = tally;
    long term =
        Math.max(log.getTerm() + 1, preVoteTally.computeMinimumTerm(context.host().getTimeMillis(), config.nonce()));
    Map<Integer, Activation> activations = preVoteTally.computeActivations(term);
    tally.limitActivations(activations);
    castVote(term, new HeldVote(config.nodeId(), config.nonce()), tally.getVoters(), activations);
    context.host().reportEvent(ReplicaEvent.CAMPAIGN_STARTED, "term " + log.getTerm());
    LogPosition last = log.getTail().position();
    for (int peer : listPeers()) {
      Long nonce = context.outbox().getLastSeenNonces().get(peer);
      if (nonce != null) {
        context.outbox().send(peer, new ConsensusMessage.VoteRequest(nonce, last.index(), last.term(),
            voteTokensByVoter.getOrDefault(peer, 0L), tally.getVoters(), activations));
      }
    }
  }

  /** The vote is sent only once the disk also has {@code activations}. The replica's own comes with the entry. */
  private void castVote(long term, HeldVote vote, List<Integer> electorate, Map<Integer, Activation> activations) {
    log.saveHardState(log.getHardState().withVote(term, true));
    Map<Integer, Activation> peerActivations = new TreeMap<>(activations);
    peerActivations.remove(config.nodeId());
    context.guard().clearDurabilityMarkerHash();
    context.activations().mergeActivations(peerActivations);
    history.recordVote(electorate);
    heldVote = vote;
    timer.onVoteCast();
  }

  private void addOwnGrant(VoteTally tally) {
    ConsensusMessage.Vote vote = createVote(config.nodeId(), config.nonce());
    addGrant(tally, config.nodeId(), context.outbox().createEnvelope(vote), vote.lost(), vote.rollback(),
        vote.removed());
  }

  private void addGrant(VoteTally tally, int voterId, PeerMessage.Consensus envelope, boolean lost,
      Optional<LogPosition> rollback, boolean removed) {
    tally.addGrant(voterId,
        new VoteTally.Grant(envelope, context.activations().isCounted(voterId, envelope), lost, rollback, removed));
  }

  private VoteTally createTally() {
    return new VoteTally(log.getMembership(), log.getTail().position());
  }

  private ConsensusMessage.Vote createVote(int candidateId, long candidateNonce) {
    return new ConsensusMessage.Vote(candidateNonce, context.guard().isVoteLost(), log.getHardState().rollback(),
        context.guard().isRemoved(), Optional.of(log.getHardState().getActivation(candidateId)),
        Optional.of(log.getTail().position()), log.getHardState().restoredLast());
  }

  private VoterTimelines.LogSummary summarizeLog() {
    return new VoterTimelines.LogSummary(log.getTerms().listTimelineStarts(stateMachine.getTimelineStarts()),
        log.getCommittedTerm(), log.getTail().position().term());
  }

  private List<Integer> listPeers() {
    return log.getMembership().listMembers(Membership.Role.VOTER).stream().filter(voter -> voter != config.nodeId())
        .toList();
  }

  /**
   * A node that was removed and added again has forgotten the entry that removed it, through no fault of its disk. What
   * keeps it from electing a voter of the outdated membership is the committed membership that it was started with.
   */
  private boolean isAtLeastAsCurrent(long lastIndex, long lastTerm) {
    LogPosition last = new LogPosition(lastIndex, lastTerm, 0);
    return !log.getTail().position().isNewerThan(last) && context.guard().permitsCandidate(last)
        && log.getMemberships().isCoveredBy(lastIndex, lastTerm);
  }
}
