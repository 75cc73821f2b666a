/*
 * Segment model: deletion, state checkpoints, checkpoint install and restart on one replica. Consensus is an agreed log
 * whose uncommitted suffix can be replaced. Entry i is one segment and holds offset i - 1. See ../README.md.
 */

#ifndef MAX_INDEX
#define MAX_INDEX 4
#endif

#define DELETES_ONLY_BELOW_COMMITTED_FLOOR 1
#define DISK_IS_RECOVERABLE 2
#define DELETION_SURVIVES_RESTART 3
#define SERVED_WATERMARKS_ARE_ORDERED 4
#define ACTIVE_HOLDS_REPORTED 5
#define REACH_READ_AFTER_INSTALL 100
#define REACH_WITNESS_ACCEPTS_CHECKPOINT 101

#include "../property.pml"

byte floor_after[MAX_INDEX + 1]; /* The floor after applying each entry of the agreed log. */
byte last_index;
byte commit_index;

/* The disk holds entries first_offset + 1 .. durable_index and the replicated state after entry checkpoint_index. */
typedef Disk {
  byte first_offset;
  byte durable_index;
  byte checkpoint_index;
  bit is_installed /* History: first_offset comes from an install, not from a deletion. */
}

Disk disk;
Disk backup;
byte received_index;
byte applied_index; /* The visible watermark; it can exceed disk.durable_index. */
byte pending_checkpoint; /* A state checkpoint that is written but not yet durable, or 0. */
byte install_index; /* The checkpoint being installed, or 0. */
bit is_active = true;
byte witness_index; /* The witness exists exactly while is_active is set. */
byte witness_commit_index;
byte reported_index; /* History: the highest durable index reported as ACTIVE. */

inline copy_disk(destination, source) {
  destination.first_offset = source.first_offset;
  destination.durable_index = source.durable_index;
  destination.checkpoint_index = source.checkpoint_index;
  destination.is_installed = source.is_installed
}

inline reset_log(start_index) {
  disk.first_offset = start_index;
  disk.durable_index = start_index;
  disk.is_installed = true
}

inline write_witness() {
  if
  :: is_active ->
     witness_index = disk.durable_index;
     witness_commit_index = get_min(applied_index, disk.durable_index);
     reported_index = get_max(reported_index, disk.durable_index)
  :: else
  fi
}

#define holds_witnessed_entry (disk.first_offset < witness_index && witness_index <= disk.durable_index)

inline restart_replica(keeps_witness) {
  if
  :: disk.checkpoint_index > disk.durable_index ->
     reset_log(disk.checkpoint_index) /* Completes an interrupted install. */
  :: else
  fi;
  is_active = is_active && keeps_witness && (holds_witnessed_entry || disk.checkpoint_index >= witness_index);
  check_property(REACH_WITNESS_ACCEPTS_CHECKPOINT, !is_active || witness_index == 0 || holds_witnessed_entry);
  if
  :: !is_active -> witness_index = 0; witness_commit_index = 0
  :: else
  fi;
  received_index = disk.durable_index;
  applied_index = get_max(disk.checkpoint_index, witness_commit_index);
  pending_checkpoint = 0;
  install_index = 0;
  write_witness()
}

#if defined(DELETE_BEFORE_COMMIT)
#define get_deletion_limit floor_after[disk.durable_index]
#elif defined(DELETE_BEFORE_FLOOR_FLUSH)
#define get_deletion_limit floor_after[applied_index]
#else
#define get_deletion_limit floor_after[get_min(applied_index, disk.durable_index)]
#endif

#ifdef DELETE_BEFORE_CHECKPOINT_FLUSH
#define get_covered_index get_max(disk.checkpoint_index, pending_checkpoint)
#else
#define get_covered_index disk.checkpoint_index
#endif

#ifdef SERVE_BEFORE_FLOOR_APPLIED
#define is_serving is_active
#else
#define is_serving (is_active && disk.first_offset <= floor_after[applied_index])
#endif

