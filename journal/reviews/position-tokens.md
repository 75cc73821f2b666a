# Independent test of position tokens

The test used real processes through Java, the command line and HTTP, at commit `d8a95a6e`. It covered the
[stale-request fixes](../bugs/consumers/stale-requests.md), logs that are created again, `read --commit` and `session delete`.

## What failed

| Finding | Cause | Fix and test |
| --- | --- | --- |
| After a restore, no projection could restart: in memory, with a stored history, or of 0.2.0 | The runner registers at each start, without a token. No test ran a projection on a restored log | The runner verifies its offset and then forces the registration. A registered name gets `CONSUMER_EXISTS` first, which 0.2.0 needs. `RestoredProjectionTest`, `RestoredOffsetTest` |
| A durable projection without a history failed even after a rebuild | A rebuilt and a stale state can have the same offset | A snapshot at or above that offset replaces the state, and `stop()` publishes one. `RestoredProjectionTest` |
| `read --commit --exec 'head -n 1'` checkpointed 99 records, as did `grep -q` and `sed 3q` | One `read` call took the whole input. The test had 100,000 records | The last byte is written once the pipe is empty. `RecordCommandsTest` |
| A late copy of a committed trim got `HISTORY_DIVERGED` | The history check came before the stored answer | `RestoredOffsetTest`, and a mutant |
| A late HTTP `session delete` could apply to a new log of the name | Session ids are entry indexes, which repeat | The request names the log. `StaleRequestTest` |

Two options for the projection without a history were rejected by reasoning. Trusting an offset that equals the checkpoint is a
guess. Restoring an older snapshot would apply records twice.

## What held

- Three nodes: one restored disk, with and without a reboot, and a power loss left bare offsets valid. A restore of all nodes,
  with and without a reboot, and `log trust-disks` refused them and the old tokens.
- Tokens against 0.2.0, during a rolling upgrade, and across the change of format.
- Stale evictions, registrations and log deletions; a rewind during `--exec`; a name that was created four times.
- An independent recorder and checker: 300 s with 16 faults and 822,790 acknowledged records, and 200 s of overlapping faults
  with Java, HTTP, command-line and Kafka clients and 191 created logs. No promise was violated.

The simulator and the fault runs now send tokens. With the epoch check of evictions removed, 16 of 120 seeds fail. A fault run of 90 s
had 38 acknowledged and 32 refused checkpoints with tokens.

## Changed tests

| Test | Verdict |
| --- | --- |
| Two `expectedToFail` tests, in `OwnershipTest` and `IdentityTest` | Inverted in `StaleRequestTest` and `RestoredOffsetTest` |
| `ConsumerReadTest`, `OffsetReadsTest`, `LateCommandGuardTest`, two cases of `RecordsTest` | Deleted with their code. Such requests are now always refused |
| Scripts that gained a token, a `log_id`, `=on-write` or another first offset | As strict as before |
| `read-commit-behind-two-pipes` | It accepts a refusal, and then requires checkpoint 0 |

## Left

- Of seeds 1 to 1,500, seed 511 fails `Progress`, also at commit `7ed82514`. All nodes lose power in a joint membership of the metadata
  log, a new voter's disk is rolled back, and the leader's is emptied. The election needs the new voter, which starts no replica,
  probably because its catalog lacks the move and no replica can serve a newer one. Three scripted forms of that sequence recovered, so a
  further condition was unknown. It was [found and fixed later](../bugs/cluster/new-metadata-voter-starts-no-replica.md).
- After a crash above a restore, a projection without a history must start empty, unless a snapshot covers its state.
- An evicted projection of 0.2.0 cannot register above a restore.
- `--exec 'cat | head -n 1'` can succeed on a short input, because `cat` has read all of it and every process exits with 0.
- `session list` against a cluster of 0.2.0 reports `NO_QUORUM` after its timeout.
