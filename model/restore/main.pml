/*
 * Restore model: backups of three voters, restores of one, two or all of them, a move of the log to other nodes, and a
 * formatted disk. Elections and commits are single steps, which the consensus model justifies. See ../README.md.
 */

#define VOTERS 3
#define BACKUP_COUNT 2
#ifndef MAX_ENTRIES
#define MAX_ENTRIES 4 /* Over all histories; at most 5. */
#endif
#ifndef MAX_FAULTS
#define MAX_FAULTS 2
#endif
#define NO_LEADER VOTERS

#define LOG_MATCHING 1
#define LEADER_COMPLETENESS 2
#define FORMER_VOTERS_ELECT_NOBODY 3
#define MEMBERSHIP_IS_LOGGED 4
#define HEALTHY_DISKS_ELECT_LEADER 5
#define HEALTHY_DISK_IS_KEPT 6
#define REACH_FULL_RESTORE 100

#include "../property.pml"

/* A log is two integers with one octal digit per entry: its term, and a value that no other entry has. */
#define get_prefix(log, length) ((log) & ((1 << (3 * (length))) - 1))
#define get_digit(log, position) ((((log) << 3) >> (3 * (position))) & 7)
#define get_length(log) (((log) > 0) + ((log) > 7) + ((log) > 63) + ((log) > 511) + ((log) > 4095))
#define get_rank(id) (8 * get_digit(disks[id].terms, get_length(disks[id].terms)) + get_length(disks[id].terms))

typedef Disk {
  short terms;
  short values;
  byte term;
  byte descriptor_rank; /* The position of the membership with which the replica was started, or 0. */
#ifdef UPGRADES
  byte activation_term; /* The term of the peers' activations in the hard state. */
#endif
  bit lost
}

Disk disks[VOTERS];
Disk backups[BACKUP_COUNT * VOTERS];
byte active_voters = 7;
byte rollback_ranks[VOTERS]; /* The rank of the witnessed log plus 1, until the voter is ACTIVE again. */
#ifdef MARKERS
byte marker_ranks[VOTERS]; /* The rank of the log at some earlier time. It survives reboots and restores. */
#endif
bit has_moved; /* Every voter's witness then says that it was removed. */
bit has_tombstones;
byte leader = NO_LEADER;
byte highest_term; /* Stands for the wall clock: no restore lowers it, unless CLOCK_SET_BACK is defined. */
#ifdef CLOCK_SET_BACK
byte used_terms; /* Stands for the random part, which keeps the terms of two histories apart. */
byte activation_term; /* The term of the entry that last activated all voters. */
byte unproven_terms; /* The terms that have only their first entry, which does not show that it is committed. */
byte history_terms; /* The terms that start a history, which a real term shows by its range. */
byte full_restore_count;
#endif

/* History variables and bounds, which no rule reads. */
short acknowledged;
byte faulty_voters, entry_count, backup_count, fault_count;
bit has_replaced_disk; /* Set only if a property depends on it. */

hidden int voter, position, new_term, vote_count, intact_count, rollback_count, kept_length, descriptor_rank;
hidden int skipped_terms, missing_terms, holder_count, shared_count, diverged_voters, proven_terms;

#define holds_rank(id, rank) (get_digit(disks[id].terms, (rank) % 8) == (rank) / 8)
#define is_active(id) has_bit(active_voters, id)

#define get_term_bit(id, position) get_bit(get_digit(disks[id].terms, position))
#define get_terms(id) \
  (get_term_bit(id, 1) | get_term_bit(id, 2) | get_term_bit(id, 3) | get_term_bit(id, 4) | get_term_bit(id, 5))
#define get_history_terms(id) (history_terms & get_terms(id))

/* Whether a recovering voter takes the leader for one of another history, and is copied anew. */
#ifdef DISCARD_FOR_UNKNOWN_ACTIVATION
#define must_discard(id) (disks[id].activation_term != activation_term && activation_term < get_rank(id) / 8)
#else
#define must_discard(id) \
  (((get_history_terms(id) & ~get_terms(leader) & (get_bit(disks[id].activation_term + 1) - 1)) >> (activation_term + 1)) != 0)
#endif

inline record_replaced_disk() {
#if defined(UNCOMMITTED_STARTS) || defined(UPGRADES)
  has_replaced_disk = true;
#endif
  skip
}

