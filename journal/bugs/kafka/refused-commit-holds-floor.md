# A refused first commit held the floor of every partition

**Found by** an independent model-run test of partitioned logs.

**How it showed.** An unregistered group committed an offset below the floor of partition 1, and got error 44. No partition was cut again, although `consumer list` was empty.

**Cause.** The group was declared in partition 0 before the later partition checked the offset, and the declaration remained.

**Fix.** The listener checks the offset first. A cut between that check and the declaration still leaves one, which `retention explain` names.

**Cost.** One query per registration in a later partition.

**Test.** `RefusedRegistrationTest`.
