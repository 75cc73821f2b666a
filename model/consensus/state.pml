/* Bounds, properties and state of the consensus model. */

#ifndef VOTERS
#define VOTERS 3 /* At most 5. */
#endif
#ifndef MAX_TERM
#define MAX_TERM 2 /* At most 5. */
#endif
#ifndef MAX_INDEX
#define MAX_INDEX 2 /* At most 5. */
#endif
#define MAJORITY (VOTERS / 2 + 1)
#ifndef MAX_FAULTY
#define MAX_FAULTY (VOTERS - MAJORITY) /* Voters that have lost state and not yet rejoined. */
#endif
#ifndef MAX_LOST_VOTES
#define MAX_LOST_VOTES (VOTERS - MAJORITY)
#endif
#ifndef FALLBACK_QUORUM
#define FALLBACK_QUORUM VOTERS /* Votes that win an election regardless of ACTIVE status. */
#endif
/* MAX_RESTARTS bounds the total number of restarts. If it is undefined, restarts are unbounded. */

#define SYNCHRONOUS 0  /* Every write is durable at once. */
#define ASYNCHRONOUS 1 /* One step makes all queued writes durable. */
#define PIPELINED 2    /* A flush begins and completes in separate steps, while more writes queue behind it. */
#ifndef DISK
#define DISK SYNCHRONOUS
#endif
#ifndef SLOW_DISKS
#define SLOW_DISKS 31 /* Bit mask of the voters to which DISK applies; the other disks are synchronous. */
#endif

#define ELECTION_SAFETY 1
#define LEADER_COMPLETENESS 2
#define COMMIT_AGREEMENT 3
#define COMMIT_DURABILITY 4
#define VISIBLE_IS_COMMITTED 5
#define DURABLE_IS_ON_DISK 6
#define READ_FRESHNESS 7
#define INTACT_RESTART_IS_ACTIVE 8
#define REACH_REJOIN 100
#define REACH_UNANIMOUS_ACTIVATION 101
#define REACH_WITNESS_ACCEPTS_COPY 102
#define REACH_COMMIT_WITHOUT_LEADER_DISK 103

/* A log is an integer with one octal digit per entry: the entry's term. Index 1 is the lowest digit. */
#define get_prefix(log, length) ((log) & ((1 << (3 * (length))) - 1))
#define get_entry_term(log, index) ((((log) << 3) >> (3 * (index))) & 7)
#define get_length(log) (((log) > 0) + ((log) > 7) + ((log) > 63) + ((log) > 511) + ((log) > 4095))
#define get_last_term(log) get_entry_term(log, get_length(log))
#define get_log_rank(log) (8 * get_last_term(log) + get_length(log))
#define is_prefix(prefix, log) (get_prefix(log, get_length(prefix)) == (prefix))
#define shares_entry(a, b, index) (get_prefix((a) ^ (b), index) == 0 && get_entry_term(a, index) != 0)
#define get_common_length(a, b) \
  (shares_entry(a, b, 1) + shares_entry(a, b, 2) + shares_entry(a, b, 3) \
   + shares_entry(a, b, 4) + shares_entry(a, b, 5))
#define get_entry_bit(term, index) get_bit(((term) - 1) * MAX_INDEX + (index) - 1)
#define get_vote_rank(image) (2 * image.term + image.voted)

#define FOLLOWER 0
#define CANDIDATE 1
#define LEADER 2

/* Hard state and log at one position of the FIFO disk queue. */
typedef Image {
  unsigned log : 15;
  unsigned term : 3;
  bit voted;
  bit lost
}

typedef Witness {
  bit present;
  unsigned term : 3;
  bit voted;
  unsigned index : 3;
  unsigned entry_term : 3;
  unsigned commit_index : 3
}

/*
 * Nonces have no values here. Every reference to a process is a bit that its restart clears: targets, pending_votes,
 * rejoin_entries and unanimous_terms. That keeps the state finite for any number of restarts.
 */
