/*
 * Replaces node 0 by node 3 through joint consensus, under the restart rules. At the start FIRST_LEADER leads term 1,
 * and node 3 is an active learner. After the change, node 0 is retired and can be added again.
 */

#include "../property.pml"
#include "state.pml"

inline become_follower(replica) {
  replica.role = FOLLOWER;
  replica.acknowledged = 0;
  replica.targets = 0;
  replica.stale_tokens = 0;
  replica.votes = 0;
  replica.active_votes = 0;
  replica.lost_votes = 0
}

inline observe_term(observed_term) {
  if
  :: observed_term > self.term -> self.term = observed_term; self.voted = false; become_follower(self)
  :: else
  fi
}

inline activate() {
  self.is_active = true;
  self.lost = false;
  self.rejoin_entries = 0;
  self.unanimous_entries = 0;
  faulty_nodes = faulty_nodes & ~get_bit(_pid)
}

#define get_acknowledged(leader, node) ((replicas[leader].acknowledged >> (3 * (node))) & 7)

/* Counts this node's report of an index, if it is active, and commits under the leader's newest membership. */
inline report_index(leader, index) {
  if
  :: self.is_active && index > get_max(get_acknowledged(leader, _pid), leader_commit[self.term]) ->
     replicas[leader].acknowledged = replicas[leader].acknowledged & ~(7 << (3 * _pid)) | (index << (3 * _pid))
  :: else
  fi;
  for (position : 1 .. MAX_INDEX) {
    holders = 0;
    for (peer : 0 .. NODES - 1) {
      holders = holders | ((get_acknowledged(leader, peer) >= position) << peer)
    }
    if
    :: position > leader_commit[self.term] && get_entry_term(replicas[leader].log, position) == self.term &&
       is_quorum(holders, replicas[leader].log) ->
       leader_commit[self.term] = position;
       scratch_log = get_prefix(replicas[leader].log, position);
       check_property(COMMIT_AGREEMENT, is_prefix(committed_log, scratch_log) || is_prefix(scratch_log, committed_log));
       check_property(REACH_CHANGE_BY_SECOND_LEADER, self.term == 1 || get_membership(scratch_log) != FINAL);
       for (peer : 2 .. MAX_TERM) {
         check_property(LEADER_COMPLETENESS,
           peer <= self.term || !has_bit(elected_terms, peer) || is_prefix(scratch_log, leader_log[peer]))
       }
       for (peer : 0 .. NODES - 1) {
         /* Merges equivalent states: a report up to the commit point has no further effect. */
         replicas[leader].acknowledged = replicas[leader].acknowledged &
           ~(7 * (get_acknowledged(leader, peer) <= position) << (3 * peer))
       }
       committed_log = get_max(committed_log, scratch_log)
    :: else
    fi
  }
  skip
}

#define can_append (self.role == LEADER && get_length(self.log) < MAX_INDEX)

/* Every entry is a rejoin entry for the processes that are recovering, and with unanimous_voters for their election. */
inline append_entry(kind, unanimous_voters) {
  self.log = self.log | ((4 * kind + self.term) << (4 * get_length(self.log)));
  leader_log[self.term] = self.log;
  holders = get_entry_bit(self.term, get_length(self.log));
  for (peer : 0 .. NODES - 1) {
    if
    :: !replicas[peer].is_active && !replicas[peer].is_retired ->
       replicas[peer].rejoin_entries = replicas[peer].rejoin_entries | holders;
       replicas[peer].unanimous_entries = replicas[peer].unanimous_entries | holders * has_bit(unanimous_voters, peer)
    :: else
    fi
  }
  scratch_term = self.term;
  scratch_length = get_length(self.log);
  receive_log(scratch_term, scratch_length)
}

#define can_receive(t, length) \
  (t <= MAX_TERM && has_bit(elected_terms, t) && t >= self.term && length <= get_length(leader_log[t]) \
   && !self.is_retired)

inline receive_log(leader_term, prefix_length) {
  observe_term(leader_term);
  if
  :: self.role == CANDIDATE -> become_follower(self)
  :: else
  fi;
  scratch_log = get_prefix(leader_log[leader_term], prefix_length);
  if
  :: !is_prefix(scratch_log, self.log) -> self.log = scratch_log
  :: else
  fi;
  for (position : 1 .. prefix_length) {
    holders = get_entry_bit(get_entry_term(self.log, position), position);
    if
    :: (self.unanimous_entries & holders) || (self.rejoin_entries & holders) && position <= leader_commit[leader_term] ->
       check_property(REACH_REJOIN_AFTER_REMOVAL, self.minimum_rank == 0);
       activate()
    :: else
    fi
  }
  if
  :: replicas[0].role == LEADER && replicas[0].term == leader_term -> leader_id = 0
  :: replicas[1].role == LEADER && replicas[1].term == leader_term -> leader_id = 1
  :: replicas[2].role == LEADER && replicas[2].term == leader_term -> leader_id = 2
  :: replicas[3].role == LEADER && replicas[3].term == leader_term -> leader_id = 3
  :: else -> leader_id = NODES
  fi;
  if
  :: leader_id < NODES -> report_index(leader_id, prefix_length)
  :: else
  fi
}

