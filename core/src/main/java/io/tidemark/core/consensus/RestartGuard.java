package io.tidemark.core.consensus;

import io.tidemark.core.log.Entry;
import io.tidemark.core.log.EntryType;
import io.tidemark.core.log.HardState;
import io.tidemark.core.log.Witness;
import io.tidemark.core.log.WitnessStore;
import io.tidemark.core.watermark.CommitPoint;
import io.tidemark.protocol.model.LogPosition;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a replica is active. A disk restored from an old copy passes every checksum, so a started replica
 * counts toward no quorum until it has proof that it has forgotten nothing that matters: a matching witness, a
 * committed rejoin entry, or the first entry of a leader that every voter elected.
 */
final class RestartGuard {
  private static final long NONE = Long.MAX_VALUE;

  private final ConsensusConfig config;
  private final ReplicaHost host;
  private final ReplicaLog log;
  private final WitnessStore witnessStore;

  private boolean active;
  /** The proof that the replica has, until it is active. */
  private @Nullable ReplicaEvent proof;
  /** A witness would carry the trust into the next run, which does not know that it has yet to be recorded. */
  private boolean trustUnrecorded;
  private long unanimousEntryIndex = NONE;
  private long committedRejoinIndex = NONE;
  private LogPosition witnessedCommit = LogPosition.START;
  private @Nullable Witness writtenWitness;

  RestartGuard(ConsensusConfig config, ReplicaHost host, ReplicaLog log, WitnessStore witnessStore) {
    this.config = config;
    this.host = host;
    this.log = log;
    this.witnessStore = witnessStore;
  }

  /** Examines the witness. {@code founding} is true only in the run for which the log was created. */
  void start(boolean founding) {
    Optional<Witness> witness = witnessStore.readWitness().filter(this::matchesDisk);
    if (founding) {
      activate(ReplicaEvent.ACTIVE_BY_FOUNDING);
    } else if (witness.isPresent()) {
      LogPosition commit = witness.get().commit();
      log.advanceCommit(new CommitPoint(commit), commit);
      activate(ReplicaEvent.ACTIVE_BY_WITNESS);
    } else {
      witnessStore.clearWitness();
      host.reportEvent(ReplicaEvent.RECOVERING, log.getHardState().lost()
          ? "the replica started without its state; it copies the log from its peers before it counts toward quorums"
          : "no witness of this boot matches the disk; the replica counts toward quorums once a leader confirms it");
    }
  }

  boolean isActive() {
    return active;
  }

  /** Returns whether only missing snapshots keep the replica from becoming active. */
  boolean isWaitingForSnapshots() {
    return !active && proof == null && log.getWatermarks().getDurable().getIndex() >= committedRejoinIndex;
  }

  void onEntryAppended(Entry entry) {
    if (!active && entry.header().type() == EntryType.TERM_START && NonceList.names(entry, config.nonce())) {
      unanimousEntryIndex = Math.min(unanimousEntryIndex, entry.getIndex());
    }
  }

  void onEntryApplied(Entry entry) {
    if (!active && entry.header().type() == EntryType.REJOIN && NonceList.names(entry, config.nonce())) {
      committedRejoinIndex = Math.min(committedRejoinIndex, entry.getIndex());
    }
  }

  /** Must precede the removal of the entries after {@code lastKept}, so that the disk always matches the witness. */
  void prepareTruncation(LogPosition lastKept) {
    log.limitDurable(lastKept);
    if (unanimousEntryIndex > lastKept.index()) {
      unanimousEntryIndex = NONE;
    }
    writeWitness();
  }

  /** Activates the replica if it has its proof, and updates the witness. Must precede any report of a flush. */
  void refresh() {
    if (active) {
      writeWitness();
    } else if (proof != null) {
      acceptProof(proof);
    } else if (log.getWatermarks().getDurable().getIndex() >= unanimousEntryIndex) {
      acceptProof(ReplicaEvent.ACTIVE_BY_UNANIMOUS_ELECTION);
    } else if (isWaitingForSnapshots() && host.holdsRequiredSnapshots()) {
      acceptProof(ReplicaEvent.ACTIVE_BY_REJOIN);
    }
  }

  /** Activates the replica on an operator's word. */
  void trustDisk() {
    if (!active) {
      trustUnrecorded = true;
      activate(ReplicaEvent.ACTIVE_BY_TRUST);
    }
  }

  void onTrustRecorded() {
    trustUnrecorded = false;
    host.requestDrain();
  }

  /**
   * Activates the replica once its disk no longer marks it as lost. Otherwise a learner could become a voter and be
   * lost again after a crash, in addition to the minority of voters that may be faulty.
   */
  private void acceptProof(ReplicaEvent event) {
    proof = event;
    clearLostFlag();
    if (!log.getDurableHardState().lost()) {
      activate(event);
    }
  }

  private void clearLostFlag() {
    HardState state = log.getHardState();
    if (state.lost()) {
      log.saveHardState(new HardState(state.term(), state.voted(), false));
      host.requestDrain();
    }
  }

  private void activate(ReplicaEvent event) {
    active = true;
    clearLostFlag();
    writeWitness();
    host.reportEvent(event, "the replica counts toward quorums; it is durable to offset "
        + log.getWatermarks().getDurable().position().endOffset());
    host.requestDrain();
  }

  private boolean matchesDisk(Witness witness) {
    HardState state = log.getDurableHardState();
    boolean remembersVote = state.term() > witness.term()
        || (state.term() == witness.term() && (state.voted() || !witness.voted()));
    boolean holdsEntries = witness.durable().index() <= log.getCommittedPrefix().index()
        || log.contains(witness.durable());
    return !state.lost() && remembersVote && holdsEntries;
  }

  private void writeWitness() {
    if (!active || trustUnrecorded) {
      return;
    }
    LogPosition durable = log.getWatermarks().getDurable().position();
    // A commit point must not outlive the term that announced it, or an older leader could contradict it after a
    // restart. While a checkpoint is being installed, the durable point still belongs to the replaced log.
    if (log.isTermDurable() && durable.index() >= log.getSegments().getFirstStart().getIndex()) {
      witnessedCommit = log.getCommittedPrefix().min(durable);
    }
    HardState state = log.getDurableHardState();
    Witness witness = new Witness(state.term(), state.voted(), durable, witnessedCommit);
    if (!witness.equals(writtenWitness)) {
      witnessStore.writeWitness(witness);
      writtenWitness = witness;
    }
  }
}
