package io.tidemark.core.consensus;

import io.tidemark.core.consensus.ActivationState.Active;
import io.tidemark.core.consensus.ActivationState.Proven;
import io.tidemark.core.consensus.ActivationState.Recovering;
import io.tidemark.core.consensus.ActivationState.Revoked;
import io.tidemark.core.consensus.ActivationState.Trusted;
import io.tidemark.core.log.DurabilityMarker;
import io.tidemark.core.log.DurabilityMarkerStore;
import io.tidemark.core.log.Entry;
import io.tidemark.core.log.EntryType;
import io.tidemark.core.log.HardState;
import io.tidemark.core.log.PersistentMarker;
import io.tidemark.core.watermark.CommitPoint;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.model.Activation;
import io.tidemark.protocol.model.LogPosition;
import io.tidemark.protocol.model.Membership;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a replica is active. A disk restored from an old copy passes every checksum, so a started replica
 * counts toward no quorum until it has proof that it has forgotten nothing that matters: a matching durability marker,
 * a committed rejoin entry, or the first entry of a leader that every voter elected.
 */
final class RestartGuard {
  private static final long NONE = Long.MAX_VALUE;

  /**
   * What the markers showed about the disk when this run started.
   *
   * @param removed whether the log had left this node, or gained voters that the disk lacks
   * @param ofOtherActivation whether the disk's entries are not from the node's last activation
   */
  private record MarkerEvidence(boolean removed, boolean ofOtherActivation) {}

  private final ConsensusConfig config;
  private final ReplicaHost host;
  private final ReplicaLog log;
  private final ActivationTable activations;
  private final DurabilityMarkerStore durabilityMarkerStore;

  private ActivationState activationState = new Recovering();
  private MarkerEvidence evidence = new MarkerEvidence(false, false);
  /**
   * Whether a durability marker or a leader has shown that the entries of a read replica are of the current history.
   */
  private boolean historyConfirmed;
  /** The nonce of this run, or of the earlier one whose activation it has inherited. */
  private long activationNonce;
  /** The index of the first {@code TERM_START} entry that names this run. It is a proof once it is durable. */
  private long unanimousEntryIndex = NONE;
  /** The index of the first applied {@code REJOIN} entry that names this run. */
  private long committedRejoinIndex = NONE;
  private LogPosition markedCommit = LogPosition.START;
  private @Nullable DurabilityMarker writtenDurabilityMarker;

  RestartGuard(ConsensusConfig config, ReplicaHost host, ReplicaLog log, ActivationTable activations,
      DurabilityMarkerStore durabilityMarkerStore) {
    this.config = config;
    this.host = host;
    this.log = log;
    this.activations = activations;
    this.durabilityMarkerStore = durabilityMarkerStore;
    activationNonce = config.nonce();
  }

  /** Examines the durability marker. {@code founding} is true only in the first run of a voter of a new log. */
  void start(boolean founding) {
    Optional<DurabilityMarker> durabilityMarker =
        durabilityMarkerStore.readDurabilityMarker().filter(this::matchesDisk);
    if (founding) {
      activationNonce = Activation.FOUNDING.nonce();
      acceptProof(ReplicaEvent.ACTIVE_BY_FOUNDING);
    } else if (durabilityMarker.isPresent()) {
      LogPosition commit = durabilityMarker.get().commit();
      log.advanceCommit(new CommitPoint(commit), commit);
      activationNonce = durabilityMarker.get().activationNonce();
      acceptProof(ReplicaEvent.ACTIVE_BY_WITNESS);
    } else {
      recordRollback();
      host.reportEvent(ReplicaEvent.RECOVERING, describeMissingProof());
    }
    if (log.getHardState().copyCount() != durabilityMarkerStore.getCopyCount()) {
      log.saveHardState(log.getHardState().withCopyCount(durabilityMarkerStore.getCopyCount()));
    }
  }

  boolean isActive() {
    return activationState instanceof Active || activationState instanceof Trusted;
  }

  /** Returns whether the replica's votes say nothing about what was committed. */
  boolean isVoteLost() {
    return log.getHardState().lost() || isRemoved();
  }