typedef Replica {
  Image memory; /* Includes every queued write: the received watermark. */
  Image disk;
#if DISK == PIPELINED
  Image batch; /* The flush in progress; equal to disk when there is none. */
#endif
  Witness witness;
  unsigned rejoin_entries : 25; /* Entries that name this process, by get_entry_bit. */
  unsigned unanimous_terms : 6; /* Terms whose first entry lists this process. */
  bit is_active;
  unsigned role : 2;
  unsigned durable_index : 3;
  unsigned batch_index : 3; /* Durable index after the flush in progress; truncation lowers it. */
  unsigned commit_index : 3; /* Also the visible watermark: entries are applied at once, durable or not. */
  unsigned acknowledged : 15; /* Leader: one octal digit per voter, its highest reported index. */
  unsigned stale_read_acks : 5; /* Leader: voters that confirmed a read which would miss a committed entry. */
  unsigned targets : 5; /* Candidate: voters whose process has run since the campaign began. */
  unsigned pending_votes : 5; /* Candidate: votes granted but not yet durable, hence not yet sent. */
  unsigned votes : 5;
  unsigned active_votes : 5;
#ifdef SUPERSEDED_RUNS
  unsigned naming_entries : 25; /* Entries that name any later run than the founding one, by get_entry_bit. */
  bit is_founding_run; /* Active since the creation, directly or by witnesses. */
  bit has_rejoined; /* A later run has become ACTIVE by a rejoin entry or a unanimous election. */
  unsigned informed_voters : 5; /* Voters that have stored a later run's activation with their vote. */
#endif
#ifdef ROLLBACK_EVIDENCE
  unsigned rollback_rank : 6; /* The rank of the witnessed log plus 1, from a mismatch until the replica is ACTIVE. */
#endif
#ifdef TRUSTED_DISKS
  unsigned required_rank : 6; /* While trusted: the rank of the most complete log at that time, plus 1. */
#endif
  unsigned lost_votes : 5
}

Replica replicas[VOTERS];

/*
 * The network: any prefix of leader_log[t] and leader_commit[t] can arrive at any time, even after that leader has
 * stopped.
 */
short leader_log[MAX_TERM + 1];
byte leader_commit[MAX_TERM + 1];

/* History variables, which no rule reads. */
byte elected_terms;
short committed_log;
byte faulty_voters;
byte restart_count;

#if defined(REPEAT_VOTE) || defined(ACCEPT_REPLY_TO_EARLIER_PROCESS)
#define RECORD_SENT_VOTES
byte sent_votes[VOTERS * (MAX_TERM + 1)];
#define get_sent_votes(candidate) sent_votes[(candidate) * (MAX_TERM + 1) + replicas[candidate].memory.term]
#endif
#ifdef COLD_START
byte evidence_holders[VOTERS]; /* Peers that hold an entry which this voter lost. */
#endif

/* Scratch variables, meaningful within one d_step only. */
hidden int voter, peer, position, matched_index, holder_count, scratch_term, scratch_log;
hidden int has_changed, granted_votes, open_votes;

#define self replicas[_pid]

#if defined(SUPERSEDED_RUNS) && !defined(COUNT_SUPERSEDED_RUN)
/* The real table also keeps the names of truncated entries, which only removes executions. */
#define names_at(observer, subject, index) \
  (get_length(replicas[observer].memory.log) >= (index) \
   && (replicas[subject].naming_entries & get_entry_bit(get_entry_term(replicas[observer].memory.log, index), index)))
#define is_superseded(observer, subject) \
  (replicas[subject].is_founding_run \
   && (has_bit(replicas[subject].informed_voters, observer) \
       || names_at(observer, subject, 1) || names_at(observer, subject, 2) || names_at(observer, subject, 3)))
#else
#define is_superseded(observer, subject) false
#endif
#define is_counted(observer, subject) (replicas[subject].is_active && !is_superseded(observer, subject))

#ifdef TRUSTED_DISKS
#define is_trusted(replica) (replica.required_rank > 0)
#else
#define is_trusted(replica) false
#endif

inline copy_image(destination, source) {
  destination.log = source.log;
  destination.term = source.term;
  destination.voted = source.voted;
  destination.lost = source.lost
}
