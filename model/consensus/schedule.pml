/* Restricts the search to a scripted prefix if SCENARIO names one. Without it, every enabled action may run. */

mtype = {
  CAMPAIGN, VOTE, WIN, APPEND, RECEIVE, INSTALL, BEGIN_FLUSH, FLUSH, RESTART, TRUST_DISK, NO_ACTION, ANY_ACTION
};

#ifdef SCENARIO

#ifndef SUFFIX_STEPS
#define SUFFIX_STEPS 0 /* Unscripted steps explored after the script. */
#endif

mtype next_action = NO_ACTION;
byte next_voter;
byte next_argument;
byte suffix_step_count;

#define is_scheduled(action, action_argument) \
  ((next_action == ANY_ACTION && suffix_step_count < SUFFIX_STEPS) \
   || (next_action == action && next_voter == _pid && next_argument == action_argument))

inline finish_step() {
  if
  :: next_action == ANY_ACTION -> suffix_step_count++
  :: else -> next_action = NO_ACTION
  fi
}

/* Skips a step that the rules refuse, so one script runs under both a broken variant and the real rules. */
inline run_step(step_voter, action, action_argument) {
  d_step { next_voter = step_voter; next_argument = action_argument; next_action = action }
  if
  :: next_action == NO_ACTION
  :: timeout
  fi
}

#define A 0
#define B 1
#define C 2
#define D 3
#define E 4

/* Delivers the whole log of the leader of sender_term. */
inline replicate_log(follower, sender_term) {
  do
  :: run_step(follower, RECEIVE, sender_term);
     if
     :: next_action != NO_ACTION -> break
     :: else
     fi
  od
}

inline flush_disk(step_voter) {
#if DISK == PIPELINED
  run_step(step_voter, BEGIN_FLUSH, 0);
#endif
  run_step(step_voter, FLUSH, 0)
}

inline elect_leader(candidate, first_voter, second_voter) {
  run_step(candidate, CAMPAIGN, 0);
  run_step(first_voter, VOTE, candidate);
  run_step(second_voter, VOTE, candidate);
#if DISK != SYNCHRONOUS
  flush_disk(candidate);
  flush_disk(first_voter);
  flush_disk(second_voter);
#endif
  run_step(candidate, WIN, 0)
}

#else

#define is_scheduled(action, action_argument) true

inline finish_step() {
  skip
}

#endif
