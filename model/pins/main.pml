/*
 * Pin model: one instance of an archive is cut and swept, while a fork of a disk backup and a restore to an offset
 * begin to refer to its objects. Each object holds one record. Every access to the store is a step of its own, and a
 * deletion takes effect after any delay. See ../README.md.
 */

#ifndef MAX_OFFSET
#define MAX_OFFSET 3
#endif

#define NO_DELETED_REFERENCE 1
#define REACH_MISSING_RECORDS 100
#define REACH_PINNED_BELOW_FLOOR 101

#include "../property.pml"

mtype = { UNUSED, STARTED, PINNED, FLOOR_READ, POINT_STORED, LIVE, RETIRED };

/* An instance that refers to the source's records [floor, end_offset) once it is LIVE. */
typedef Successor {
  mtype phase = UNUSED;
  byte floor;
  byte end_offset;
  byte pinned_offset /* The pin protects the records below it. */
}

Successor fork, restore;
bit has_temporary_pin;
byte source_floor; /* As its manifest shows it. */
byte deleted_mask, deleting_mask;
bit is_sweep_planned;
byte sweep_floor, sweep_pinned_offset;

hidden int record;

#define get_range_mask(first, end) ((get_bit(end) - 1) & ~(get_bit(first) - 1))
#define is_intact(first, end) ((deleted_mask & get_range_mask(first, end)) == 0)
#define is_consistent(successor) (successor.phase != LIVE || is_intact(successor.floor, successor.end_offset))
#define listed_pinned_offset (has_temporary_pin -> MAX_OFFSET : get_max(fork.pinned_offset, restore.pinned_offset))

inline plan_sweep() {
#ifdef SWEEP_READS_FLOOR_AFTER_PINS
  sweep_pinned_offset = listed_pinned_offset;
#else
  sweep_floor = source_floor;
#endif
  is_sweep_planned = true
}

inline start_deletions() {
#ifdef SWEEP_READS_FLOOR_AFTER_PINS
  sweep_floor = source_floor;
#elif !defined(SWEEP_IGNORES_PINS)
  sweep_pinned_offset = listed_pinned_offset;
#endif
  deleting_mask = (deleting_mask | get_range_mask(sweep_pinned_offset, sweep_floor)) & ~deleted_mask;
  printf("the sweep deletes [%d, %d)\n", sweep_pinned_offset, sweep_floor);
  is_sweep_planned = false;
  sweep_floor = 0;
  sweep_pinned_offset = 0
}

/* The fork gives up the records below the source's floor, since a sweep that missed its pin may still delete them. */
inline reconcile_floor() {
#ifdef FORK_TRUSTS_PRESENT_OBJECTS
  for (record : 0 .. fork.end_offset - 1) {
    fork.floor = (has_bit(deleted_mask, record) -> get_max(fork.floor, record + 1) : fork.floor)
  }
#else
  fork.floor = get_max(fork.floor, get_min(source_floor, fork.end_offset));
#endif
  printf("the fork refers to [%d, %d)\n", fork.floor, fork.end_offset)
}

#ifdef FORK_PINS_AFTER_FLOOR_READ
#define FORK_PIN_PHASE FLOOR_READ
#define FORK_READ_PHASE STARTED
#else
#define FORK_PIN_PHASE STARTED
#define FORK_READ_PHASE PINNED
#endif

#ifdef NO_TEMPORARY_PIN
#define STORES_TEMPORARY_PIN false
#else
#define STORES_TEMPORARY_PIN true
#endif

active proctype Archive() {
  byte offset;
  do
  :: atomic {
       select (offset : 1 .. MAX_OFFSET);
       if
       :: offset > source_floor -> source_floor = offset; printf("source_floor=%d\n", offset)
       :: d_step { !is_sweep_planned -> plan_sweep() }
       :: d_step { is_sweep_planned -> start_deletions() }
       :: has_bit(deleting_mask, offset - 1) ->
          deleting_mask = deleting_mask & ~get_bit(offset - 1);
          deleted_mask = deleted_mask | get_bit(offset - 1)

       :: fork.phase == UNUSED && offset >= source_floor -> /* The backup is taken now, and starts at any time. */
          fork.phase = STARTED; fork.floor = source_floor; fork.end_offset = offset
       :: fork.phase == FORK_PIN_PHASE ->
          fork.pinned_offset = fork.end_offset;
          fork.phase = (fork.phase == STARTED -> PINNED : LIVE)
       :: d_step {
            fork.phase == FORK_READ_PHASE ->
            reconcile_floor();
            check_property(REACH_MISSING_RECORDS, deleted_mask == 0 || fork.floor == fork.end_offset);
            fork.phase = (fork.phase == STARTED -> FLOOR_READ : LIVE)
          }
       :: fork.phase == LIVE -> fork.phase = RETIRED; fork.pinned_offset = 0

       :: restore.phase == UNUSED -> restore.phase = PINNED; has_temporary_pin = STORES_TEMPORARY_PIN
       :: restore.phase == PINNED && offset >= source_floor ->
          restore.phase = FLOOR_READ; restore.floor = source_floor; restore.end_offset = offset;
          printf("the restore refers to [%d, %d)\n", restore.floor, offset)
       :: restore.phase == FLOOR_READ -> restore.phase = POINT_STORED; restore.pinned_offset = restore.end_offset
       :: restore.phase == POINT_STORED -> /* The temporary pin may have expired. The restore then fails. */
          restore.phase = (has_temporary_pin == STORES_TEMPORARY_PIN -> LIVE : RETIRED);
          has_temporary_pin = false
       :: has_temporary_pin -> has_temporary_pin = false
       :: restore.phase == LIVE -> restore.phase = RETIRED; restore.pinned_offset = 0
       fi;
       d_step {
         check_property(NO_DELETED_REFERENCE,
           is_intact(source_floor, MAX_OFFSET) && is_consistent(fork) && is_consistent(restore));
         check_property(REACH_PINNED_BELOW_FLOOR,
           restore.phase != LIVE || deleted_mask == 0 || restore.floor >= get_min(source_floor, restore.end_offset));
         offset = 0
       }
     }
  od
}
