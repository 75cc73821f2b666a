/*
 * Lost-range model: one log is copied, deleted and restored repeatedly, from any of its copies, while a reader stores
 * only its offset. One history runs at a time, and its commits are single steps. See ../README.md.
 */

#ifndef MAX_TIME
#define MAX_TIME 5
#endif
#define RATE 2 /* The offsets by which the schedule grows in one tick. */
#define MAX_OFFSET (RATE * MAX_TIME + 3)
#define COPY_COUNT 2

#define OFFSET_HAS_ONE_VALUE 1
#define ACCEPTED_POSITION_HAS_SAME_RECORDS 2
#define REACH_SECOND_RANGE 100
#define REACH_DENSE_RESTORE 101

#include "../property.pml"

/* The sets are masks with one bit per offset. */
typedef History {
  int records;
  int lost_positions; /* The offsets inside its ranges. */
  byte end_offset;
  byte range_count;
  bit is_range_due;
  bit is_deleted
}

History log;
History copies[COPY_COUNT];
byte copy_count;
byte time = 1;
int claimed_starts;
byte reader_offset;
int reader_records;
int used_offsets; /* A history variable, which no rule reads. */

hidden int start_offset;

#define get_mask_below(offset) (get_bit(offset) - 1)
#define limit (RATE * time)
#define is_accepted(offset) ((offset) <= log.end_offset && !has_bit(log.lost_positions, offset))

#ifdef IGNORE_SCHEDULE
#define is_within_schedule true
#else
#define is_within_schedule (log.end_offset <= limit)
#endif

#ifdef APPEND_BEFORE_RANGE
#define may_append (!log.is_deleted && is_within_schedule)
#else
#define may_append (!log.is_deleted && is_within_schedule && !log.is_range_due)
#endif

#ifdef CONTINUE_WITHOUT_CLAIM
#define may_continue log.is_deleted
#else
#define may_continue (log.is_deleted && (claimed_starts & ~get_mask_below(log.end_offset)) == 0)
#endif

inline copy_history(destination, source) {
  destination.records = source.records;
  destination.lost_positions = source.lost_positions;
  destination.end_offset = source.end_offset;
  destination.range_count = source.range_count;
  destination.is_range_due = source.is_range_due;
  destination.is_deleted = source.is_deleted
}

inline append_record() {
  check_property(OFFSET_HAS_ONE_VALUE, !has_bit(used_offsets, log.end_offset));
  used_offsets = used_offsets | get_bit(log.end_offset);
  log.records = log.records | get_bit(log.end_offset);
  log.end_offset++
}

inline commit_range() {
#ifdef SKIP_FIXED_COUNT
  start_offset = get_min(log.end_offset + 3, MAX_OFFSET);
#else
  start_offset = get_max(limit, log.end_offset + 1);
#endif
  log.lost_positions = log.lost_positions | (get_mask_below(start_offset) & ~get_mask_below(log.end_offset + 1));
  log.end_offset = start_offset;
  claimed_starts = claimed_starts | get_bit(start_offset); /* After a disk restore, the manifest of the fork shows it. */
  log.is_range_due = false;
  log.range_count = get_min(log.range_count + 1, 2);
  check_property(REACH_SECOND_RANGE, log.range_count < 2)
}

/* A restore takes a tick. The copy of a deleted log is its archive, which proves its end. */
inline restore_copy(index) {
  copy_history(log, copies[index]);
#ifndef CLOCK_STANDS_STILL
  time++;
#endif
  if
  :: may_continue ->
     check_property(REACH_DENSE_RESTORE, log.records == 0);
     claimed_starts = claimed_starts | get_bit(log.end_offset)
  :: else ->
#ifndef NO_RANGE
     log.is_range_due = true;
#endif
     skip
  fi;
  log.is_deleted = false
}

inline read_to_end() {
  check_property(ACCEPTED_POSITION_HAS_SAME_RECORDS, reader_records == (log.records & get_mask_below(reader_offset)));
  reader_records = log.records;
  reader_offset = log.end_offset
}

active proctype Site() {
  byte index;
  do
  :: d_step { time < MAX_TIME -> time++ }
  :: d_step { may_append && log.end_offset < MAX_OFFSET -> append_record() }
  :: d_step { log.is_range_due && log.end_offset < MAX_OFFSET -> commit_range() }
  :: d_step { !log.is_range_due && !log.is_deleted -> log.is_deleted = true }
  :: d_step { copy_count < COPY_COUNT -> copy_history(copies[copy_count], log); copy_count++ }
  :: atomic {
       select (index : 0 .. COPY_COUNT - 1);
       if
       :: d_step { index < copy_count && time < MAX_TIME -> restore_copy(index) }
       :: else
       fi;
       index = 0
     }
#ifdef ACCEPT_LOST_POSITION
  :: d_step { reader_offset <= log.end_offset -> read_to_end() }
#else
  :: d_step { is_accepted(reader_offset) -> read_to_end() }
#endif
  od
}
