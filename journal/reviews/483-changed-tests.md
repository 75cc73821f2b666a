# Changed tests between 0.4.0 and 0.5.0

An independent model-run review read every edit from `0ce69b29` to `102e962e` to an existing test, checker, mutant, model,
workload, script or guarantee. It built and ran nothing, so the measurements below are those of the changes' authors.
It found no removed assertion on durability, agreement or duplicates. The tests below are weaker, mostly about time.

## Weaker

| Test | Before | Now | Reason given |
| --- | --- | --- | --- |
| `ParallelSubscriptionTest`, lag on unequal links | 20 ms | 100 ms | [Blocks](../decisions/401-blocks.md) take 68 to 82 ms. Now a known issue |
| The same, lag after a paused source | 20 ms | 30 ms | 20 ms measured |
| `BusyLogReadTest`, steady lag of a reader | 20 ms | 30 ms | 22 ms measured. Seed 4 had 32 ms, and CI runs only seed 1 |
| The same, through proxies | 20 ms | 50 ms | 34 ms measured. The known issue names only readers without a proxy |
| `PausedReadersTest`, 512 MiB | The default proxy | `tail-cache-bytes=96MiB`, set after the test failed | The default cache is larger by design. **No test bounds a default proxy's memory** |
| `ArchiveRun`, the campaign | A restore from the archive at any time | Only once every running history has a leader, and 5 ms later | See [below](#seed-43-and-a-deleted-mutant) |
| `HandshakeQueueTest`, the longest handshake in a storm | 2.5 s, in its first version | 0.9 s | The limit fell from 3 s to 1 s. The method's name still says "whatever its duration" |
| `AsyncClientTest`, finding a new leader | 100 ms | 1,100 ms | Probes have a budget |
| `CommitWindowTest`, the bandwidth within 2% | 10 s after 10 s | 60 s after 30 s | The window has new rules. It has more paths, and a tighter limit on its size |
| `FairOverloadTest`, sessions within a share of 3 MB/s | 2.9 MB/s each | 2 MB/s each | None. They must now also be current within 1 s |
| `ProxyRecoveryTest`, peers fetch no old records | Any subscription with credit | Fetches over 5,000 records behind | Peers always fetch new blocks |

The mutants `slow-peer-keeps-slots` and `proxy-fetches-old-stripes` have no successors, although their tests remain.

### Seed 43 and a deleted mutant

Seed 43 gave one offset to two running histories that had started in the same millisecond. The guarantees already excluded
two running histories, so `OffsetsAreUnique` demands more than they promise. The checker was kept and the workload's timing
was changed, which the rule for fault tests does not allow. The campaign no longer restores an archive while another history
is still starting. A replacement as strict would keep the timing, and exempt only histories that run at the same time.

The new mutant `restore-continues-above-known-end` ignores the schedule of offsets. It survived its test, where the markers
know the earlier end, and was deleted. It should return: by reading,
`LostRangeTest.restoresOfOneArchiveWithOneClockStartAtDifferentOffsets` fails under it. A scripted second restore whose markers
lack the first is still needed. `restore-accepts-bare-offset` survived too, and its scenario got the missing assertion.

## Promises that changed

- Offsets are dense except across a [lost range](../decisions/440-lost-ranges.md). Each adapted test asserts the range's
  bounds or the records, and the history checker has two new violations that it must detect.
- Connect's source producers may store a retry twice on any log. Dead letters under another client id, which 0.4.0 stored
  in a declared queue, are now held and [can be lost](../decisions/450-retriable-refusals.md). That known issue has no test.
- `appendTimeout` counts from a session's last acknowledgement, and `overloadTimeout` limits only the blocked call.
- On a node that coalesces, a single stopped replica is replaced after up to 2.4 s instead of 0.3 s. Rounds have no delay
  for five busy logs per node, instead of nine per loop.
- A token can become unverifiable after 256 leaderships instead of 3,500, at the fewer offsets that need one.

## Promises that had lost their test

| Promise | Test added since |
| --- | --- |
| A proxy's cache shrinks while its host lacks memory | `BlockCacheTest`. The limits of `BacklogFetches` in that state have none |
| Readers share nothing across logs, or with a client that requires TLS | `SharedBlocksTest` |
| An append refused with `OVERLOADED` is absent, and its number is free | `OverloadTimeoutTest` |

## Deleted known issues

Two rows had been deleted although a part of each remained, and are back: the proxy's 515 MiB, and a reader's lag on slow links. The row on a
replica that stayed recovering is gone, although its journal entry says only "probably fixed"; `SlowLinkRecoveryTest` covers
one cause. The others have a fix and a test, or went with the inference of a successor or with `overloadTimeout`'s old meaning.

## The other edits

| Verdict | Edits |
| --- | --- |
| Gone with their mechanism | The tests of stripes, forwarding plans, pacers, lent subscriptions, the overload detector, suspended Kafka reads, declared dead letter queues and inferred successors |
| Stricter | `LateReaderTest`; the replicas' copies after a paused proxy; three expected failures that now assert the fix; three kafkajs scripts that no longer may miss their bug; `ReadsAreCommitted`, which covers blocks |
| As strict | The tests of restores and trusted disks; `ProduceTest` and `StockClientsSuite` with their new errors; `CheckpointInstallTest`, which still asserts its precondition; `BudgetDivisionTest`, whose filter now covers relays; `UnavailablePartitionIT`, which waits for elections outside its assertions; `RetentionVerifier`, which ignores checkpoints only once the run removes its consumers |

`run-upgrade` now starts from 0.4.0 only. The model gained cases and lost none.

## The test runner

`./run-tests` exits with 1 if the build or a job fails or times out, if a JVM exits early, or if a class runs no test. It runs
every kind of check that `.ci/run` ran before. Three things still pass with little notice:

- On a machine without MinIO, PostgreSQL or loop devices, *any* class that runs no test counts as skipped. Its line says so,
  but the summary and the exit status do not.
- A script has three attempts, as before. A failed attempt, even a hang of 300 s, or a missed race now shows only in the job's log.
- Python exits with 1 on an import or syntax error, which the runner of known issues takes for the expected bug, as before.
