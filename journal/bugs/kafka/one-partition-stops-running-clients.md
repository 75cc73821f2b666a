# An unavailable or full partition stopped running Kafka clients on the others

**Found by** an independent model-run test of partitioned logs.

| Client | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| A member with `commitSync()` | One poll per minute | It repeated error 14 until its timeout, and nothing started the rebalance that withholds the partition | `FailingCommits`: after 10 s of such retries the commit gets error 27, and the group rebalances |
| kafkajs | Nothing was delivered | It discards a Metadata response in which one partition lacks a leader | Its single broker is named for those too |
| A reader with `assign` | Its stored commit was reported as failed | It waited for the group's registration on all partitions | The declaration in partition 0 suffices, and the registrations follow in the background |

**Open** for a full partition. Withholding that too for 30 s freed the member, and was undone: a group that holds the floor must read on until its commit frees space, and instead started over for ever.

**Rejected, from kafkajs's source.** A leader of -1 without an error: its consumer would ignore that partition until its next Metadata request, up to five minutes after an election.

**Cost.** The blocked `commitSync()` throws `RebalanceInProgressException`, and the partition's uncommitted records are repeated.

**Test.** `UnavailablePartitionTest.runningClientsContinueWithTheAvailablePartition`, `FailingCommitsTest`.