inline copy_disk(destination, source) {
  destination.terms = source.terms;
  destination.values = source.values;
  destination.term = source.term;
  destination.descriptor_rank = source.descriptor_rank;
#ifdef UPGRADES
  destination.activation_term = source.activation_term;
#endif
  destination.lost = source.lost
}

/* Keeps the entries up to the last whose index and term equal the leader's, and copies the rest. */
inline replicate_log(id) {
#ifdef UPGRADES
  check_property(HEALTHY_DISK_IS_KEPT, has_replaced_disk || is_active(id) || !must_discard(id));
#endif
  kept_length = 0;
  for (position : 1 .. get_length(disks[id].terms)) {
    kept_length = (get_digit(disks[id].terms, position) == get_digit(disks[leader].terms, position) -> position : kept_length)
  }
  check_property(LOG_MATCHING, get_prefix(disks[id].values ^ disks[leader].values, kept_length) == 0);
  descriptor_rank = disks[id].descriptor_rank;
  copy_disk(disks[id], disks[leader]);
#ifndef KEEP_DISCARDED_MEMBERSHIP
  descriptor_rank = (descriptor_rank / 8 < disks[leader].term && !holds_rank(id, descriptor_rank) -> 0 : descriptor_rank);
#endif
  disks[id].descriptor_rank = descriptor_rank;
  check_property(MEMBERSHIP_IS_LOGGED, holds_rank(id, descriptor_rank));
  rollback_ranks[id] = 0;
  active_voters = active_voters | get_bit(id);
  faulty_voters = faulty_voters & ~get_bit(id)
}

inline append_entry() {
  entry_count++;
  position = 3 * get_length(disks[leader].terms);
  disks[leader].terms = disks[leader].terms | (disks[leader].term << position);
  disks[leader].values = disks[leader].values | (entry_count << position)
}

inline commit_entry(receivers) {
  append_entry();
  disks[leader].lost = false;
  acknowledged = disks[leader].values;
  for (voter : 0 .. VOTERS - 1) {
    if
    :: has_bit(receivers, voter) -> replicate_log(voter)
    :: else
    fi
  }
}

#ifdef MAJORITY_IS_FULL_RESTORE
#define is_full_restore (rollback_count >= 2)
#else
#define is_full_restore (rollback_count == VOTERS)
#endif

#ifdef IGNORE_REMOVAL
#define is_vote_lost(id) disks[id].lost
#else
#define is_vote_lost(id) (disks[id].lost || has_moved)
#endif

#if defined(CLOCK_SET_BACK) && !defined(IGNORE_ACTIVE_HISTORY)
#define must_yield(id, ids) (!is_active(id) && count_bits((ids) & active_voters & diverged_voters) >= 2)
#else
#define must_yield(id, ids) false
#endif

#define holds_any_history(id, terms) ((get_history_terms(id) & (terms)) != 0)

/*
 * If the log of `candidate` has skipped a history that a voter knows to be committed, counts the voters that share one with
 * `candidate` which that voter lacks, and keeps the lowest count. The code requires this where the skip is within one range
 * of terms. Between ranges it is stricter: the shared history must also be the later one.
 */
inline count_shared_histories(candidate) {
  shared_count = VOTERS;
#ifdef CLOCK_SET_BACK
  diverged_voters = 0;
  for (voter : 0 .. VOTERS - 1) {
    skipped_terms = get_history_terms(voter) & ~get_history_terms(candidate) & (get_bit(get_rank(candidate) / 8) - 1);
#ifndef COUNT_UNCOMMITTED_STARTS
    /* Sets every bit up to the highest proven term. */
    proven_terms = get_terms(voter) & ~unproven_terms;
    proven_terms = proven_terms | (proven_terms >> 1);
    proven_terms = proven_terms | (proven_terms >> 2);
    skipped_terms = skipped_terms & (proven_terms | (proven_terms >> 4));
#endif
    diverged_voters = diverged_voters | ((skipped_terms != 0) << voter);
#ifdef IGNORE_SKIPPED_HISTORIES
    skipped_terms = 0;
#endif
    missing_terms = get_history_terms(candidate) & ~get_history_terms(voter);
    holder_count =
      holds_any_history(0, missing_terms) + holds_any_history(1, missing_terms) + holds_any_history(2, missing_terms);
    shared_count = (skipped_terms != 0 && holder_count < shared_count -> holder_count : shared_count)
  }
#endif
}

