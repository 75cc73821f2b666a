# A log that was created during an outage stayed down

Found by an independent model-run test of availability. A log was created while two nodes were down. A third died, and
the two returned. With four nodes running the log had no leader.

**Cause.** Only a process that the creation named could found a replica. A later process could not tell a log that it
never had from one that a restore had removed.

**Fix.** Each node keeps a boot nonce among its witnesses, and the catalog records it. The creation names it for every
voter, and every run leaves a witness, so a named node without one founds its replica. The simulator no longer trusts
disks by itself, and heals only a bare majority first in 90% of the eligible runs instead of 40%.

Rejected: a catalog offset in place of the nonce, because a replaced host that returns would then found the replica a
second time.

**Cost.** One catalog record per reboot of a host.

**Test.** `RestartTest.resumesLogThatWasCreatedWhileTwoNodesWereDown`, `foundsNoReplicaAgainAfterItsDiskIsEmptied`.
