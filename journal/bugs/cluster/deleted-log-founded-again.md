# After a restore, a deleted log was founded again as an empty one

Found by an independent model-run test of restores. A log was deleted, all nodes stopped, and the metadata log's nodes
were restored from a copy that had it. Its other voters started as active, empty replicas, and replaced the restored records.

**Cause.** A missing witness counted as proof that a replica had never run during this boot, but a deletion removes the
witness. Only the process's memory recorded the deletion.

**Fix.** The witness of the boot nonce holds the highest creation version of a deleted log. Up to it, a missing witness
proves nothing. Keeping each deleted log's witness instead would use shared memory without a bound.

**Cost.** Creation versions repeat after a restore. Until they pass that number, a node that is down at a log's creation must rejoin it.

**Test.** `RestoreTest.foundsNoDeletedLogAgainAfterRestart`.
