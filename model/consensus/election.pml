/* Campaigns and votes. */

inline become_follower(replica) {
  replica.role = FOLLOWER;
  replica.acknowledged = 0;
  replica.stale_read_acks = 0;
  replica.targets = 0;
  replica.pending_votes = 0;
  replica.votes = 0;
  replica.active_votes = 0;
  replica.lost_votes = 0
}

inline drop_pending_votes() {
  for (peer : 0 .. VOTERS - 1) {
    replicas[peer].pending_votes = replicas[peer].pending_votes & ~get_bit(_pid)
  }
}

inline observe_term(observed_term) {
  if
  :: observed_term > self.memory.term ->
#ifndef SEND_OLD_VOTE_AS_ACTIVE
     /*
      * Otherwise a vote granted on an incomplete log could be sent after a later leader has made this replica ACTIVE.
      */
     if
     :: !self.is_active -> drop_pending_votes()
     :: else
     fi;
#endif
     self.memory.term = observed_term;
     self.memory.voted = false;
     become_follower(self)
  :: else
  fi
}

/* A campaign can begin at any time, which includes every campaign that pre-vote and timeouts allow. */
inline begin_campaign() {
  scratch_term = self.memory.term + 1;
  observe_term(scratch_term);
  self.memory.voted = true;
  self.role = CANDIDATE;
  self.targets = get_bit(VOTERS) - 1;
  self.pending_votes = get_bit(_pid);
#ifdef ACCEPT_REPLY_TO_EARLIER_PROCESS
  self.votes = get_sent_votes(_pid) & ~get_bit(_pid);
  self.active_votes = self.votes
#endif
}

#if defined(VOTE_TWICE)
#define may_vote_again(candidate) true
#elif defined(REPEAT_VOTE)
#define may_vote_again(candidate) has_bit(get_sent_votes(candidate), _pid)
#else
#define may_vote_again(candidate) false
#endif

#ifdef RESEND_VOTE_REQUEST
#define is_target(candidate) true
#else
#define is_target(candidate) has_bit(replicas[candidate].targets, _pid)
#endif

#if defined(TRUSTED_DISKS) && !defined(TRUST_WITHOUT_SURVEY)
#define permits_log(log) (get_log_rank(log) + 1 >= self.required_rank)
#else
#define permits_log(log) true
#endif

#define can_grant_vote(candidate) \
  (candidate < VOTERS && permits_log(replicas[candidate].memory.log) \
   && replicas[candidate].role == CANDIDATE && is_target(candidate) && !is_superseded(_pid, candidate) \
   && !has_bit(replicas[candidate].votes | replicas[candidate].pending_votes, _pid) \
   && (replicas[candidate].memory.term > self.memory.term \
       || (replicas[candidate].memory.term == self.memory.term && (!self.memory.voted || may_vote_again(candidate)))) \
   && get_log_rank(replicas[candidate].memory.log) >= get_log_rank(self.memory.log))

inline grant_vote(candidate) {
  observe_term(replicas[candidate].memory.term);
  self.memory.voted = true;
  replicas[candidate].pending_votes = replicas[candidate].pending_votes | get_bit(_pid)
}

#ifdef SEND_VOTE_BEFORE_FLUSH
#define is_vote_sendable(candidate) true
#else
#define is_vote_sendable(candidate) (get_vote_rank(replicas[voter].disk) >= get_vote_rank(replicas[candidate].memory))
#endif

#ifdef COUNT_RECOVERING_VOTE
#define is_vote_active true
#else
#define is_vote_active is_counted(peer, voter)
#endif

/* The restore of all voters, which drops entries on purpose, is in the restore model. */
#ifdef ROLLBACK_EVIDENCE
#define is_vote_lost \
  (replicas[voter].memory.lost || replicas[voter].rollback_rank > get_log_rank(replicas[peer].memory.log) + 1)
#else
#define is_vote_lost replicas[voter].memory.lost
#endif

