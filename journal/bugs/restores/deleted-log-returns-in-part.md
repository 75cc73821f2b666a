# A deleted log's unlisted partition returned

**Found by** an independent model-run test of restores. After a restore of the metadata nodes, one partition only waited
for a voter. `log delete` succeeded, and that partition was then listed again, took appends and held the name.

**Cause.** `LogDeleted` recorded only the listed ids.

**Fix.** From format 4 on it records all ids of the log, and no deleted id is adopted. That alone destroyed a waiting
partition despite its consumers, as an independent model-run test showed. The deletion is therefore refused while the nodes
that store an unlisted partition, or do not answer, could be its majority.

**Messages.** `log delete` and `consumer unregister` suggested each other, and an eviction reported `NO_QUORUM`. The
error of an unlisted partition now names the unregistration by partition, and an eviction returns it at once. The client
finds the first listed partition by error codes, and no longer by that text.

**Tests.** `UnlistedPartitionTest`, and `fault-tests/regressions/deleted-log-returns-in-part.py`.
