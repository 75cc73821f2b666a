# `log delete` destroyed a partition that waited for a voter which the restored catalog lacked

**Found by** an independent model-run test of [the refusal](deleted-log-returns-in-part.md).

**Cause.** `UnlistedPartitions` counted only the nodes of the restored catalog, against the voters of another partition.

**Fix.** It counts the voters that the replicas name and the catalog lacks, against the smallest reported voter set. If no replica
answers, any silent node refuses the deletion. If all nodes answer and none has a replica, the remaining voters may all have joined
after the backup. No refusal could ever end then, so `LogDeleted` names the partition as kept, and it is listed again if it returns.

**Cost.** Only a log with an unlisted partition pays: a second round of queries, and a refusal while a node is down.

**Tests.** `UnlistedPartitionTest`, and `fault-tests/regressions/deletion-overlooks-late-joined-voter.py`.
