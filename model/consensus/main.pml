/* Consensus model: the durable, commit and visible watermarks, elections and restarts of one log. See ../README.md. */

#include "state.pml"
#include "../property.pml"
#include "disk.pml"
#include "replication.pml"
#include "election.pml"
#include "restart.pml"
#include "schedule.pml"

/*
 * Runs, to a fixed point, the actions that only enable more behaviour: sending votes and reports, committing, learning
 * commit and becoming ACTIVE. Delaying one of them cannot cause a violation that performing it at once avoids.
 */
inline propagate_watermarks() {
  has_changed = true;
  do
  :: has_changed ->
     has_changed = false;
     for (voter : 0 .. VOTERS - 1) {
       if
       :: DISK == SYNCHRONOUS || !has_bit(SLOW_DISKS, voter) -> flush_all(replicas[voter])
       :: else
       fi;
       matched_index = get_matched_index;
       learn_commit();
       if
       :: !replicas[voter].is_active -> activate_on_proof()
       :: else
       fi;
#ifdef TRUSTED_DISKS
       end_trust_if_settled();
#endif
       if
       :: replicas[voter].is_active && !is_trusted(replicas[voter]) -> write_witness(replicas[voter])
       :: else
       fi;
       send_durable_votes();
       for (peer : 0 .. VOTERS - 1) {
         if
         :: replicas[peer].role == LEADER -> report_durable_index(peer)
         :: else
         fi
       }
       if
       :: replicas[voter].role == LEADER && replicas[voter].acknowledged != 0 -> advance_commit()
       :: else
       fi
     }
  :: else -> break
  od
}

inline check_invariants() {
  holder_count = 0;
  for (voter : 0 .. VOTERS - 1) {
    scratch_log = get_prefix(replicas[voter].memory.log, replicas[voter].commit_index);
    check_property(VISIBLE_IS_COMMITTED,
      replicas[voter].commit_index == get_length(scratch_log) && is_prefix(scratch_log, committed_log));
    scratch_log = get_prefix(replicas[voter].memory.log, replicas[voter].durable_index);
    check_property(DURABLE_IS_ON_DISK, is_prefix(scratch_log, replicas[voter].disk.log));
    holder_count = holder_count + (has_bit(faulty_voters, voter) || is_prefix(committed_log, replicas[voter].disk.log));
    if
    :: replicas[voter].role == LEADER -> collect_stale_read_acks()
    :: else
    fi
  }
  check_property(COMMIT_DURABILITY, holder_count >= MAJORITY);
  for (scratch_term : 1 .. MAX_TERM - 1) {
    scratch_log = get_prefix(leader_log[scratch_term], leader_commit[scratch_term]);
    for (position : scratch_term + 1 .. MAX_TERM) {
      check_property(LEADER_COMPLETENESS,
        !has_bit(elected_terms, position) || is_prefix(scratch_log, leader_log[position]))
    }
  }
}

/* Founding replicas start ACTIVE. Voter 0 has just won term 1 with a minimal majority and queued its first entry. */
inline create_log() {
  for (voter : 0 .. VOTERS - 1) {
    replicas[voter].is_active = true;
#ifdef SUPERSEDED_RUNS
    replicas[voter].is_founding_run = true;
#endif
    replicas[voter].memory.term = (voter < MAJORITY);
    replicas[voter].memory.voted = (voter < MAJORITY);
    flush_all(replicas[voter])
  }
  replicas[0].role = LEADER;
  replicas[0].memory.log = 1;
  leader_log[1] = 1;
  elected_terms = get_bit(1)
}

#define is_created (elected_terms != 0)
#define offer_vote(candidate) is_scheduled(VOTE, candidate) && can_grant_vote(candidate) -> argument = candidate
#define offer_receive(sender_term) \
  is_scheduled(RECEIVE, sender_term) && can_receive(sender_term) -> argument = sender_term
#define offer_restart(fault) is_scheduled(RESTART, fault) && is_created && has_bit(FAULTS, fault) && can_restart