  /**
   * Returns whether the disk is from before the node's removal or another voter's addition. A catalog does not
   * disprove that change, because it may have been restored too.
   */
  boolean isRemoved() {
    return evidence.removed() && !isActive();
  }

  /**
   * Returns whether the disk may be from a history that a restore of all nodes has discarded. Unlike the terms, this
   * evidence depends on no clock.
   */
  boolean mayBeOfOtherHistory() {
    return evidence.ofOtherActivation() && lacksProof() && unanimousEntryIndex == NONE;
  }

  boolean isRevoked() {
    return activationState instanceof Revoked;
  }

  boolean hasProof(ReplicaEvent event) {
    return activationState.getProof() == event;
  }

  private boolean lacksProof() {
    return !isActive() && activationState.getProof() == null;
  }

  /** Returns what the replica's peers compare with their {@link ActivationTable}. */
  Activation getActivation() {
    Activation stored = log.getHardState().getActivation(config.nodeId());
    return stored.nonce() == activationNonce ? stored : new Activation(activationNonce, 0, 0);
  }

  Optional<LogRequest.Control> getTrustDecision() {
    return Optional.ofNullable(activationState.getTrust()).map(DiskTrust::getDecision);
  }

  /** Returns false if the replica is trusted, and knows of a voter with a more complete log than the candidate's. */
  boolean permitsCandidate(LogPosition candidateLast) {
    DiskTrust trust = activationState.getTrust();
    return trust == null || trust.isSatisfiedBy(candidateLast);
  }

  /** Records that a voter's log ends at {@code last}. */
  void onVoterPosition(LogPosition last) {
    DiskTrust trust = activationState.getTrust();
    if (trust != null) {
      trust.raiseRequiredPosition(last);
    }
  }

  /** Returns whether only missing snapshots keep the replica from becoming active. */
  boolean isWaitingForSnapshots() {
    return lacksProof() && log.getWatermarks().getDurable().getIndex() >= committedRejoinIndex;
  }

  /** Must precede the append, so that a disk which holds the entry also holds its activations. */
  void prepareAppend(Entry entry) {
    EntryType type = entry.header().type();
    if (type != EntryType.TERM_START && type != EntryType.REJOIN) {
      return;
    }
    ActivationPayload list = ActivationPayload.decode(entry);
    writeInactiveDurabilityMarker(0);
    if (!isActive() && list.nonces().contains(config.nonce())) {
      // A leader of release 1 names only the nonce.
      storeOwnActivation(entry.header().getPosition());
      if (type == EntryType.TERM_START) {
        unanimousEntryIndex = Math.min(unanimousEntryIndex, entry.getIndex());
      }
    }
    mergeActivations(list.activations());
    if (unanimousEntryIndex == entry.getIndex()) {
      replaceMembershipIfDiscarded(entry);
    }
  }

  /**
   * {@code entry} must be committed, or start a term that this run has voted for. Any other may be from a deposed
   * leader, which lacks a membership that a later term has committed.
   */
  private void replaceMembershipIfDiscarded(Entry entry) {
    if (!isRevoked() && log.getMemberships().isAnnouncedDiscarded(entry.header().term())) {
      ActivationPayload.decode(entry).membership().filter(log.getMemberships().getCommitted()::isNewerThan)
          .ifPresent(this::replaceMembership);
    }
  }

  /** Ends this run, whose membership is of a discarded history. The next one starts with {@code committed}. */
  void replaceMembership(Membership committed) {
    revokeActivation();
    host.setInitialMembership(committed);
    host.restartReplica("its membership is from a history that a restore has discarded; continuing with the leader's");
  }

  void mergeActivations(Map<Integer, Activation> announced) {
    // A kill can leave the old or the new table on the disk, and neither may look restored.
    writeInactiveDurabilityMarker(0);
    activations.mergeActivations(announced);
    restartIfSuperseded();
  }

  void onEntryApplied(Entry entry) {
    if (entry.header().type() == EntryType.TERM_START || entry.header().type() == EntryType.REJOIN) {
      replaceMembershipIfDiscarded(entry);
    }
    if (!isActive() && entry.header().type() == EntryType.REJOIN
        && ActivationPayload.decode(entry).nonces().contains(config.nonce())) {
      committedRejoinIndex = Math.min(committedRejoinIndex, entry.getIndex());
    }
  }

