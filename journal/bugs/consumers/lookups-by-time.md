# Lookups by time gave wrong answers

**Found by** independent model-run tests with stock Kafka clients and shifted clocks.

## Record timestamps

**Problem.** A Kafka lookup trusted the maximum in a batch header, which kafkajs computes from explicit timestamps only. It decided
by append times whether a match was cut, so it skipped 30 records of a producer whose clock was a minute ahead. Its index was in
memory, so each new leader read the whole log.

**Fix.** The first record at or after a timestamp is where the running maximum of all timestamps reaches it. That one monotonic
function also tells whether a match was cut. It is replicated state from format 3 on, with a point per MiB of the last segment, so
each state checkpoint indexes the segment before it. The leader decodes every record anyway, and now corrects a wrong header. An
append costs one more comparison per record and per batch, and no more bytes; a checkpoint grows by one point per MiB.

| Rejected | Reason |
| --- | --- |
| A maximum in each segment's index file | It is not flushed, and a replica that is copied anew would lack the maximum below the floor |
| A point for every segment in the state | The checkpoints would grow with the square of the log |
| Refusing a wrong header | Stock kafkajs sends them |

**Limits.** Formats 1 and 2 must replay unchanged and their headers may be wrong, so each run of a replica decodes their records
once. The timestamps of those that are deleted are lost: an unordered one that is ahead of its append time can be missed.

## Append times

**Problem.** Entry times never decreased, so clocks that were once ahead dated a log until they had caught up.

**Fix.** From format 3 on, a leader follows a step back of over 10 s, and the state lists the steps. The lookup bisects by entry
index between steps, which replaced the search by time in storage and costs about 20 small reads instead of one.

**Wrong guesses.** Always trusting the later clock omits records when that clock is the wrong one: the times 100, 50, 102 and 10,
60, 12, 62 look alike. Trusting the timestamp of the last record before the step omits everything if that record is a backfill.
The lookup therefore skips only on the evidence that docs/internals/consensus.md lists. Filtering by timestamp alone fails for the same reason.

**Limits.** While the nodes and the producers are all behind, their present time looks right. History ids keep the highest time,
because their order detects a restore; that known issue remains.

## A refused fetch

aiokafka only logs error 44, and fetched again at once. Its source raises two errors of a fetch: 29, and `OFFSET_OUT_OF_RANGE`, which
by default skips records. A repeated refusal now waits 200 ms, and a client without a software name gets 29 from the fourth on.
The client id was rejected as the criterion, because applications replace it.

## Fetches that wait for `fetch.min.bytes`

One noisy run suggested that 100 of them raise the append p99 sevenfold. One node of 0.2.0 took 3,000 appends at 1,000 a second, twice
for each row, on a shared machine:

| Fetches | CPU time of the event loops, ms | Write system calls | Append p99, ms |
| --- | --- | --- | --- |
| None | 920, 660 | 12,072, 12,085 | 1.6, 4.0 |
| 100 with the default minimum | 2,970, 3,380 | 57,601, 66,623 | 5.8, 5.9 |
| 100 that wait for 1 MiB | 1,130, 1,270 | 15,261, 15,061 | 5.1, 4.0 |

Waiting fetches add about a sixth of the CPU time that ordinary ones add, so nothing was changed.

**Tests.** `TimestampLookupTest`, `ClockStepTest`, `FetchTest`.