/* Sends the votes of `voter` that have become durable. A candidate's vote for itself takes the same path. */
inline send_durable_votes() {
  for (peer : 0 .. VOTERS - 1) {
    if
    :: has_bit(replicas[peer].pending_votes, voter) && is_vote_sendable(peer) ->
       replicas[peer].pending_votes = replicas[peer].pending_votes & ~get_bit(voter);
       replicas[peer].votes = replicas[peer].votes | get_bit(voter);
       replicas[peer].active_votes = replicas[peer].active_votes | (is_vote_active << voter);
       replicas[peer].lost_votes = replicas[peer].lost_votes | (is_vote_lost << voter);
#ifdef RECORD_SENT_VOTES
       get_sent_votes(peer) = get_sent_votes(peer) | (is_vote_active << voter)
#endif
    :: else
    fi
  }
}

#define has_fallback_quorum (count_bits(self.votes) >= FALLBACK_QUORUM && count_bits(self.lost_votes) <= MAX_LOST_VOTES)

#define has_spent_vote(target, candidate) \
  (get_vote_rank(replicas[target].memory) >= get_vote_rank(replicas[candidate].memory))

/* Merges equivalent states: forgets targets that can no longer vote, and campaigns that can no longer win. */
inline discard_dead_campaigns() {
#if !defined(VOTE_TWICE) && !defined(RESEND_VOTE_REQUEST) && !defined(RECORD_SENT_VOTES)
  for (voter : 0 .. VOTERS - 1) {
    if
    :: replicas[voter].role == CANDIDATE ->
       granted_votes = replicas[voter].votes | replicas[voter].pending_votes;
       for (peer : 0 .. VOTERS - 1) {
         if
         :: (has_bit(granted_votes, peer) -> replicas[peer].is_active : has_spent_vote(peer, voter)) ->
            replicas[voter].targets = replicas[voter].targets & ~get_bit(peer)
         :: else
         fi
       }
       open_votes = replicas[voter].pending_votes | (replicas[voter].targets & ~granted_votes);
       if
       :: count_bits(granted_votes | open_votes) >= FALLBACK_QUORUM
       :: else ->
          replicas[voter].lost_votes = 0;
          if
          :: count_bits(replicas[voter].active_votes | open_votes) < MAJORITY -> become_follower(replicas[voter])
          :: else
          fi
       fi
    :: else
    fi
  }
#endif
  skip
}

/* leader_log holds one log per term, so a second leader of a term is explored only to report it. */
#define can_win \
  (self.role == CANDIDATE && has_bit(self.votes, _pid) \
   && (count_bits(self.active_votes) >= MAJORITY || has_fallback_quorum) \
   && (is_checked(ELECTION_SAFETY) || !has_bit(elected_terms, self.memory.term)))

inline become_leader() {
  check_property(ELECTION_SAFETY, !has_bit(elected_terms, self.memory.term));
  elected_terms = elected_terms | get_bit(self.memory.term);
  for (peer : 0 .. VOTERS - 1) {
    if
    :: has_fallback_quorum && has_bit(self.votes & self.targets, peer) && !replicas[peer].is_active ->
       replicas[peer].unanimous_terms = replicas[peer].unanimous_terms | get_bit(self.memory.term);
#ifdef SUPERSEDED_RUNS
#ifdef VOTE_OMITS_ACTIVATIONS
       replicas[peer].naming_entries =
         replicas[peer].naming_entries | get_entry_bit(self.memory.term, get_length(self.memory.log) + 1)
#else
       replicas[peer].informed_voters = self.votes & ~get_bit(peer)
#endif
#endif
    :: else
    fi
  }
  become_follower(self);
  self.role = LEADER;
  leader_log[self.memory.term] = self.memory.log;
  leader_commit[self.memory.term] = self.commit_index;
  if
  :: can_append -> append_entry()
  :: else
  fi
}
