/* Appends, durable reports, commit and the ReadIndex barrier. */

#define can_append (self.role == LEADER && get_length(self.memory.log) < MAX_INDEX)

/* Every entry is also a rejoin entry for every RECOVERING process, which includes the schedules where only some are. */
inline append_entry() {
  position = get_length(self.memory.log) + 1;
  self.memory.log = self.memory.log | (self.memory.term << (3 * (position - 1)));
  leader_log[self.memory.term] = self.memory.log;
  for (peer : 0 .. VOTERS - 1) {
    if
    :: !replicas[peer].is_active ->
#ifdef SUPERSEDED_RUNS
       replicas[peer].naming_entries = replicas[peer].naming_entries | get_entry_bit(self.memory.term, position);
#endif
       replicas[peer].rejoin_entries = replicas[peer].rejoin_entries | get_entry_bit(self.memory.term, position)
    :: else
    fi
  }
  skip /* Spin rejects a d_step that ends with a loop. */
}

#define can_receive(sender_term) \
  (sender_term <= MAX_TERM && has_bit(elected_terms, sender_term) && sender_term >= self.memory.term \
   && (sender_term > self.memory.term || !is_prefix(leader_log[sender_term], self.memory.log)))

/* The first message of a term only raises the term. Each later one stores one entry, replacing a conflicting suffix. */
inline receive_append(sender_term) {
  if
  :: sender_term > self.memory.term -> observe_term(sender_term)
  :: else ->
     become_follower(self);
     matched_index = get_common_length(self.memory.log, leader_log[sender_term]);
     lower_durable_index(matched_index);
     self.memory.log = get_prefix(leader_log[sender_term], matched_index + 1)
  fi
}

#define get_checkpoint_log get_prefix(leader_log[self.memory.term], leader_commit[self.memory.term])
#define can_install_checkpoint (!is_prefix(get_checkpoint_log, self.memory.log))

/* Replaces the whole log by the leader's committed prefix in one atomic write. */
inline install_checkpoint() {
  become_follower(self);
#ifdef INSTALL_RESETS_WITNESS
  matched_index = 0;
#else
  matched_index = get_common_length(self.memory.log, get_checkpoint_log);
#endif
  lower_durable_index(matched_index);
  self.memory.log = get_checkpoint_log
}

/* The longest match that `voter` can have learned in its term. The real matchedIndex never exceeds it. */
#define get_matched_index get_common_length(replicas[voter].memory.log, leader_log[replicas[voter].memory.term])

inline learn_commit() {
#ifdef COMMIT_PAST_MATCH
  position = get_min(leader_commit[replicas[voter].memory.term], get_length(replicas[voter].memory.log));
#else
  position = get_min(leader_commit[replicas[voter].memory.term], matched_index);
#endif
  replicas[voter].commit_index = get_max(replicas[voter].commit_index, position)
}

#define get_acknowledged(leader, reporter) ((replicas[leader].acknowledged >> (3 * (reporter))) & 7)

#ifdef REPORT_RECEIVED
#define get_reported_index matched_index
#else
#define get_reported_index get_min(replicas[voter].durable_index, matched_index)
#endif

#define is_term_durable (replicas[voter].disk.term == replicas[voter].memory.term)

#ifdef COMMIT_EARLIER_TERM
#define is_committable(leader, index) true
#else
#define is_committable(leader, index) \
  (get_entry_term(replicas[leader].memory.log, index) == replicas[leader].memory.term)
#endif

#ifdef COUNT_RECOVERING_REPORT
#define is_report_counted true
#else
#define is_report_counted is_counted(leader, voter)
#endif

/* The leader keeps a report for its whole term, so reports of an earlier process of `voter` stay counted. */
inline report_durable_index(leader) {
  position = get_reported_index;
  if
  :: replicas[voter].memory.term == replicas[leader].memory.term && is_report_counted && is_term_durable &&
     position > get_acknowledged(leader, voter) && position > replicas[leader].commit_index &&
     is_committable(leader, position) ->
     replicas[leader].acknowledged = replicas[leader].acknowledged & ~(7 << (3 * voter)) | (position << (3 * voter));
     has_changed = true
  :: else
  fi
}

/* Advances the commit index of the leader `voter`. */
inline advance_commit() {
  for (position : replicas[voter].commit_index + 1 .. MAX_INDEX) {
    holder_count = 0;
    for (peer : 0 .. VOTERS - 1) {
      holder_count = holder_count + (get_acknowledged(voter, peer) >= position)
    }
    if
    :: holder_count >= MAJORITY ->
       scratch_log = get_prefix(replicas[voter].memory.log, position);
       check_property(COMMIT_AGREEMENT, is_prefix(scratch_log, committed_log) || is_prefix(committed_log, scratch_log));
       check_property(REACH_COMMIT_WITHOUT_LEADER_DISK, replicas[voter].durable_index >= position);
       committed_log = get_max(committed_log, scratch_log);
       replicas[voter].commit_index = position;
       leader_commit[replicas[voter].memory.term] = position;
       has_changed = true
    :: else
    fi
  }
  /* Reports at or below the commit index have no further effect; clearing them merges equivalent states. */
  for (peer : 0 .. VOTERS - 1) {
    if
    :: get_acknowledged(voter, peer) <= replicas[voter].commit_index ->
       replicas[voter].acknowledged = replicas[voter].acknowledged & ~(7 << (3 * peer))
    :: else
    fi
  }
}

#ifdef READ_BEFORE_OWN_COMMIT
#define can_begin_read true
#else
#define can_begin_read \
  (get_entry_term(replicas[voter].memory.log, replicas[voter].commit_index) == replicas[voter].memory.term)
#endif

#ifdef COUNT_RECOVERING_READ_ACK
#define is_read_ack_counted true
#else
#define is_read_ack_counted is_counted(voter, peer)
#endif

/*
 * The leader `voter` begins a ReadIndex round as soon as its commit index misses a committed entry, and collects every
 * acknowledgement that becomes possible from then on. Acknowledgements depend on the term in memory, not on the disk.
 */
inline collect_stale_read_acks() {
  for (peer : 0 .. VOTERS - 1) {
    if
    :: replicas[voter].commit_index < get_length(committed_log) && can_begin_read && is_read_ack_counted &&
       replicas[peer].memory.term <= replicas[voter].memory.term ->
       replicas[voter].stale_read_acks = replicas[voter].stale_read_acks | get_bit(peer)
    :: else
    fi
  }
  check_property(READ_FRESHNESS, count_bits(replicas[voter].stale_read_acks) < MAJORITY)
}
