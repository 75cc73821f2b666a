# 156: The archive, restores and the snapshot quota

A model that had not written these features ran this review.

## Method

Three nodes archived logs of 4 MiB to a directory. Each record of 1 KB held its number, and each read was compared with that sequence.

| Case | Result |
| --- | --- |
| The leader is killed during appends | The command line, HTTP and kcat read all 12,000 records, and found offset 3,000 by time |
| A read with proxies running | 6,000 of 6,000 records |
| A restore into a new cluster | The session, checkpoint, snapshot and settings were equal; 12,000 repeated lines were duplicates |
| A missing or damaged object | An error in all three interfaces. kcat shows only "Policy violation" |
| `archive-uri` is changed or removed while the archive has the only copy | Refused |
| An unwritable store, or another directory on one node | Appends were refused, and no record was lost |
| The store is replaced by an empty directory, and later returns | **Records were lost** |

## Findings

1. **Fixed.** Uploads to the empty directory were committed, the replicas deleted offsets 1,000 to 5,547, and `retention explain` showed no
   problem. The leader now reads the last committed root with each upload and before each retry. The same run ends with `DISK_FULL`, and
   reads 8,000 of 8,000 records once the store is back. The check costs one read per upload. It cannot protect a log before its first commit,
   or notice a replacement between that read and the commit.
2. **Open.** `cluster restore` restores deleted logs, and a full log on full disks refuses a first snapshot above its quota. Both have a
   row in the README and a test.
3. **Not changed.** A consumer's `lag_bytes` omits records that are only in the archive: 398 bytes for 11,923 records after a restore. With
   `--timeout 4s`, a log that an unavailable store had just filled answered `OVERLOADED`; with 15 s, `DISK_FULL`.

## Changed tests

| Test | As strict as before? |
| --- | --- |
| `FullLogTest` | No. A first snapshot of 25% now needs `snapshot-bytes`, the refusal of a larger one than the default quota had become an expected result, and the fixture no longer uses format 2. The known-issue test is back |
| `SnapshotSpaceTest`, `SpaceDivisionTest` | No, as [decision 140](../decisions/140-snapshot-quota.md) intends: records get 89% instead of 93%, and an upload may cut another log's unpinned records |
| `EvictionsAreJustified` | It has one narrow exception, which does not check that a newer snapshot exists. Protected consumers are still checked |
| `OrderedWatermarks`, `ConditionalProducer` | Yes. The local floor equals the floor without an archive, and `ArchiveIsComplete` bounds it otherwise |

## Not covered

S3, TLS, partitions, `archive-retain`, pauses, a read by time through a proxy, and the quota on real processes.
