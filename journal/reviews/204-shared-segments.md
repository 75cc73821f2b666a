# Shared segments, partition floors and `archive retire`

A model that had not written these features ran this review, on a loaded machine. It found one loss, in `archive retire`, and none in
[shared segments](../decisions/180-shared-segments.md).

## Shared segments

**Method.** Each node had its own ext4 image; a power loss shut that file system down without a journal flush. A client appended to 40 quiet logs. Eleven
were cut continuously, three were deleted and created again, one turned hot and quiet again, and six fell idle at times. `tail-cache-bytes=1MiB` made shared
segments 256 KiB, so they were reused and compacted often. After each fault, every acknowledged record above the floor was read from every node and
compared by hash. A single node has no peer whose repair could hide a loss.

The faults were kills, power losses, a power loss during recovery or after 3 to 5 s without appends, and a power loss and restart on a full disk. With three nodes they hit one or all.

| Cluster | `shared-flush` | Faults | Acknowledged | Missing or wrong |
| --- | --- | --- | --- | --- |
| 1 node | `always` | 25 | 102,568 | 0 |
| 1 node | `auto` | 11 | 50,604 | 0 |
| 3 nodes | `auto` | 23 | 105,306 | 0 |
| 1 node of release 0.2.0, upgraded after a power loss | `always` | 3 | 11,930 | 0 |

The upgrade needed the write-ahead log: a copy without those files had 297 of 330 records in three sampled logs. `fault-tests/run-upgrade` passed.
The checker at first also reported a floor above 0 in the re-created logs. That was its own error, since such a log continues its predecessor's offsets; only the second row ran with the corrected check.

A node that starts while another file fills its disk measures a small capacity, and refuses some appends until its next start. `disk-capacity` documents this.

Reading the recovery, the epochs, the write-back and the replay found no loss.

## Partition floors

Two registrations were interrupted by closing the client, after 1 and after 7 of 8 partitions. No trim moved a floor. The first was checked again after a kill of
the node, and its repetition then read every record.

## Archive, on MinIO

- **Fixed.** `archive retire` accepted any earlier restore as the successor of an instance. After a drill at offset 2,000, whose log was even deleted, it removed
  the only manifest of offsets 2,000 to 2,499, and no command could reach them. It now refuses unless an existing log was restored from the instance's end, or `--force` is given.
  The loss was reproduced by hand before the fix; `ArchiveIT` has the test.
- `cluster restore` skipped a deleted log and chose the newer of two logs with one name. `log restore` brought the deleted one back.
- After a retirement, expired objects were deleted, and all records above the floors stayed readable.
- With the store emptied, the archived offset stayed, and a deletion waited. Both resumed when the content returned, and `archive verify` passed.
  Meanwhile the retries left objects in the empty store, and the deletion's timeout said "no majority answered" before the real cause.

## Changed tests

| Test | As strict as before? |
| --- | --- |
| `StorageWorkload` | Weaker with shared flushes: a crash during a truncation may leave any longer prefix. Raft permits that, and the new order of writes causes it |
| `AutoSharedFlushTest`, removed | Its case is in `SharedSegmentsTest`, which also compares contents, but in the mode `always` |
| `WriteBackSchedulerTest`, removed | Its class is gone |
| `FileDamage` | Accepts unrepaired damage in `shared/`, as it did in the write-ahead log. Those files now serve reads, so it proves less |
| `SharedSegmentsTest`, `WalReplayTest`, the mutants | Stricter. Each removed mutant has a successor |
| `SharedFlushTest`, `SharedFlushPolicyTest`, `HardLinkTest`, `FullStorageTest`, `DamageHistoryTest`, `VoteRecoveryTest` | Yes |
| `PartitionedLogTest.expectedToFail...`, removed | `PartitionPolicyTest` asserts the correct result |
| `ArchiveTest.laggingConsumer...` | It now waits for the upload before it measures, and halves the limit; it also checks the lag |
| `FullLogTest` | Stricter: it runs in formats 2 and 3, and skips only the quota cases in format 2 |

**Not covered:** shared segments of the default size, damaged shared files on real processes, five nodes with many logs, Kafka groups on partitions, and running the mutants.
