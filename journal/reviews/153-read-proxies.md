# Read proxies

A model that had not written the feature tested it on real processes: three nodes and up to three proxies on one loaded machine, at low
rates. It found no lost, repeated or stale record.

## Method

| Case | Result |
| --- | --- |
| Three proxies on one log, with records of 0 bytes to 1 MiB; 20 faults: proxy kills, and pauses of a proxy or a node | Five readers, one of release 0.2.0, each printed exactly the 14,548 appended records |
| HTTP reads of the end of the log during those faults | All 1,163 that were answered included every record acknowledged before them |
| A log is deleted, and created again at offset 0 | Its readers end with `UNKNOWN_LOG`; new readers get only new records |
| The floor passes cached records; a consumer is evicted | New reads get `BELOW_FLOOR` with the snapshot, and `CONSUMER_EVICTED`. An open read at the end of the log continues, as on a replica |
| A majority is paused | `NO_QUORUM` |
| Archived records; a partitioned log | Complete |
| TLS: no right, a revoked right, a revoked token; command line and HTTP | Refused or ended; no later record was delivered |
| 23 invalid or unusual command lines and configuration files | None was mishandled, apart from the messages below |

## Findings

| Finding | State |
| --- | --- |
| Of 120 reads of the backlogs of 60 logs, 62 were sent to the replicas, because a fetch was refused while all 12 cursors waited | Fixed: fetches queue, and none is refused. `ReadProxyTest` |
| 60 paused HTTP readers delayed another by 27 s. The HTTP quotas had a node's stall timeout of 10 s instead of 2 s | Fixed: 4 s in the same test. `StalledReaderTest` |
| Paused readers still delay the others | A known issue. `FanOutTest` |
| `read tidemark.metadata --proxy` fails with "no log has the id 0", and `--proxy` with an HTTP port with `NO_QUORUM` | Open: both must fail, but the messages mislead |

## Changed tests

| Test | Verdict |
| --- | --- |
| `AsyncSubscriptionTest` | The same limits, but the ping count now excludes the default client's proxy searches |
| `MonitoringTest` | Stricter |
| `ReadsAreCurrent` | Stricter: it also checks `ReadState`. Only `LagMonitor` sends the exempt request, whose answer completes no barrier |
| `NodeMemoryTest` | Unchanged |
| `RequestTableTest` | As strict for earlier requests; the new `ReaderCheck` requests are exempt from one check |
| `ScriptedCluster`, `InMemoryRecordSource`, `TailReader` | No assertion is weakened |

## Not covered

Stripes under limited bandwidth, separate hosts, and speed. A network partition of a proxy ran only in the simulator, and a restore only in
`ProxyCommandsTest`, which passed five of five runs.
