/* Crashes, disk faults and the ways to become ACTIVE. */

#define PROCESS_CRASH 0 /* The witness and any prefix of the disk queue survive. */
#define POWER_LOSS 1    /* The witness is erased. */
#define ROLLBACK 2      /* The disk is replaced by an earlier copy. */
#define EMPTY_DISK 3
#define SUPERSEDED_RUN 4 /* The founding run returns, with a disk and a witness that match. Needs SUPERSEDED_RUNS. */

#ifndef FAULTS
#define FAULTS 15 /* Bit mask of the faults above that can occur. */
#endif

#ifdef MAX_RESTARTS
#define can_restart (restart_count < MAX_RESTARTS)
#else
#define can_restart true
#endif
#define can_lose_state (count_bits(faulty_voters | get_bit(_pid)) <= MAX_FAULTY)

/* Chooses how much of the disk queue reached the disk without its completion being seen. */
inline choose_surviving_writes() {
  if
  :: skip
#if DISK != SYNCHRONOUS
  :: has_queued_writes(self) -> copy_image(self.disk, self.memory)
  :: !is_prefix(self.disk.log, self.memory.log) -> /* The truncation, but not the entries after it. */
     d_step {
       position = get_common_length(self.disk.log, self.memory.log);
       copy_image(self.disk, self.memory);
       self.disk.log = get_prefix(self.disk.log, position)
     }
#endif
#if DISK == PIPELINED
  :: is_flushing -> copy_image(self.disk, self.batch)
#endif
  fi
}

inline erase_disk(is_lost) {
  self.disk.log = 0;
  self.disk.term = 0;
  self.disk.voted = false;
  self.disk.lost = is_lost
}

inline choose_log_prefix(minimum_length) {
  do
  :: get_length(self.disk.log) > minimum_length ->
     self.disk.log = get_prefix(self.disk.log, get_length(self.disk.log) - 1)
  :: break
  od
}

#if defined(SCENARIO) || defined(ENUMERATE_COPIES)
/* Chooses any prefix of the log, with any earlier hard state that is not older than its last entry. */
inline choose_disk_copy() {
  choose_log_prefix(0);
  do
  :: self.disk.term > get_last_term(self.disk.log) -> self.disk.term--; self.disk.voted = (self.disk.term > 0)
  :: self.disk.voted -> self.disk.voted = false
  :: break
  od
}
#else
/*
 * Two choices stand for every earlier copy and every cut tail. A copy that the witness rejects is equivalent to the
 * copy taken at creation, followed by delayed appends and failed campaigns. A copy that the witness may accept has at
 * least the witnessed hard state and index; its log is any prefix of any leader's log, whether or not this replica ever
 * held it.
 */
inline choose_disk_copy() {
  if
  :: erase_disk(false)
  :: self.witness.term > 0 ->
     select (argument : 1 .. MAX_TERM);
     self.disk.log = leader_log[get_min(argument, self.witness.term)];
     self.disk.term = self.witness.term;
     self.disk.voted = self.witness.voted;
     self.disk.lost = false;
     choose_log_prefix(self.witness.index)
  fi
}
#endif

