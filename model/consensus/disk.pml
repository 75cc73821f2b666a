/* The FIFO disk queue and the witness. */

#define is_same_image(a, b) (a.log == b.log && a.term == b.term && a.voted == b.voted && a.lost == b.lost)
#define has_queued_writes(replica) \
  (!is_same_image(replica.memory, replica.disk) || replica.durable_index < get_length(replica.memory.log))

inline flush_all(replica) {
  copy_image(replica.disk, replica.memory);
  replica.durable_index = get_length(replica.memory.log);
#if DISK == PIPELINED
  copy_image(replica.batch, replica.memory);
  replica.batch_index = replica.durable_index
#endif
}

#if DISK == PIPELINED
#define is_flushing (!is_same_image(self.batch, self.disk) || self.batch_index != self.durable_index)

inline begin_flush() {
  copy_image(self.batch, self.memory);
  self.batch_index = get_length(self.memory.log)
}

inline complete_flush() {
  copy_image(self.disk, self.batch);
  self.durable_index = self.batch_index
}
#endif

/* Called before the log is cut to kept_length entries. The witness follows durable_index in the same step. */
inline lower_durable_index(kept_length) {
  self.durable_index = get_min(self.durable_index, kept_length);
#ifndef ACCEPT_STALE_FLUSH
  self.batch_index = get_min(self.batch_index, kept_length)
#endif
}

inline write_witness(replica) {
  replica.witness.present = true;
  replica.witness.term = replica.disk.term;
#ifndef WITNESS_OMITS_VOTE
  replica.witness.voted = replica.disk.voted;
#endif
#ifdef WITNESS_NOT_LOWERED
  if
  :: replica.durable_index < replica.witness.index && has_queued_writes(replica)
  :: else ->
#endif
  replica.witness.index = replica.durable_index;
  replica.witness.entry_term = get_entry_term(replica.memory.log, replica.durable_index);
#ifdef WITNESS_NOT_LOWERED
  fi;
#endif
  /* A commit index learned in a term that is not yet durable must not outlive that term. */
  if
#ifndef WITNESS_COMMIT_AHEAD_OF_TERM
  :: replica.memory.term != replica.disk.term ->
     replica.witness.commit_index = get_min(replica.witness.commit_index, replica.durable_index)
#endif
  :: else -> replica.witness.commit_index = get_min(replica.commit_index, replica.durable_index)
  fi
}

inline clear_witness() {
  self.witness.present = false;
  self.witness.term = 0;
  self.witness.voted = false;
  self.witness.index = 0;
  self.witness.entry_term = 0;
  self.witness.commit_index = 0
}

#ifdef WITNESS_OMITS_ENTRY_TERM
#define holds_witnessed_entry (get_length(self.disk.log) >= self.witness.index)
#else
#define holds_witnessed_entry (get_entry_term(self.disk.log, self.witness.index) == self.witness.entry_term)
#endif

/* A state checkpoint can cover any committed prefix on the disk, so the model assumes the longest. */
#define has_checkpoint_at_witness (get_common_length(self.disk.log, committed_log) >= self.witness.index)

#define matches_witness \
  (self.witness.present && !self.disk.lost && get_vote_rank(self.disk) >= get_vote_rank(self.witness) \
   && (holds_witnessed_entry || has_checkpoint_at_witness))
