# A token of another partition was reported as a recreated log

**Found by** an independent model-run test of the clients. A read of a whole partitioned log with its current token failed with `HISTORY_DIVERGED`, which says to discard what was built.

**Cause.** Each partition has its own log id, and any other id was taken for that of a deleted predecessor.

**Fix.** The client compares the token with the other partitions first, and answers `INVALID_ARGUMENT` with the one that issued it.

**Test.** `PartitionedClientTest.readNamesThePartitionOfAMisplacedToken`.
