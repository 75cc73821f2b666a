# 203: Conditions, filters, shards and the outbox

A model that had not written these features tested commit `c702dcfd` from the docs, on three local nodes and PostgreSQL on a loaded machine.

## Method and results

One run of two minutes killed a leader four times, paused one for 7 s, and crashed PostgreSQL. The first three rows are from that run.

| Feature | Load | Result |
| --- | --- | --- |
| Conditional appends | Three Java sessions and two numbered HTTP sessions raced for each key | Each of 596 keys has exactly one pair of adjacent records. Every acknowledgement is in the log, and no refused record is |
| Sharded consumer | 24 shards; Java, command-line and HTTP instances, 8 growing to 12 while one was killed and one paused for 14 s | All 10,875 records arrived, each key in order, 3 of them twice. A key waited at most 6.9 s after the kill, and 8.3 s with a paused node |
| Outbox and projection | Six writers with delayed commits and rollbacks; the relay killed twice and paused once; projections killed and paused | 2,392 transactions stored once, with adjacent rows, and in the order of their row locks. The paused relay was fenced. The revenue equals the table's sum |
| Filters | 150 random combinations over five compression settings, from replicas and through a proxy | Equal to filtering the whole log in the client. One poll returned all matches of an atomic append of 12 MB |
| Consumer without matches | Command line and HTTP | The checkpoint reached the end |
| Bad input | Malformed filters and conditions, oversized atomic appends, and an oversized outbox row | Clear errors. The relay stopped, deleted nothing, and continued in order once the limit was raised |

## Findings

1. **Fixed: a refusal in a named HTTP session was `504 OUTCOME_UNKNOWN`**, without any fault, whenever the node reused the session: 389 times in the run.
   A client that repeats such a request on one node gets the same answer each time. A refusal is committed, which shows that the session was not fenced.
2. **Documented: the shard count of a projection cannot change once the log is cut.** The new shards have no snapshots, and fail with `BELOW_FLOOR`.
3. **Fixed since: a shard's snapshot counts as "any kind".** With the consumer unregistered, `retention trim` cut to the newest snapshot, of shard 4 of 8. A cut between
   the unregistration and the new registration can therefore cause finding 2.
4. **Docs corrected.** The relay keeps rows until they are archived. After a change of the count, a projection can fail with `UNKNOWN_CONSUMER`, and an HTTP
   instance continues from the new checkpoints. The example's `project` exits when the database restarts.
5. **Open, cosmetic.** Shards that are registered again below their earlier checkpoints are listed as `awaits resume`, which concerns only Kafka commits.

## Changed tests

| Test | Verdict | Reason |
| --- | --- | --- |
| `FilteredReader` | Stricter | It compares keys, headers and timestamps, requires adjoining ranges, rejects unexpected failures, and adds shard filters. Values are now compared by length and hash |
| `Recorder` | Stricter checks; each seed is narrower | It adds shards and the archive. Only odd seeds use conditions, and `ProcessFaultsIT` has seed 1, so the default `key-conditions=false` needs a run with an even seed |
| `AccessControlTest`, `FiltersAndShardsTest` | Stricter | New cases only |
| `ForwardingPlanTest` | Stricter | It checks every slot, not one per group |
| `ProcessMergeTest`, `StripedReadScenario`, `BandwidthLimitedSources` | As strict | New arguments only |
| `stripe-stays-at-paused-source`, `proxies-form-cycle` | As strict | Both were run, and each fails the scenario that it names |

## Not covered

Filters on the archive, partitioned logs, TLS and rights, `CONDITION_TOO_OLD`, conditions after a restore, command-line appends during faults, and all speeds,
including the effect of a sparse scan on appends.