  /**
   * Must precede the removal of the entries after {@code lastKept}, so that the disk always matches the durability
   * marker.
   */
  void prepareTruncation(LogPosition lastKept) {
    log.limitDurable(lastKept);
    if (unanimousEntryIndex > lastKept.index()) {
      unanimousEntryIndex = NONE;
    }
    writeDurabilityMarker();
  }

  /**
   * Activates the replica if it has its proof, and updates the durability marker. Must precede any report of a flush.
   */
  void refresh() {
    switch (activationState) {
      case Active _ -> {
        forgetRollbackIfCommitted();
        writeDurabilityMarker();
      }
      case Trusted trusted -> endTrustIfSettled(trusted.trust());
      case Proven proven -> activateIfFaultCleared(proven.proof());
      case Recovering _ -> acceptEntryProofIfDurable();
      case Revoked _ -> {
      }
    }
  }

  private void acceptEntryProofIfDurable() {
    if (log.getWatermarks().getDurable().getIndex() >= unanimousEntryIndex) {
      acceptEntryProof(ReplicaEvent.ACTIVE_BY_UNANIMOUS_ELECTION);
    } else if (isWaitingForSnapshots() && host.holdsRequiredSnapshots()) {
      acceptEntryProof(ReplicaEvent.ACTIVE_BY_REJOIN);
    }
  }

  boolean isHistoryConfirmed() {
    return historyConfirmed;
  }

  /**
   * A read replica has no activation of its own, so its durability marker names those of the voters. It gets that
   * durability marker once it holds a committed entry of a live leader's term, and therefore only entries of that
   * leader's log.
   */
  void refreshReadReplicaDurabilityMarker(boolean hasLeader) {
    historyConfirmed |= hasLeader && log.getCommittedPrefix().term() == log.getTerm();
    if (historyConfirmed && log.getHardState().activations().equals(log.getDurableHardState().activations())) {
      writeInactiveDurabilityMarker(hashActivations());
    }
  }

  /** Must precede a vote's change of the activations. Clears a read replica's hash, but keeps a voter's nonce. */
  void clearDurabilityMarkerHash() {
    long hash = hashActivations();
    if (hash != log.getHardState().getActivation(config.nodeId()).nonce()
        && durabilityMarkerStore.readDurabilityMarker()
            .filter(durabilityMarker -> durabilityMarker.activationNonce() == hash).isPresent()) {
      writeInactiveDurabilityMarker(0);
    }
  }

  /** Activates the replica on an operator's word, or replaces the {@code requiredPosition} of an earlier call. */
  void trustDisk(LogRequest.Control decision, LogPosition requiredPosition) {
    DiskTrust trust = activationState.getTrust();
    if (trust != null) {
      trust.setRequiredPosition(requiredPosition);
    } else if (!isActive() && !isRevoked()) {
      activate(new Trusted(new DiskTrust(decision, requiredPosition), activationState.getProof()),
          ReplicaEvent.ACTIVE_BY_TRUST);
    }
  }

  void onTrustRecorded() {
    DiskTrust trust = activationState.getTrust();
    if (trust != null) {
      trust.markRecorded();
      host.requestDrain();
    }
  }

  /** Ends the replica's part in quorums and reads for the rest of this run, and keeps the next from inheriting it. */
  void revokeActivation() {
    if (activationState.hasActiveMarker()) {
      durabilityMarkerStore.writeDurabilityMarker(DurabilityMarker.UNPROVEN);
    }
    if (!isRevoked()) {
      activationState = new Revoked(activationState);
    }
  }

  private void restartIfSuperseded() {
    if (activationState.hasActiveMarker()
        && log.getHardState().getActivation(config.nodeId()).nonce() != activationNonce) {
      revokeActivation();
      host.restartReplica("a later run of this node has rejoined the log; the replica must rejoin too");
    }
  }

  private void writeInactiveDurabilityMarker(long nonce) {
    if (activationState instanceof Recovering && !evidence.ofOtherActivation()) {
      storeDurabilityMarker(createInactiveDurabilityMarker(log.getHardState().rollback(), nonce));
    }
  }