inline restart_process(fault) {
#ifdef MAX_RESTARTS
  restart_count++;
#endif
  if
  :: fault >= ROLLBACK -> faulty_voters = faulty_voters | get_bit(_pid)
  :: fault == POWER_LOSS -> self.witness.present = false
  :: else -> check_property(INTACT_RESTART_IS_ACTIVE,
       !self.is_active || is_trusted(self) || self.disk.lost || matches_witness)
  fi;
  for (peer : 0 .. VOTERS - 1) {
#ifdef COLD_START
    evidence_holders[_pid] = evidence_holders[_pid] |
      (get_common_length(self.memory.log, replicas[peer].disk.log) > get_length(self.disk.log)) << peer;
#endif
#ifdef SUPERSEDED_RUNS
    replicas[peer].informed_voters = replicas[peer].informed_voters & ~((fault >= ROLLBACK) << _pid);
#endif
    replicas[peer].targets = replicas[peer].targets & ~get_bit(_pid)
  }
  drop_pending_votes();
  become_follower(self);
  self.rejoin_entries = 0;
  self.unanimous_terms = 0;
#ifdef TRUSTED_DISKS
  self.required_rank = 0;
#endif
#ifdef SUPERSEDED_RUNS
  if
  :: fault == SUPERSEDED_RUN -> clear_witness(); self.witness.present = true; self.is_founding_run = true
  :: else
  fi;
#endif
  if
#ifndef PLAIN_RAFT
  :: matches_witness ->
     check_property(REACH_WITNESS_ACCEPTS_COPY, fault != ROLLBACK || self.disk.log == self.memory.log);
     self.is_active = true;
     self.commit_index = self.witness.commit_index;
#ifdef SUPERSEDED_RUNS
     /* A superseded run stays faulty until it has rejoined. */
     faulty_voters = faulty_voters & ~(!(self.is_founding_run && self.has_rejoined) << _pid)
#else
     faulty_voters = faulty_voters & ~get_bit(_pid)
#endif
#endif
  :: else ->
#ifdef SUPERSEDED_RUNS
     self.is_founding_run = false;
#endif
#ifdef ROLLBACK_EVIDENCE
     self.rollback_rank =
       get_max(self.rollback_rank, self.witness.present * (8 * self.witness.entry_term + self.witness.index + 1));
#endif
     clear_witness();
     self.commit_index = 0;
#ifdef PLAIN_RAFT
     self.is_active = true
#else
     self.is_active = false
#endif
  fi;
  copy_image(self.memory, self.disk);
  flush_all(self)
}

inline activate_replica(replica) {
  replica.is_active = true;
  replica.memory.lost = false;
#ifdef ROLLBACK_EVIDENCE
  replica.rollback_rank = 0;
#endif
  replica.rejoin_entries = 0;
  replica.unanimous_terms = 0
}

#ifdef REJOIN_BEFORE_COMMIT
#define is_rejoin_committed true
#else
#define is_rejoin_committed (position <= replicas[voter].commit_index)
#endif

#ifdef REJOIN_BEFORE_FLUSH
#define get_rejoin_limit get_length(replicas[voter].memory.log)
#else
#define get_rejoin_limit replicas[voter].durable_index
#endif

/*
 * Makes `voter` ACTIVE if it durably holds a committed rejoin entry, or the first entry of a unanimous win, with its
 * nonce.
 */
inline activate_on_proof() {
  for (position : 1 .. get_rejoin_limit) {
    scratch_term = get_entry_term(replicas[voter].memory.log, position);
    if
    :: has_bit(replicas[voter].unanimous_terms, scratch_term) ||
       ((replicas[voter].rejoin_entries & get_entry_bit(scratch_term, position)) && is_rejoin_committed) ->
       if
       :: has_bit(replicas[voter].unanimous_terms, scratch_term) ->
          check_property(REACH_UNANIMOUS_ACTIVATION, !has_bit(faulty_voters, voter))
       :: else -> check_property(REACH_REJOIN, !has_bit(faulty_voters, voter))
       fi;
#ifdef SUPERSEDED_RUNS
       replicas[voter].has_rejoined = true;
#endif
       activate_replica(replicas[voter]);
       faulty_voters = faulty_voters & ~get_bit(voter);
       has_changed = true
    :: else
    fi
  }
}

#ifdef TRUSTED_DISKS
/* The operator trusts this disk while every voter is reachable. */
inline trust_disk() {
  for (peer : 0 .. VOTERS - 1) {
    self.required_rank = get_max(self.required_rank, get_log_rank(replicas[peer].memory.log) + 1);
    self.memory.term = get_max(self.memory.term, replicas[peer].memory.term)
  }
  self.memory.voted = true;
  drop_pending_votes();
  become_follower(self);
  self.is_active = true
}

/* The decision counts as recorded at once, so the trust ends as early as it can. */
inline end_trust_if_settled() {
  if
  :: is_trusted(replicas[voter]) && get_log_rank(replicas[voter].disk.log) + 1 >= replicas[voter].required_rank ->
     replicas[voter].required_rank = 0;
     activate_replica(replicas[voter]);
     faulty_voters = faulty_voters & ~get_bit(voter);
     has_changed = true
  :: else
  fi
}
#endif

#ifdef COLD_START
/* The rejected rule: trust the disk if a majority, which may be all that is reachable, has no evidence of a loss. */
#define can_cold_start \
  (!self.is_active && !self.memory.lost && VOTERS - count_bits(evidence_holders[_pid] & ~get_bit(_pid)) >= MAJORITY)
#endif