active proctype Replica() {
  byte index;
  do
  :: atomic {
       if
       :: last_index < MAX_INDEX ->
          select (index : floor_after[last_index] .. last_index);
          last_index++;
          floor_after[last_index] = index;
          printf("leader appends entry %d with floor %d\n", last_index, index)
       :: commit_index < last_index -> commit_index++; printf("entry %d commits\n", commit_index)
       :: commit_index < last_index ->
          printf("a new leader discards entry %d\n", last_index);
          floor_after[last_index] = 0;
          last_index--;
          received_index = get_min(received_index, last_index);
          disk.durable_index = get_min(disk.durable_index, last_index);
          backup.durable_index = get_min(backup.durable_index, last_index);
          witness_index = get_min(witness_index, last_index);
          reported_index = get_min(reported_index, last_index)
       :: install_index == 0 && received_index < last_index ->
          received_index++;
          printf("receives entry %d\n", received_index)
       :: install_index == 0 && disk.durable_index < received_index ->
          disk.durable_index++;
          printf("flushes entry %d\n", disk.durable_index);
          write_witness()
       :: applied_index < get_min(commit_index, received_index) ->
          applied_index++;
          printf("applies entry %d\n", applied_index)
       :: install_index == 0 && pending_checkpoint == 0 &&
          disk.checkpoint_index < get_min(applied_index, disk.durable_index) ->
          select (index : disk.checkpoint_index + 1 .. get_min(applied_index, disk.durable_index));
          pending_checkpoint = index;
          printf("writes state checkpoint %d\n", index)
       :: pending_checkpoint > 0 ->
          disk.checkpoint_index = pending_checkpoint;
          pending_checkpoint = 0;
          printf("flushes its state checkpoint\n")
       :: install_index == 0 && disk.first_offset < get_min(get_deletion_limit, get_covered_index) ->
          disk.first_offset++;
          disk.is_installed = false;
          printf("deletes segment %d\n", disk.first_offset)
       :: install_index == 0 && pending_checkpoint == 0 && received_index < floor_after[commit_index] ->
          select (index : received_index + 1 .. floor_after[commit_index]); /* The first stored offset of some peer. */
          install_index = index;
          printf("begins to install checkpoint %d\n", index);
#ifdef INSTALL_RESETS_LOG_FIRST
          reset_log(index)
#else
          disk.checkpoint_index = index
#endif
       :: install_index > 0 ->
          printf("completes the install\n");
          disk.checkpoint_index = install_index;
          reset_log(install_index);
          received_index = install_index;
          applied_index = install_index;
          install_index = 0;
          write_witness()
       :: !is_active && commit_index == last_index && get_min(applied_index, disk.durable_index) == last_index ->
          printf("rejoins\n");
          is_active = true;
          write_witness()
       :: printf("backs up its disk\n"); copy_disk(backup, disk)
       :: printf("restarts on its backup\n"); copy_disk(disk, backup); restart_replica(true)
       :: printf("restarts after a crash\n"); restart_replica(true)
       :: printf("restarts after a power loss\n"); restart_replica(false)
       fi;
       index = 0;
       d_step {
         check_property(DELETES_ONLY_BELOW_COMMITTED_FLOOR, disk.first_offset <= floor_after[commit_index]);
         check_property(DISK_IS_RECOVERABLE, disk.first_offset <= disk.checkpoint_index);
         check_property(DELETION_SURVIVES_RESTART,
           disk.is_installed || disk.first_offset <= floor_after[disk.durable_index]);
         check_property(SERVED_WATERMARKS_ARE_ORDERED,
           !is_serving || (disk.first_offset <= floor_after[applied_index] &&
           floor_after[applied_index] <= applied_index && applied_index <= get_min(commit_index, received_index)));
         check_property(ACTIVE_HOLDS_REPORTED,
           !is_active || reported_index <= get_max(disk.durable_index, disk.checkpoint_index));
         check_property(REACH_READ_AFTER_INSTALL, !is_serving || !disk.is_installed)
       }
     }
  od
}