active [VOTERS] proctype Voter() provided (is_created || _pid == 0) {
  byte argument;
  do
  :: atomic {
       if
       :: d_step { !is_created -> create_log() }
       :: d_step {
            is_created && is_scheduled(CAMPAIGN, 0) && self.memory.term < MAX_TERM && permits_log(self.memory.log) ->
            printf("voter %d campaigns\n", _pid);
            begin_campaign()
          }
       :: if
          :: offer_vote(0)
          :: offer_vote(1)
          :: offer_vote(2)
#if VOTERS > 3
          :: offer_vote(3)
          :: offer_vote(4)
#endif
          fi;
          d_step { printf("voter %d votes for %d\n", _pid, argument); grant_vote(argument) }
       :: d_step { is_scheduled(WIN, 0) && can_win -> printf("voter %d becomes leader\n", _pid); become_leader() }
       :: d_step { is_scheduled(APPEND, 0) && can_append -> printf("voter %d appends\n", _pid); append_entry() }
       :: if
          :: offer_receive(1)
          :: offer_receive(2)
          :: offer_receive(3)
          :: offer_receive(4)
          :: offer_receive(5)
          fi;
          d_step { printf("voter %d receives from term %d\n", _pid, argument); receive_append(argument) }
       :: d_step {
            is_scheduled(INSTALL, 0) && can_install_checkpoint ->
            printf("voter %d installs a checkpoint\n", _pid);
            install_checkpoint()
          }
#if DISK == ASYNCHRONOUS
       :: d_step {
            is_scheduled(FLUSH, 0) && has_queued_writes(self) ->
            printf("voter %d flushes\n", _pid);
            flush_all(self)
          }
#elif DISK == PIPELINED
       :: d_step {
            is_scheduled(BEGIN_FLUSH, 0) && !is_flushing && has_queued_writes(self) ->
            printf("voter %d begins a flush\n", _pid);
            begin_flush()
          }
       :: d_step {
            is_scheduled(FLUSH, 0) && is_flushing ->
            printf("voter %d completes a flush\n", _pid);
            complete_flush()
          }
#endif
#ifdef TRUSTED_DISKS
       :: d_step {
            is_created && is_scheduled(TRUST_DISK, 0) && !self.is_active && self.role != LEADER ->
            printf("voter %d trusts its disk\n", _pid);
            trust_disk()
          }
#endif
#ifdef COLD_START
       :: d_step {
            is_created && is_scheduled(TRUST_DISK, 0) && can_cold_start ->
            printf("voter %d trusts its disk\n", _pid);
            activate_replica(self)
          }
#endif
       :: if
          :: offer_restart(PROCESS_CRASH) -> choose_surviving_writes(); argument = PROCESS_CRASH
          :: offer_restart(POWER_LOSS) -> choose_surviving_writes(); argument = POWER_LOSS
          :: offer_restart(ROLLBACK) && can_lose_state -> choose_disk_copy(); argument = ROLLBACK
          :: offer_restart(EMPTY_DISK) && can_lose_state -> erase_disk(true); argument = EMPTY_DISK
#ifdef SUPERSEDED_RUNS
          :: is_created && self.has_rejoined && can_restart && can_lose_state ->
             erase_disk(false); argument = SUPERSEDED_RUN
#endif
          fi;
          d_step { printf("voter %d restarts after fault %d\n", _pid, argument); restart_process(argument) }
       fi;
       d_step {
         argument = 0;
         finish_step();
         propagate_watermarks();
         discard_dead_campaigns();
         printf("  term=%d voted=%d log=%o disk_term=%d disk_log=%o commit_index=%d is_active=%d committed_log=%o\n",
           self.memory.term, self.memory.voted, self.memory.log, self.disk.term, self.disk.log, self.commit_index,
           self.is_active, committed_log);
         check_invariants();
         skip
       }
     }
  od
}

#ifdef SCENARIO
active proctype Script() {
  is_created && next_action == NO_ACTION;
#include "selected_scenario.pml"
  ;
  next_action = ANY_ACTION
}
#endif
