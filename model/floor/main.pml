/*
 * Floor model: the replicated retention state of one log. Each step applies one committed entry, so the number of
 * entries is unbounded. The leader's plan stays in flight while any other entries are ordered before it. See
 * ../README.md.
 */

#ifndef MAX_OFFSET
#define MAX_OFFSET 2
#endif
#define CONSUMERS 2
#define KINDS 2

#define FLOOR_RESPECTS_CHECKPOINTS 1
#define FLOOR_HAS_SNAPSHOT 2
#define FLOOR_HAS_SNAPSHOT_OF_KIND 3
#define FLOOR_IS_MONOTONIC 4
#define PROTECTED_IS_NOT_EVICTED 5
#define REACH_EVICTION 100
#define REACH_STALE_PLAN 101

#include "../property.pml"

mtype = { UNREGISTERED, REGISTERED, EVICTED };

typedef Consumer {
  mtype status = UNREGISTERED;
  byte checkpoint;
  byte kind; /* KINDS if the consumer declares none. */
  bit is_evictable
}

Consumer consumers[CONSUMERS];
byte end_offset;
byte floor;
byte snapshot_offsets[KINDS]; /* Highest offset of each kind; 0 if there is none. */
byte planned_floor; /* 0 if no floor entry is in flight. */
bit plan_evicts;

hidden int consumer, safe_limit, previous_floor;

#define is_registered(id) (consumers[id].status == REGISTERED)
#define get_highest_snapshot get_max(snapshot_offsets[0], snapshot_offsets[1])
#define is_eviction_candidate(id, target) \
  (is_registered(id) && consumers[id].is_evictable && consumers[id].checkpoint < target)

/* Sets safe_limit to its value after the evictable consumers below eviction_target are gone. */
inline compute_safe_limit(eviction_target) {
#ifdef IGNORE_SNAPSHOTS
  safe_limit = end_offset;
#else
  safe_limit = get_highest_snapshot;
#endif
  for (consumer : 0 .. CONSUMERS - 1) {
    if
    :: is_registered(consumer) && !is_eviction_candidate(consumer, eviction_target) ->
#ifndef IGNORE_CHECKPOINTS
       safe_limit = get_min(safe_limit, consumers[consumer].checkpoint);
#endif
       if
#ifndef IGNORE_KINDS
       :: consumers[consumer].kind < KINDS ->
          safe_limit = get_min(safe_limit, snapshot_offsets[consumers[consumer].kind])
#endif
       :: else
       fi
    :: else
    fi
  }
}

inline remove_consumer(id, new_status) {
  consumers[id].status = new_status;
  consumers[id].checkpoint = 0;
  consumers[id].kind = 0;
  consumers[id].is_evictable = false
}

inline apply_floor_entry() {
  for (consumer : 0 .. CONSUMERS - 1) {
    if
#ifdef EVICT_PROTECTED
    :: plan_evicts && is_registered(consumer) && consumers[consumer].checkpoint < planned_floor ->
#else
    :: plan_evicts && is_eviction_candidate(consumer, planned_floor) ->
#endif
       check_property(PROTECTED_IS_NOT_EVICTED, consumers[consumer].is_evictable);
       check_property(REACH_EVICTION, false);
       remove_consumer(consumer, EVICTED)
    :: else
    fi
  }
  compute_safe_limit(0);
  check_property(REACH_STALE_PLAN, planned_floor <= safe_limit);
  previous_floor = floor;
#if defined(LIMIT_AT_PLANNING_ONLY)
  floor = get_max(floor, planned_floor);
#elif defined(FLOOR_WITHOUT_MAX)
  floor = get_min(planned_floor, safe_limit);
#else
  floor = get_max(floor, get_min(planned_floor, safe_limit));
#endif
  check_property(FLOOR_IS_MONOTONIC, floor >= previous_floor);
  for (consumer : 0 .. CONSUMERS - 1) {
    if
    :: floor > previous_floor && is_registered(consumer) && consumers[consumer].kind < KINDS ->
       check_property(FLOOR_HAS_SNAPSHOT_OF_KIND, snapshot_offsets[consumers[consumer].kind] >= floor)
    :: else
    fi
  }
  planned_floor = 0;
  plan_evicts = false
}

#ifdef ACCEPT_CHECKPOINT_BELOW_FLOOR
#define is_checkpoint_accepted(offset) (offset <= end_offset)
#else
#define is_checkpoint_accepted(offset) (floor <= offset && offset <= end_offset)
#endif

active proctype Log() {
  byte id, offset, kind;
  do
  :: atomic {
       select (id : 0 .. CONSUMERS - 1);
       select (offset : 0 .. MAX_OFFSET);
       if
       :: end_offset < MAX_OFFSET -> end_offset++
       :: !is_registered(id) && is_checkpoint_accepted(offset) ->
          select (kind : 0 .. KINDS);
          if
          :: consumers[id].is_evictable = true
          :: skip
          fi;
          printf("consumer %d registers at %d with kind %d\n", id, offset, kind);
          consumers[id].status = REGISTERED;
          consumers[id].checkpoint = offset;
          consumers[id].kind = kind
       :: is_registered(id) && is_checkpoint_accepted(offset) -> /* An advance or an explicit rewind. */
          printf("consumer %d moves its checkpoint to %d\n", id, offset);
          consumers[id].checkpoint = offset
       :: is_registered(id) -> printf("consumer %d unregisters\n", id); remove_consumer(id, UNREGISTERED)
       :: floor <= offset && offset <= end_offset ->
          select (kind : 0 .. KINDS - 1);
          printf("snapshot of kind %d at %d\n", kind, offset);
          snapshot_offsets[kind] = get_max(snapshot_offsets[kind], offset)
       :: planned_floor == 0 && offset > floor ->
          if
          :: plan_evicts = true
          :: skip
          fi;
          d_step {
            compute_safe_limit(plan_evicts * offset);
            planned_floor = get_min(offset, safe_limit);
            printf("leader plans floor %d, plan_evicts=%d\n", planned_floor, plan_evicts);
            plan_evicts = plan_evicts && planned_floor > 0
          }
       :: d_step { planned_floor > 0 -> apply_floor_entry(); printf("floor entry applied: floor=%d\n", floor) }
       :: skip
       fi;
       d_step {
         for (consumer : 0 .. CONSUMERS - 1) {
           check_property(FLOOR_RESPECTS_CHECKPOINTS,
             !is_registered(consumer) || floor <= consumers[consumer].checkpoint)
         }
         check_property(FLOOR_HAS_SNAPSHOT, floor <= get_highest_snapshot && get_highest_snapshot <= end_offset);
         id = 0;
         offset = 0;
         kind = 0
       }
     }
  od
}