/*
 * Stores the first entry only on the leader, which then fails. The entry can start a history despite an active majority: the
 * campaign may have begun before their activation, or its term follows that of such a campaign.
 */
inline store_uncommitted_start(electorate) {
#ifdef UNCOMMITTED_STARTS
  append_entry();
  history_terms = history_terms | get_bit(new_term);
  unproven_terms = unproven_terms | get_bit(new_term);
  for (voter : 0 .. VOTERS - 1) {
    disks[voter].term = (has_bit(electorate, voter) -> new_term : disks[voter].term)
  }
#endif
  leader = NO_LEADER
}

/* Asks the voters in `electorate`. If `candidate` wins and `commits` is set, commits the first entry on them. */
inline run_election(candidate, electorate, commits) {
  vote_count = 0;
  intact_count = 0;
  new_term = 0;
  count_shared_histories(candidate);
  rollback_count = (rollback_ranks[0] > 0) + (rollback_ranks[1] > 0) + (rollback_ranks[2] > 0);
  for (voter : 0 .. VOTERS - 1) {
    if
    :: has_bit(electorate, voter) && get_rank(voter) <= get_rank(candidate) ->
       vote_count++;
       intact_count =
         intact_count + (!is_vote_lost(voter) && (is_full_restore || rollback_ranks[voter] <= get_rank(candidate) + 1));
       new_term = get_max(new_term, disks[voter].term + 1)
    :: else
    fi
  }
#ifdef UNCOMMITTED_STARTS
  check_property(HEALTHY_DISKS_ELECT_LEADER, has_replaced_disk || vote_count < VOTERS || diverged_voters == 0);
#endif
  if
  :: vote_count == count_bits(electorate) && !must_yield(candidate, electorate) &&
     (count_bits(electorate & active_voters) >= 2 ||
      (vote_count == VOTERS && intact_count >= 2 && shared_count >= 2)) ->
#ifdef CLOCK_SET_BACK
     new_term = (count_bits(electorate & active_voters) >= 2 -> new_term : get_max(new_term, highest_term + 1));
     do
     :: has_bit(used_terms, new_term) -> new_term++
     :: else -> break
     od;
     used_terms = used_terms | get_bit(new_term);
     history_terms = history_terms | (count_bits(electorate & active_voters) >= 2 -> 0 : get_bit(new_term));
#ifdef UPGRADES
     activation_term = (count_bits(electorate & active_voters) >= 2 || !commits -> activation_term : new_term);
     disks[candidate].activation_term = activation_term;
#endif
#elif !defined(REPEAT_TERMS)
     new_term = (count_bits(electorate & active_voters) >= 2 -> new_term : highest_term + 1);
#endif
     check_property(FORMER_VOTERS_ELECT_NOBODY, !has_moved);
     check_property(LEADER_COMPLETENESS, get_prefix(disks[candidate].values, get_length(acknowledged)) == acknowledged);
     check_property(REACH_FULL_RESTORE, rollback_count < VOTERS);
     highest_term = get_max(highest_term, new_term);
     leader = candidate;
     disks[leader].term = new_term;
     if
     :: commits -> commit_entry(electorate)
     :: else -> store_uncommitted_start(electorate)
     fi
  :: else
  fi
}

inline stop_voters(ids, reboots) {
  for (voter : 0 .. VOTERS - 1) {
    if
    :: has_bit(ids, voter) && is_active(voter) && !reboots -> rollback_ranks[voter] = get_rank(voter) + 1
    :: else
    fi
  }
  active_voters = active_voters & ~(ids);
  leader = (has_bit(ids, leader) -> NO_LEADER : leader);
  fault_count++
}

/* A restore of all voters drops entries on purpose, unless the log has moved. */
inline restore_disks(ids, backup, reboots) {
  stop_voters(ids, reboots);
  for (voter : 0 .. VOTERS - 1) {
    if
    :: has_bit(ids, voter) ->
       copy_disk(disks[voter], backups[backup * VOTERS + voter]);
#if defined(MARKERS) && !defined(IGNORE_MARKERS)
       rollback_ranks[voter] =
         (marker_ranks[voter] > get_rank(voter) -> get_max(rollback_ranks[voter], marker_ranks[voter] + 1) : rollback_ranks[voter])
#endif
    :: else
    fi
  }
  has_tombstones = false;
  record_replaced_disk();
#ifdef CLOCK_SET_BACK
  /* The clock is ahead after the first restore of all voters, and behind after the second. */
  full_restore_count = full_restore_count + (ids == 7);
  highest_term = (ids != 7 -> highest_term : (full_restore_count == 1 -> 3 : 0));
#endif
  if
  :: ids == 7 -> acknowledged = 0
  :: else -> faulty_voters = ids
  fi
}

