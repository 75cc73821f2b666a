/*
 * Archive model: the floor, the local floor and the archived point of one log, with one record per entry. Attempts
 * upload at once, as those of two leaders do. Their writes, their commit entries and deletions take effect after any
 * delay. See ../README.md.
 */

#ifndef MAX_OFFSET
#define MAX_OFFSET 2
#endif
#define ATTEMPTS 3

#define FLOORS_ARE_BELOW_ARCHIVED 1
#define ARCHIVE_HOLDS_RECORDS 2
#define REACH_ORPHAN_DELETION 100

#include "../property.pml"

mtype = { UNUSED, WRITING, PROPOSED, ENDED };

/* An attempt writes one object under a key of its own. */
typedef Attempt {
  mtype phase = UNUSED;
  byte first_offset;
  byte last_offset; /* Exclusive. */
  bit is_write_pending;
  bit is_stored;
  bit is_deletion_pending
}

Attempt attempts[ATTEMPTS];
byte floor, local_floor, archived;
byte object_ids[MAX_OFFSET]; /* The attempt that the index names for each archived record. */

hidden int record;

#define is_referenced(id) (object_ids[attempts[id].last_offset - 1] == id)

#ifdef COMMIT_BEFORE_WRITE
#define may_propose(id) true
#else
#define may_propose(id) attempts[id].is_stored
#endif

#ifdef COMMIT_OVERLAPPING_RANGE
#define continues_archive(id) (attempts[id].first_offset <= archived && archived <= attempts[id].last_offset)
#else
#define continues_archive(id) (attempts[id].first_offset == archived)
#endif

#define is_orphan(id) (attempts[id].last_offset <= archived && !is_referenced(id))
#ifdef DELETE_AFTER_UNKNOWN_OUTCOME
#define is_garbage(id) (is_orphan(id) || attempts[id].phase == PROPOSED)
#else
#define is_garbage(id) (is_orphan(id) || attempts[id].last_offset <= floor)
#endif

#ifdef FLOOR_IGNORES_ARCHIVE
#define floor_limit MAX_OFFSET
#else
#define floor_limit archived
#endif

inline apply_commit_entry(id) {
  attempts[id].phase = ENDED;
  if
  :: continues_archive(id) ->
     for (record : attempts[id].first_offset .. attempts[id].last_offset - 1) {
       object_ids[record] = id
     }
     archived = attempts[id].last_offset
  :: else
  fi
}

active proctype Log() {
  byte id, offset;
  do
  :: atomic {
       select (id : 0 .. ATTEMPTS - 1);
       select (offset : 1 .. MAX_OFFSET);
       if
       :: attempts[id].phase == UNUSED && offset > archived ->
          printf("attempt %d uploads [%d, %d)\n", id, archived, offset);
          attempts[id].phase = WRITING;
          attempts[id].first_offset = archived;
          attempts[id].last_offset = offset;
          attempts[id].is_write_pending = true
       :: attempts[id].is_write_pending -> attempts[id].is_write_pending = false; attempts[id].is_stored = true
       :: attempts[id].phase == WRITING && may_propose(id) -> attempts[id].phase = PROPOSED
       :: d_step { attempts[id].phase == PROPOSED -> apply_commit_entry(id); printf("archived=%d\n", archived) }
       :: attempts[id].is_stored && is_garbage(id) ->
          check_property(REACH_ORPHAN_DELETION, !is_orphan(id));
          attempts[id].is_deletion_pending = true
       :: attempts[id].is_deletion_pending ->
          printf("the object of attempt %d is deleted\n", id);
          attempts[id].is_deletion_pending = false;
          attempts[id].is_stored = false
       :: local_floor = get_max(local_floor, get_min(offset, archived))
       :: floor = get_max(floor, get_min(offset, floor_limit)); local_floor = get_max(local_floor, floor)
       fi;
       d_step {
         check_property(FLOORS_ARE_BELOW_ARCHIVED, floor <= local_floor && local_floor <= archived);
         for (record : floor .. archived - 1) {
           check_property(ARCHIVE_HOLDS_RECORDS, attempts[object_ids[record]].is_stored)
         }
         id = 0;
         offset = 0
       }
     }
  od
}
