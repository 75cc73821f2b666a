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
  bit lost
}

Disk disks[VOTERS];
Disk backups[BACKUP_COUNT * VOTERS];
byte active_voters = 7;
byte rollback_ranks[VOTERS]; /* The rank of the witnessed log plus 1, until the voter is ACTIVE again. */
bit has_moved; /* Every voter's witness then says that it was removed. */
bit has_tombstones;
byte leader = NO_LEADER;
byte highest_term; /* Stands for the wall clock: no restore lowers it, unless CLOCK_SET_BACK is defined. */
#ifdef CLOCK_SET_BACK
byte used_terms; /* Stands for the random part, which keeps the terms of two histories apart. */
byte activation_rank; /* The position of the entry that last activated all voters. */
byte history_terms; /* The terms that start a history, which a real term shows by its range. */
byte full_restore_count;
#endif

/* History variables and bounds, which no rule reads. */
short acknowledged;
byte faulty_voters, entry_count, backup_count, fault_count;

hidden int voter, position, new_term, vote_count, intact_count, rollback_count, kept_length, descriptor_rank;
hidden int skipped_terms, missing_terms, holder_count, shared_count;

#define holds_rank(id, rank) (get_digit(disks[id].terms, (rank) % 8) == (rank) / 8)
#define is_active(id) has_bit(active_voters, id)

inline copy_disk(destination, source) {
  destination.terms = source.terms;
  destination.values = source.values;
  destination.term = source.term;
  destination.descriptor_rank = source.descriptor_rank;
  destination.lost = source.lost
}

/* Keeps the entries up to the last whose index and term equal the leader's, and copies the rest. */
inline replicate_log(id) {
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

inline commit_entry(receivers) {
  entry_count++;
  position = 3 * get_length(disks[leader].terms);
  disks[leader].terms = disks[leader].terms | (disks[leader].term << position);
  disks[leader].values = disks[leader].values | (entry_count << position);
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

#if defined(CLOCK_SET_BACK) && !defined(IGNORE_UNKNOWN_ACTIVATIONS)
#define must_yield(id, ids) (!is_active(id) && count_bits((ids) & active_voters) >= 2 && !holds_rank(id, activation_rank))
#else
#define must_yield(id, ids) false
#endif

#define get_term_bit(id, position) get_bit(get_digit(disks[id].terms, position))
#define get_history_terms(id) (history_terms & \
  (get_term_bit(id, 1) | get_term_bit(id, 2) | get_term_bit(id, 3) | get_term_bit(id, 4) | get_term_bit(id, 5)))

#define holds_any_history(id, terms) ((get_history_terms(id) & (terms)) != 0)

/*
 * If the log of `candidate` has skipped a history of a voter, counts the voters that share one with `candidate` which
 * that voter lacks, and keeps the lowest count. The code requires this where the skip is within one range of terms.
 * Between ranges it is stricter: the shared history must also be the later one.
 */
inline count_shared_histories(candidate) {
  shared_count = VOTERS;
#if defined(CLOCK_SET_BACK) && !defined(IGNORE_SKIPPED_HISTORIES)
  for (voter : 0 .. VOTERS - 1) {
    skipped_terms = get_history_terms(voter) & ~get_history_terms(candidate) & (get_bit(get_rank(candidate) / 8) - 1);
    missing_terms = get_history_terms(candidate) & ~get_history_terms(voter);
    holder_count =
      holds_any_history(0, missing_terms) + holds_any_history(1, missing_terms) + holds_any_history(2, missing_terms);
    shared_count = (skipped_terms != 0 && holder_count < shared_count -> holder_count : shared_count)
  }
#endif
}

/* Asks the voters in `electorate`, and commits the first entry on them if `candidate` wins. */
inline run_election(candidate, electorate) {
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
     activation_rank = (count_bits(electorate & active_voters) >= 2 ->
                        activation_rank : 8 * new_term + get_length(disks[candidate].terms) + 1);
#elif !defined(REPEAT_TERMS)
     new_term = (count_bits(electorate & active_voters) >= 2 -> new_term : highest_term + 1);
#endif
     check_property(FORMER_VOTERS_ELECT_NOBODY, !has_moved);
     check_property(LEADER_COMPLETENESS, get_prefix(disks[candidate].values, get_length(acknowledged)) == acknowledged);
     check_property(REACH_FULL_RESTORE, rollback_count < VOTERS);
     highest_term = get_max(highest_term, new_term);
     leader = candidate;
     disks[leader].term = new_term;
     commit_entry(electorate)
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
    :: has_bit(ids, voter) -> copy_disk(disks[voter], backups[backup * VOTERS + voter])
    :: else
    fi
  }
  has_tombstones = false;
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
       :: d_step { can_append && has_bit(ids, choice) -> run_election(choice, ids); skip }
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