/* A formatted voter founds the log only if no other voter knows of an earlier one. */
inline format_disk(id) {
  stop_voters(get_bit(id), true);
  record_replaced_disk();
  disks[id].terms = 0;
  disks[id].values = 0;
  disks[id].term = 0;
  rollback_ranks[id] = 0;
#ifdef FOUND_WITHOUT_ASKING
  disks[id].lost = false;
#else
  disks[id].lost = (disks[0].term + disks[1].term + disks[2].term > 0);
#endif
  active_voters = active_voters | (!disks[id].lost << id);
  faulty_voters = get_bit(id)
}

#define get_marker_bit(id) ((marker_ranks[id] == get_rank(id)) << (id))
#define current_markers (get_marker_bit(0) | get_marker_bit(1) | get_marker_bit(2))
#define can_fail (fault_count < MAX_FAULTS && faulty_voters == 0)
#define can_append (entry_count < MAX_ENTRIES && !has_tombstones)
#define has_quorum(ids) (leader != NO_LEADER && has_bit(ids, leader) && count_bits((ids) & active_voters) >= 2)

active proctype Cluster() {
  byte ids, choice;
  do
  :: atomic {
       select (ids : 1 .. 7);
       select (choice : 0 .. 2);
       if
       :: d_step { can_append && has_bit(ids, choice) -> run_election(choice, ids, true); skip }
#ifdef UNCOMMITTED_STARTS
       :: d_step { can_append && has_bit(ids, choice) -> run_election(choice, ids, false); skip }
#endif
#ifdef UPGRADES
       /* A voter that has stored no activations is upgraded, and reboots. */
       :: d_step { can_fail && !has_moved -> stop_voters(get_bit(choice), true); disks[choice].activation_term = 0 }
#endif
       :: d_step { can_append && has_quorum(ids) -> commit_entry(ids); skip }
       :: d_step { has_quorum(7) -> replicate_log(choice) }
       :: d_step {
            backup_count < BACKUP_COUNT && faulty_voters == 0 && entry_count > 0 && !has_moved ->
            for (voter : 0 .. VOTERS - 1) {
              copy_disk(backups[backup_count * VOTERS + voter], disks[voter])
            }
#ifdef DESCRIPTORS
            /* The last entry of voter 0 stands for a membership with which its replica was started. */
            backups[backup_count * VOTERS].descriptor_rank = get_rank(0);
#endif
            backup_count++
          }
       :: d_step { fault_count < MAX_FAULTS && count_bits(faulty_voters) <= 1 && !has_moved -> stop_voters(7, true) }
       /* Two restored disks and former voters are beyond the fault model, and only their witnesses show them. */
       :: d_step {
#ifdef CLOCK_SET_BACK
            count_bits(ids) != 2 && /* Their witnesses are compared by term, which needs the clock. */
#endif
            can_fail && choice < backup_count && (has_moved -> ids == 7 : (ids & active_voters) == ids) ->
            restore_disks(ids, choice, false)
          }
       :: d_step {
            can_fail && choice < backup_count && count_bits(ids) != 2 && !has_moved -> restore_disks(ids, choice, true)
          }
#ifdef MARKERS
       :: d_step { is_active(choice) && !has_moved -> marker_ranks[choice] = get_rank(choice) }
       /* Stale markers must not harm the steps above. Only current ones protect a restored and rebooted majority. */
       :: d_step {
            can_fail && choice < backup_count && !has_moved && (ids & active_voters & current_markers) == ids ->
            restore_disks(ids, choice, true)
          }
#endif
#ifdef REBOOTED_MAJORITY
       :: d_step { can_fail && choice < backup_count && !has_moved -> restore_disks(ids, choice, true) }
#endif
       :: d_step { can_fail && !has_moved -> format_disk(choice) }
       :: d_step { can_fail && has_quorum(7) -> stop_voters(7, false); has_moved = true; has_tombstones = true }
       :: skip
       fi;
       ids = 0;
       choice = 0
     }
  od
}
