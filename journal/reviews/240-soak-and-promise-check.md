# 240: Soak and promise check, first pass

A model that had written none of the product ran these checks, and then wrote the two fixes below. The builds are `46cc8422` with this review's changes, and for the runs marked *later* the
tree just before `5cb48022`. The machine was shared, with a load average of 80 to 770 on 32 cores, and once ran out of memory and stalled for six minutes. **No timing here is a measurement.**

## Promises

| Promise | Checked by |
| --- | --- |
| Durability, dense offsets, agreement, real-time order, session order, at most once, fencing, absence, the need for a majority | Soak, overlapping faults; all but the last two also limited links |
| Checkpoints, cuts, snapshots, `BELOW_FLOOR`, decisions; commands at most once | Soak, overlapping faults; the last only there |
| Atomic and conditional appends, shards, a partition, the archive's content | Soak |
| Exact filters | Soak, limited links |
| All read guarantees through a proxy, a stripe or a shared subscription; Kafka fetches through a proxy | Limited links; proxies also in the soak |
| After a restore no reader mixes two histories, and no new reader gets a discarded record | Limited links |
| `OVERLOADED` stores nothing, and the session window keeps the order | Limited links |
| An upgrade from 0.2.0 is a rolling restart | `run-upgrade` |

## Runs

**Soak** (`fault-tests/run-soak`, 61 minutes, 37 rounds): passed. 112 histories had 4.4 million acknowledged appends and 70 million records read, under 891 faults. The two persistent nodes received 983 MB through relays.
The medians of the three thirds were:

| | Node 1 | Node 2 | Proxy |
| --- | --- | --- | --- |
| Live heap, MB | 85, 87, 88 | 85, 88, 90 | 14.0, 14.5, 15.2 |
| Direct memory, MB | 141, 200, 204 | 125, 187, 199 | 90, 87, 80 |
| Resident memory, MB | 1,130, 1,132, 1,136 | 1,184, 1,187, 1,187 | 285, 289, 297 |
| Descriptors | 201, 214, 214 | 201, 213, 209 | 155, 155, 155 |
| Threads | 87, 105, 104 | 99, 93, 103 | 31, 31, 31 |
| Disk between rounds, MB | 2.8, 3.5, 4.0 | 3.0, 3.6, 4.2 | |

That is within the tolerances, and **not quite flat.** Class histograms attribute the heap's growth to the leak below, to Netty's recycled objects, and to sessions and answers that had not reached their limits.
Direct memory rose by 45 MB during the machine's stall and stayed there, as a pool does; its later rise of 3 and 12 MB is not explained. The disks' growth is probably the persistent log's decisions and sessions.
A leak below about 20 MB of heap or 80 MB of direct memory per hour passes this check.

One history for the whole hour at the full rate would not fit the checker's memory, hence the rounds. Netty's direct buffers are missing from `jvm_buffer_pool_used_bytes`, and a proxy has no metrics, hence native memory tracking.

**Overlapping faults** (the external recorder of [review 99](99-final-check.md), with Java, HTTP, command-line and Kafka clients, 300 s each): passed with five nodes and `rack-relay=rotate`, and *later* with seven nodes and TLS.
They had 343,000 and 385,000 acknowledged appends, and power losses on loop devices.

**Limited links** (a new external recorder and checker): five nodes, two producer hosts and six reader hosts, four of them with a proxy, each in a network namespace with 2.4 to 5.2 MB/s per pair. Proxies and nodes are killed,
paused, reset, and cut off in one or both directions from some or all nodes or proxies, so that the proxies' plans can disagree. Every consumer must then reach the end without load, which a cycle among proxies would prevent.
Finally all disks are restored while one proxy and two reader processes are paused. The checker rejected a history with a dropped match, one with a changed checksum, and one with a reader of both histories.

| Seed | Faults | Acknowledged | Read | Striped, shared subscriptions | Result |
| --- | --- | --- | --- | --- | --- |
| 3 | 40 | 178,000 | 4.8 million | 116, 106 | Finding 2 |
| 4, *later* | 46 | 269,000 | 9.1 million | 219, 254 | The first open bug. Proxies served 545 MB to Kafka consumers |
| 4, *later*, with the producers paused for the copy | 46 | 250,000 | 9.3 million | 211, 277 | Passed |

Two earlier runs at a higher load were abandoned: eight readers per host at different offsets did not catch up while the load lasted. Under faults a consumer paused for up to 25 s; no limit was checked.

**Upgrade:** passed, with 230,000 appends of both releases' clients.

**Reproduction scripts:** 151 of 157 passed. Four do not apply. One failed in a setup that is a race, and one during the machine's stall; each passed when run again.

**Mutants,** all together for the first time, each against the scenario that it names: four of 120 survived, since later checks had masked them. All four are caught now, and so is the one of finding 2.

| Mutant | Masked by | Change |
| --- | --- | --- |
| `added-node-votes-in-outdated-membership` | The persistent marker | The scenario erases it |
| `partitioned-proxy-keeps-readers`, `readers-stay-on-blocked-replica` | The client's check for a stalled subscription, after 6 s | The scenarios require the move within 4 and 3 s |
| `unknown-activation-discards-replica` | Its scenario has no later start of a history | The mutant needs none. No test shows that `term <= known.term()` alone is needed |

## Fixed

1. **A replica that had missed a cut reported the deleted archive objects as `CORRUPT_DATA`,** which no client retries. The soak found it in two of its first five rounds, and was then started again. The replica now passes a read barrier, and reports damage only if its floor has not moved.
2. **A reader beyond the end of a restored log got `OFFSET_OUT_OF_RANGE`,** with the advice to choose another offset, where the manual promises `HISTORY_DIVERGED`. Earlier tests had always appended past the reader first.

## Open

- **A copy taken under load ends with uncommitted records.** The original cluster replaced 477 of them after its restart, and the restored one committed them. The histories thus diverge below the restored end, and a read from a bare offset between the two points is accepted.
  No acknowledged record of the copy was lost. Recording the highest commit point that a restored disk knows, instead of the end, would refuse those offsets and a few valid ones. The recorder now pauses its producers for the copy. [Decision 246](../decisions/246-restored-offset.md) has since fixed this.
- **`ClientContext` removes no `LogRoute`.** The proxy had 210 after about 100 deleted logs, and a node 87. An idle session holds its route and gets new locations through that map, so eviction by age alone would be wrong.
- One more task per relayed message changed the simulator's schedule, and failed one test each of `StripedReadTest`, `SharedReadTest` and `RackRelayTest`. They pass with their seed only.

## Not covered

The simulator's campaign, and the mutants against seeds. Network delay and loss, the full rate, and more than four proxies, so no second level of forwarding. Whether the proxies' plans ever formed a cycle was not observed.
S3, restores from the archive, quotas, rights, Kafka groups through proxies, and a load on more than one partition of a log. The soak has no TLS, power loss, moves, or Kafka and HTTP clients.