  /** Returns a durability marker that activates no disk, and keeps the evidence of a rollback or removal. */
  private DurabilityMarker createInactiveDurabilityMarker(Optional<LogPosition> rollback, long nonce) {
    return rollback.map(end -> DurabilityMarker.createRollback(end, nonce, evidence.removed()))
        .orElse(new DurabilityMarker(0, false, LogPosition.START, LogPosition.START, nonce,
            DurabilityMarker.State.UNPROVEN));
  }

  /** Never returns 0. */
  private long hashActivations() {
    return log.getDurableHardState().activations().values().stream().mapToLong(Activation::nonce).sum() | 1;
  }

  /** The durability marker keeps the evidence through another restore, and the hard state keeps it through a reboot. */
  private void recordRollback() {
    HardState state = log.getHardState();
    Optional<LogPosition> rollback = durabilityMarkerStore.readDurabilityMarker()
        .filter(durabilityMarker -> durabilityMarker.state() != DurabilityMarker.State.UNPROVEN)
        .map(durabilityMarker -> durabilityMarker.durable().chooseNewer(state.rollback().orElse(LogPosition.START)))
        .or(state::rollback).or(() -> Optional.of(LogPosition.START)
            .filter(_ -> !state.lost() && state.copyCount() < durabilityMarkerStore.getCopyCount()));
    boolean removed = durabilityMarkerStore.readDurabilityMarker()
        .filter(durabilityMarker -> durabilityMarker.state() == DurabilityMarker.State.REMOVED).isPresent();
    Optional<PersistentMarker> marker = durabilityMarkerStore.readPersistentMarker()
        .filter(stored -> stored.isAheadOf(state.term(), log.getTail().position()));
    if (marker.isPresent()) {
      rollback = Optional.of(marker.get().durable().chooseNewer(rollback.orElse(LogPosition.START)));
      removed |= marker.get().removed()
          || !log.getMembership().listMembers(Membership.Role.VOTER).containsAll(marker.get().voters());
    }
    long lastNonce = durabilityMarkerStore.readDurabilityMarker()
        .filter(durabilityMarker -> log.getTail().getIndex() > 0
            && !(state.lost() && durabilityMarker.state() == DurabilityMarker.State.ACTIVE))
        .map(DurabilityMarker::activationNonce).orElse(0L);
    boolean ofOtherActivation =
        lastNonce != 0 && lastNonce != state.getActivation(config.nodeId()).nonce() && lastNonce != hashActivations();
    evidence = new MarkerEvidence(removed, ofOtherActivation);
    historyConfirmed = log.getTail().getIndex() == 0 || lastNonce == hashActivations();
    durabilityMarkerStore.writeDurabilityMarker(createInactiveDurabilityMarker(rollback, lastNonce));
    if (!rollback.equals(state.rollback())) {
      log.saveHardState(state.withRollback(rollback).withRestoredLast(log.getTail().position()));
    }
  }

  /** If the first leader after a restore of all nodes fails early, the next election must still see that restore. */
  private void forgetRollbackIfCommitted() {
    HardState state = log.getHardState();
    if (state.rollback().isPresent() && log.getCommittedPrefix().term() >= getActivation().term()) {
      log.saveHardState(state.withRollback(Optional.empty()));
    }
  }

  private String describeMissingProof() {
    if (log.getHardState().lost()) {
      return "the replica started without its state; it copies the log from its peers before it counts toward quorums";
    }
    return (log.getHardState().isRolledBack()
        ? "the witness or marker shows that the disk was restored or damaged"
        : "no witness of this boot matches the disk") + "; the replica counts toward quorums once a leader confirms it";
  }

  /** A trusted disk becomes an ordinary active one once the decision is committed and it has caught up. */
  private void endTrustIfSettled(DiskTrust current) {
    LogPosition durable = log.getWatermarks().getDurable().position();
    if (!current.isRecorded() || !current.isSatisfiedBy(durable)) {
      return;
    }
    if (log.getHardState().getActivation(config.nodeId()).nonce() != activationNonce) {
      storeOwnActivation(new LogPosition(durable.index(), log.getTerm(), durable.endOffset()));
    }
    // After a kill, the witness would mark the settled disk as rolled back. Until the flush, the disk has that mark.
    storeDurabilityMarker(DurabilityMarker.UNPROVEN);
    clearFault();
    if (log.getHardState().equals(log.getDurableHardState())) {
      activationState = new Active(activationState.getProof());
      restartIfSuperseded();
      writeDurabilityMarker();
    }
  }

