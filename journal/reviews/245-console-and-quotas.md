# 245: The console and quotas

A model that wrote neither feature ran this test, on real processes with TLS, three nodes and a read proxy, on a loaded machine.

## Quotas

Eleven users ran at once, each on its own log: once without faults, and once with a kill and a restart of the node that led most logs. Every
reader compared order and content, and each log ended with exactly the records sent. These are the times without faults:

| Client | Bytes | Quota per second | Time | Slowest checkpoint |
| --- | --- | --- | --- | --- |
| Java, default batches | 3 MB | 50 kB each way | 51 s | 31 ms |
| Java, batches of 4 kB | 2.5 MB | 50 kB of appends | 51 s | 50 ms |
| Java | 3 records of 3.5 kB | 100 B each way | 71 s | 76 ms |
| Java through the proxy | 10 MB | 200 kB of reads | 49 s | 54 ms |
| Command line | 1.2 MB; 3 records of 1 kB | 20 kB; 30 B | 54 s; 74 s | |
| HTTP appends | 0.8 MB; 2 records of 1 kB | 20 kB; 25 B | 39 s; 42 s | |
| kafka-clients 4.4.0 | 2.5 MB; 2 records of 80 kB | 50 kB; 2 kB | 55 s; 44 s | 73 ms |
| kcat appends | 2.5 MB | 50 kB | 39 s | |

The last batch passes whole, which explains the short times. The Kafka clients closed no connection and did not rebalance without a fault. Two logs changed
their leader in that run, both in the same millisecond and away from the node that led five, as balancing does. A new leader does not know a user's debt, so a failover lets one batch pass early.

Sixty sessions of one client appended 180 MB at 4 MB/s in 46 s, each in order. Their consumer's checkpoints took 4 ms in the median, and at most 394 ms.
Connections beyond the limit were refused over HTTP and on the command line. Zero, negative and malformed limits were refused by value.

## Console

In headless Chromium, markup, direction controls, NUL and URL syntax in keys, values, headers, owners and URLs stayed text. Such names of logs and consumers are refused. A user
with only `append` saw no record, also with a local read or a key search. A paused follower was named, and led to its logs. Without a majority no rate or age was shown as current. After the restart
the rate was 39 to 40 KiB/s, as before. A consumer with a checkpoint every 30 s was current in 7 of 7 samples.

## Findings

| Finding | Change |
| --- | --- |
| Without a majority, the viewer showed only "Reading…" for at least 12 s | It names the cause and the local read at once |
| A refused snapshot advised `max-bytes` when the disks were the limit | It names that setting only if it equals the budget, and adds `archive-uri` if records take the room. On a full disk, following that advice worked ([234](../decisions/234-first-snapshot-on-full-disks.md)) |
| The guide promised a record's whole value, and any local read without a majority | It states the 100,000 characters, and that a start at a time needs a majority |
| The guide did not say that lowering `connections` closes none | It does |

The error for refused appends still ends with "or raise max-bytes". That can take space from other logs with `max-bytes=auto`, but does nothing on full disks.

## Changed tests

| Test | Verdict |
| --- | --- |
| `RetentionPlannerTest.explainsTrendsAndTimeUntilEviction`, and the browser fixture | The assertions are the same, and `ConsumerTrendTest` covers the later stall. The forecast for a consumer without any checkpoint had lost its check, and has a new one. While the log is small, the next action now names such a consumer only once it is stalled |
| `test_nothing_is_shown_as_current_without_a_majority` | Stricter: it keeps every earlier assertion |
| `QuotaTest.limitsTheFirstReadThroughAProxy` | As strict. The upper bound is still four seconds of the rate plus one piece, within 5%, and the mutant `quota-unknown-to-proxy` fails it |

## Not covered

Kafka and HTTP reads through a proxy, `acks=0`, clients of 0.2.0, a change of the quota during a failover, a full hour of history, and thousands of logs.
