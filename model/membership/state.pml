/* Bounds, properties and state of the membership model. */

#define NODES 4
#define OLD_VOTERS 7  /* Nodes 0, 1 and 2. */
#define NEW_VOTERS 14 /* Nodes 1, 2 and 3. */
#define REMOVED_NODE 0
#ifndef MAX_TERM
#define MAX_TERM 3 /* At most 3. */
#endif
#ifndef MAX_INDEX
#define MAX_INDEX 3 /* At most 5. */
#endif
#ifndef MAX_RESTARTS
#define MAX_RESTARTS 1
#endif
#ifndef MAX_CAMPAIGNS
#define MAX_CAMPAIGNS 2
#endif
#ifndef FIRST_LEADER
#define FIRST_LEADER 0 /* 0 or 1; nodes 1 and 2 are symmetric. */
#endif
#ifndef FAULTS
#define FAULTS 15 /* Bit mask: 1 process crash, 2 power loss, 4 rollback, 8 emptied disk. */
#endif

#define ELECTION_SAFETY 1
#define LEADER_COMPLETENESS 2
#define COMMIT_AGREEMENT 3
#define REACH_CHANGE_BY_SECOND_LEADER 100
#define REACH_UNANIMOUS_JOINT_ELECTION 101
#define REACH_REMOVED_NODE_ELECTED 102
#define REACH_REJOIN_AFTER_REMOVAL 103

/* What an entry holds, and the membership of a log whose last membership entry is of that kind. */
#define PLAIN 0
#define JOINT 1
#define FINAL 2

/* A log is an integer with one hexadecimal digit per entry: 4 * kind + term. Index 1 is the lowest digit. */
#define get_prefix(log, length) ((log) & ((1 << (4 * (length))) - 1))
#define get_entry_term(log, index) ((((log) << 4) >> (4 * (index))) & 3)
#define get_length(log) (((log) > 0) + ((log) > 15) + ((log) > 255) + ((log) > 4095) + ((log) > 65535))
#define get_last_term(log) get_entry_term(log, get_length(log))
#define get_log_rank(log) (8 * get_last_term(log) + get_length(log))
#define is_prefix(prefix, log) (get_prefix(log, get_length(prefix)) == (prefix))
#define get_entry_bit(term, index) get_bit(((term) - 1) * MAX_INDEX + (index) - 1)
#define JOINT_BITS 279620 /* 0x44444 */
#define FINAL_BITS 559240 /* 0x88888 */
#define get_membership(log) (((log) & FINAL_BITS) -> FINAL : (((log) & JOINT_BITS) -> JOINT : PLAIN))

#ifdef JOINT_COUNTS_NEW_VOTERS_ONLY
#define needs_old_voters(log) (get_membership(log) == PLAIN)
#else
#define needs_old_voters(log) (get_membership(log) != FINAL)
#endif
#ifdef JOINT_COUNTS_OLD_VOTERS_ONLY
#define needs_new_voters(log) (get_membership(log) == FINAL)
#else
#define needs_new_voters(log) (get_membership(log) != PLAIN)
#endif
#define get_voters(log) ((needs_old_voters(log) -> OLD_VOTERS : 0) | (needs_new_voters(log) -> NEW_VOTERS : 0))
#define is_quorum(nodes, log) \
  ((!needs_old_voters(log) || count_bits((nodes) & OLD_VOTERS) >= 2) \
   && (!needs_new_voters(log) || count_bits((nodes) & NEW_VOTERS) >= 2))

#define FOLLOWER 0
#define CANDIDATE 1
#define LEADER 2

/* Disks are synchronous. As in the consensus model, a reference to a process is a bit that its restart clears. */
typedef Replica {
  unsigned log : 20;
  unsigned term : 2;
  bit voted;
  bit lost;
  bit is_active;
  bit is_retired;
  unsigned role : 2;
  unsigned rejoin_entries : 15; /* Entries that name this process, by get_entry_bit. */
  unsigned unanimous_entries : 15; /* Those of them that follow a unanimous election. */
  unsigned minimum_rank : 5; /* The position of the committed membership with which the replica was started. */
  unsigned acknowledged : 12; /* Leader: one octal digit per node, its highest reported index. */
  unsigned targets : 4; /* Candidate: voters whose process has run since the campaign began. */
  unsigned stale_tokens : 8; /* Candidate: two bits per voter, the term of its first later vote without this node. */
  unsigned votes : 4;
  unsigned active_votes : 4;
  unsigned lost_votes : 4
}

Replica replicas[NODES];

/* The network: any prefix of leader_log[t], and leader_commit[t], can arrive at any time. */
int leader_log[MAX_TERM + 1];
byte leader_commit[MAX_TERM + 1];

/* History variables, which no rule reads. The catalog reads committed_log, as it reads a committed membership. */
byte elected_terms;
int committed_log;
byte faulty_nodes;
byte restart_count;
byte campaign_count;
byte started_count;

/* Scratch variables, meaningful within one d_step only. */
hidden int peer, position, holders, scratch_log, scratch_term, scratch_length, leader_id, next_kind, activated_voters;

#define self replicas[_pid]