  private void storeOwnActivation(LogPosition position) {
    activations
        .mergeActivations(Map.of(config.nodeId(), new Activation(config.nonce(), position.term(), position.index())));
  }

  /**
   * The durability marker is not written between the proof and the activation, although the table of activations can
   * change. It must therefore not keep a former read replica's hash of that table.
   */
  private void acceptEntryProof(ReplicaEvent event) {
    writeInactiveDurabilityMarker(0);
    acceptProof(event);
  }

  private void acceptProof(ReplicaEvent event) {
    activationState = new Proven(event, log.getHardState().lost() && log.getHardState().isRolledBack());
    restartIfSuperseded();
    if (!isRevoked()) {
      activateIfFaultCleared(event);
    }
  }

  /**
   * Activates the replica once its disk no longer marks it as faulty. Otherwise a learner could become a voter and be
   * lost again after a crash, in addition to the minority of voters that may be faulty.
   */
  private void activateIfFaultCleared(ReplicaEvent event) {
    // After a kill, the marker of a removal or an erased disk would mark the completed disk as rolled back.
    writeDurabilityMarker();
    clearFault();
    if (!log.getDurableHardState().isFaulty()) {
      activate(new Active(event), event);
    }
  }

  private void clearFault() {
    if (log.getHardState().isFaulty()) {
      log.saveHardState(log.getHardState().withoutFault());
    }
  }

  private void activate(ActivationState nextState, ReplicaEvent event) {
    activationState = nextState;
    restartIfSuperseded();
    if (isRevoked()) {
      return;
    }
    writeDurabilityMarker();
    host.reportEvent(event, "the replica counts toward quorums; it is durable to offset "
        + log.getWatermarks().getDurable().position().endOffset());
    host.requestDrain();
  }

  private boolean matchesDisk(DurabilityMarker durabilityMarker) {
    HardState state = log.getDurableHardState();
    boolean isSameHistory = durabilityMarker.state() == DurabilityMarker.State.ACTIVE
        && durabilityMarker.activationNonce() == state.getActivation(config.nodeId()).nonce();
    boolean remembersVote = state.term() > durabilityMarker.term()
        || (state.term() == durabilityMarker.term() && (state.voted() || !durabilityMarker.voted()));
    boolean holdsEntries = durabilityMarker.durable().index() <= log.getCommittedPrefix().index()
        || log.contains(durabilityMarker.durable());
    return isSameHistory && !state.isFaulty() && remembersVote && holdsEntries;
  }

  private void writeDurabilityMarker() {
    if (!activationState.hasActiveMarker()) {
      return;
    }
    LogPosition durable = log.getWatermarks().getDurable().position();
    // A commit point must not outlive the term that announced it, or an older leader could contradict it after a
    // restart. While a checkpoint is being installed, the durable point still belongs to the replaced log.
    if (log.isTermDurable() && durable.index() >= log.getSegments().getFirstStart().getIndex()) {
      markedCommit = log.getCommittedPrefix().min(durable);
    }
    HardState state = log.getDurableHardState();
    storeDurabilityMarker(
        new DurabilityMarker(state.term(), state.voted(), durable, markedCommit, activationNonce,
            DurabilityMarker.State.ACTIVE));
  }

  private void storeDurabilityMarker(DurabilityMarker durabilityMarker) {
    if (!durabilityMarker.equals(writtenDurabilityMarker)) {
      durabilityMarkerStore.writeDurabilityMarker(durabilityMarker);
      writtenDurabilityMarker = durabilityMarker;
      if (durabilityMarker.state() == DurabilityMarker.State.ACTIVE) {
        durabilityMarkerStore
            .writePersistentMarker(new PersistentMarker(durabilityMarker.durable(), durabilityMarker.commit(),
                log.getMemberships().getCommitted().voters(), false));
      }
    }
  }
}
