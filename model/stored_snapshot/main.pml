/*
 * Stored snapshot model: whether the bytes of one stored snapshot survive disk faults on five voters. The witness
 * covers the log and the hard state only, so a voter can be ACTIVE again without bytes that it reported as flushed. See
 * ../README.md.
 */

#define VOTERS 5
#define MAJORITY 3
#define MAX_FAULTY 2

#define SNAPSHOT_BYTES_SURVIVE 1

#include "../property.pml"

byte holders; /* Voters whose disk has the bytes. */
byte reporters; /* Voters that have reported the bytes as flushed, in any of their processes. */
byte faulty_voters;
bit is_manifest_committed;

active [VOTERS] proctype Voter() {
  do
  :: d_step {
       !has_bit(holders, _pid) && (!is_manifest_committed || holders != 0) -> /* An upload, or a repair from a peer. */
       printf("voter %d flushes the bytes\n", _pid);
       holders = holders | get_bit(_pid);
       reporters = reporters | get_bit(_pid);
       faulty_voters = faulty_voters & ~get_bit(_pid)
     }
  :: d_step {
       !is_manifest_committed && count_bits(reporters) >= MAJORITY ->
       printf("the manifest commits\n");
       is_manifest_committed = true;
       check_property(SNAPSHOT_BYTES_SURVIVE, holders != 0)
     }
  :: d_step {
       has_bit(holders, _pid) && count_bits(faulty_voters) < MAX_FAULTY ->
       printf("voter %d is rolled back to a copy without the bytes\n", _pid);
       holders = holders & ~get_bit(_pid);
       faulty_voters = faulty_voters | get_bit(_pid);
       check_property(SNAPSHOT_BYTES_SURVIVE, !is_manifest_committed || holders != 0)
     }
#ifdef FAULT_ENDS_WHEN_ACTIVE
  :: d_step {
       has_bit(faulty_voters, _pid) ->
       printf("voter %d is ACTIVE because its log matches its witness\n", _pid);
       faulty_voters = faulty_voters & ~get_bit(_pid)
     }
#endif
  od
}