/* The next membership entry waits until the previous one, and an entry of this term, is committed. */
#define get_committed_prefix get_prefix(self.log, leader_commit[self.term])
#ifdef CHANGE_BEFORE_COMMIT
#define is_membership_committed true
#else
#define is_membership_committed \
  (get_membership(get_committed_prefix) == get_membership(self.log) \
   && (self.term == 1 || get_last_term(get_committed_prefix) == self.term))
#endif

/* Node 0 may campaign with the entry that removes it, whether or not it could know that entry to be committed. */
#define can_campaign(t) \
  (t <= MAX_TERM && t > self.term && campaign_count < MAX_CAMPAIGNS && !self.is_retired \
   && (has_bit(OLD_VOTERS, _pid) || get_membership(self.log) != PLAIN) && get_log_rank(self.log) >= self.minimum_rank)

inline begin_campaign(t) {
  campaign_count++;
  observe_term(t);
  self.role = CANDIDATE;
  self.targets = get_voters(self.log) | get_bit(_pid);
  cast_vote(_pid)
}

#define get_stale_token_term(candidate) ((replicas[candidate].stale_tokens >> (2 * _pid)) & 3)
#ifdef IGNORE_VOTE_TOKEN
#define permits_vote(candidate) true
#else
#define permits_vote(candidate) (get_stale_token_term(candidate) <= get_last_term(self.log))
#endif

#define can_grant_vote(candidate) \
  (replicas[candidate].role == CANDIDATE && has_bit(replicas[candidate].targets, _pid) && !self.is_retired \
   && (replicas[candidate].term > self.term || (replicas[candidate].term == self.term && !self.voted)) \
   && get_log_rank(replicas[candidate].log) >= get_max(get_log_rank(self.log), self.minimum_rank) \
   && permits_vote(candidate))

inline cast_vote(candidate) {
  observe_term(replicas[candidate].term);
  self.voted = true;
  replicas[candidate].votes = replicas[candidate].votes | get_bit(_pid);
  replicas[candidate].active_votes = replicas[candidate].active_votes | (self.is_active << _pid);
  replicas[candidate].lost_votes = replicas[candidate].lost_votes | (self.lost << _pid);
  for (peer : 0 .. NODES - 1) {
    if
    :: replicas[peer].role == CANDIDATE && replicas[peer].term > self.term && get_stale_token_term(peer) == 0 &&
       !has_bit(get_voters(replicas[candidate].log), peer) ->
       replicas[peer].stale_tokens = replicas[peer].stale_tokens | (self.term << (2 * _pid))
    :: else
    fi
  }
  skip
}

#ifdef UNANIMITY_OF_OLD_VOTERS
#define get_electorate (needs_old_voters(self.log) -> OLD_VOTERS : NEW_VOTERS)
#else
#define get_electorate get_voters(self.log)
#endif
#define is_unanimous ((self.votes & get_electorate) == get_electorate && is_quorum(~self.lost_votes, self.log))
#define can_win \
  (self.role == CANDIDATE && (is_quorum(self.active_votes, self.log) || is_unanimous) \
   && (is_checked(ELECTION_SAFETY) || !has_bit(elected_terms, self.term)))

inline become_leader() {
  check_property(ELECTION_SAFETY, !has_bit(elected_terms, self.term));
  for (peer : 1 .. self.term - 1) {
    check_property(LEADER_COMPLETENESS, is_prefix(get_prefix(leader_log[peer], leader_commit[peer]), self.log))
  }
  check_property(REACH_UNANIMOUS_JOINT_ELECTION,
    get_membership(self.log) != JOINT || is_quorum(self.active_votes, self.log));
  check_property(REACH_REMOVED_NODE_ELECTED, has_bit(get_voters(self.log), _pid));
  elected_terms = elected_terms | get_bit(self.term);
  activated_voters = (is_unanimous -> self.votes & self.targets & get_electorate : 0);
  become_follower(self);
  self.role = LEADER;
  leader_log[self.term] = self.log;
  if
  :: can_append -> append_entry(PLAIN, activated_voters)
  :: else
  fi
}

inline end_process() {
  become_follower(self);
  self.rejoin_entries = 0;
  self.unanimous_entries = 0;
  for (peer : 0 .. NODES - 1) {
    replicas[peer].targets = replicas[peer].targets & ~get_bit(_pid);
    replicas[peer].stale_tokens = replicas[peer].stale_tokens & ~(3 << (2 * _pid))
  }
  skip
}

inline erase_replica(is_lost) {
  end_process();
  self.log = 0;
  self.term = 0;
  self.voted = false;
  self.lost = is_lost;
  self.is_active = false;
  self.is_retired = false;
  self.minimum_rank = 0
}

/*
 * A disk fault also removes a tombstone, and the node may then follow an old prefix of the catalog. It is faulty until
 * it is active or retired, and counts against every voter set that it has belonged to.
 */
#define get_next_faulty (faulty_nodes | get_bit(_pid))
#ifdef LIMIT_FAULTS_OF_CURRENT_VOTERS_ONLY
#define get_limited_old_voters (get_membership(committed_log) == FINAL -> 0 : OLD_VOTERS)
#else
#define get_limited_old_voters OLD_VOTERS
#endif
#define can_restart(fault) ((FAULTS & fault) && restart_count < MAX_RESTARTS)
#define can_lose_state(fault) \
  (can_restart(fault) && count_bits(get_next_faulty & get_limited_old_voters) <= 1 \
   && count_bits(get_next_faulty & NEW_VOTERS) <= 1)

inline add_again() {
  erase_replica(true);
#ifndef ADD_AGAIN_WITHOUT_MEMBERSHIP
  for (position : 1 .. MAX_INDEX) {
    if
    :: self.minimum_rank == 0 && get_membership(get_prefix(committed_log, position)) == FINAL ->
       self.minimum_rank = get_log_rank(get_prefix(committed_log, position))
    :: else
    fi
  }
#endif
  skip
}

#define awaits_rejoin_entry(node) \
  (!replicas[node].is_active && !replicas[node].is_retired && \
   (replicas[node].rejoin_entries >> ((self.term - 1) * MAX_INDEX)) == 0)
#define needs_rejoin_entry \
  (awaits_rejoin_entry(0) || awaits_rejoin_entry(1) || awaits_rejoin_entry(2) || awaits_rejoin_entry(3))

#define RECEIVE(t, length) \
  :: d_step { can_receive(t, length) -> printf("node %d receives %d entries of term %d\n", _pid, length, t); receive_log(t, length) }
#define RECEIVE_ANY(t) RECEIVE(t, 1) RECEIVE(t, 2) RECEIVE(t, 3) RECEIVE(t, 4) RECEIVE(t, 5)
#define VOTE(candidate) \
  :: d_step { can_grant_vote(candidate) -> printf("node %d votes for %d\n", _pid, candidate); cast_vote(candidate) }
#define CAMPAIGN(t) :: d_step { can_campaign(t) -> printf("node %d campaigns in term %d\n", _pid, t); begin_campaign(t) }

active [NODES] proctype node() {
  d_step {
    self.term = 1;
    self.voted = true;
    self.is_active = true;
    self.role = (_pid == FIRST_LEADER -> LEADER : FOLLOWER);
    elected_terms = get_bit(1);
    started_count++
  }
  started_count == NODES;
  do
  RECEIVE_ANY(1) RECEIVE_ANY(2) RECEIVE_ANY(3)
  CAMPAIGN(2) CAMPAIGN(3)
  VOTE(0) VOTE(1) VOTE(2) VOTE(3)
  :: d_step { can_win -> printf("node %d wins term %d\n", _pid, self.term); become_leader() }
  :: d_step { can_append && needs_rejoin_entry -> printf("node %d appends an entry\n", _pid); append_entry(PLAIN, 0) }
  :: d_step {
       can_append && get_membership(self.log) != FINAL && is_membership_committed ->
       printf("node %d appends the next membership\n", _pid);
       next_kind = get_membership(self.log) + 1;
       append_entry(next_kind, 0)
     }
  :: d_step { can_restart(1) -> printf("node %d crashes\n", _pid); restart_count++; end_process() }
  :: d_step { can_restart(2) -> printf("node %d loses power\n", _pid); restart_count++; end_process(); self.is_active = false }
  :: d_step {
       can_lose_state(4) -> printf("node %d is rolled back\n", _pid); restart_count++; faulty_nodes = get_next_faulty;
       erase_replica(false)
     }
  :: d_step {
       can_lose_state(8) -> printf("node %d is emptied\n", _pid); restart_count++; faulty_nodes = get_next_faulty;
       erase_replica(true)
     }
  :: d_step {
       _pid == REMOVED_NODE && !self.is_retired && get_membership(committed_log) == FINAL -> printf("node %d is retired\n", _pid);
       erase_replica(true);
       self.is_retired = true;
       faulty_nodes = faulty_nodes & ~get_bit(_pid)
     }
  :: d_step { self.is_retired -> printf("node %d is added again\n", _pid); add_again() }
  od
}
