# 63 The Kafka listener

## Problem

Services in other languages need clients, and Kafka's exist. A study of those clients against a mock server showed that
ordinary broker behaviour breaks the promises silently: `OFFSET_OUT_OF_RANGE` makes all of them skip records, and
errors 45 and 59 or an accepted epoch bump make several store a batch twice. The listener must choose its errors by what
clients do with them, and must not become a second implementation of sessions, visibility or rights.

## Options

None of the alternatives was built, so this section has reasons and no numbers.

| Question | Chosen | Not chosen |
| --- | --- | --- |
| Codec | A reader and a writer for the fixed layouts, with kafka-clients as the oracle in tests | Its generated classes at run time: an 11 MB jar whose protocol packages are unsupported and move between releases, and which no longer encodes every version that librdkafka needs advertised |
| Reaching the log | Native messages over an in-process `Connection`, behind the same rights check | Calling replicas directly, which repeats validation, routing and rights |
| Fetch | A native subscription per connection and log, which runs up to two fetches ahead | Parking each fetch on the replica's loop: two thread handoffs per fetch on the busiest loop, and a second catch-up path |
| Producer ids | Blocks of 2^20, numbered by the index of an entry in the metadata log | An entry per producer: every run of kcat would write there. Random ids: an expired one could not be remembered in bounded space |
| Expired producers | The highest expired id of each block | One watermark for all blocks: a node with an old block would have all its new producers refused. The price of the choice is that a producer which first writes to a log after a younger one of its block expired there is refused too |
| Coordinator | The leader of the metadata log, with membership in memory | The leader of a log: a group can read several. The price is that groups, unlike reads and appends, need the metadata log |
| Fencing of commits | Joining opens the consumer, and commits carry its epoch | Commits without an epoch: a member's next automatic commit would undo an operator's rewind |

`allow-non-idempotent` is off because such a producer's retries are stored twice. librdkafka and kafkajs default to
that mode, so their users meet the refusal once.

## What the real clients showed

- kafkajs sorts timestamps as text to find a batch's maximum, so the native check of that field refused a valid batch.
  Nothing reads the field, and repairing it would change the producer's bytes, so Kafka batches skip that check.
- The first refusal of transactions was error 42 with a message. Java showed it, but librdkafka retried until its timeout
  and reported only that. With error 31 both stop at once and show the message.
- `kafka-topics` rejects unknown configuration names before it connects, so three of Kafka's names are mapped.
- The history checker passed in its first run with all five clients. With the answer to a retried batch removed, so that
  it was stored again, the checker reported 2,151 violations of at-most-once.
- That run also showed a defect of the harness: on a shared pipe, a log line of librdkafka landed within a record.

## Cost

In a CPU profile of the leader at 150,000 records/s, on a busy machine, request handling in the listener took 178 of
3,120 samples. Validating and hashing the batches was 87 of those. Socket writes, most of them to followers, took 954.
In that run a reader that committed no offsets fell 512 MiB behind while the JVMs warmed up, and got error 44 as designed.
In the comparison with Kafka, the readers therefore commit on Tidemark.

## Against Kafka

Each row is one run of 15 s after 12 s of warm-up, in ms and CPU seconds per million records. [64](../measurements/64-kafka-client-speed.md)
repeats them with longer runs.

| Server | Records/s | Stalls | Append p50 | Append p99 | Append p99.9 | Append to read p99 | CPU |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Tidemark | 150,000 | | 3.5 | 8.6 | 12.7 | 10.3 | 33 |
| Kafka, no fsync | 150,000 | | 7.9 | 116 | 192 | 126 | 42 |
| Kafka, fsync | 150,000 | | 188 | 358 | 404 | 1,199 | 18 |
| Tidemark | 150,000 | yes | 3.9 | 31.8 | 140 | 35.8 | 33 |
| Kafka, no fsync | 150,000 | yes | 7.2 | 35.0 | 107 | 39.8 | 40 |
| Kafka, fsync | 220,000 | | 545 | 11,248 | 11,436 | 11,510 | 14 |
| Tidemark | 300,000 | | 14.9 | 98 | 158 | 2,546 | 16 |
| Kafka, no fsync | 300,000 | | 17.2 | 106 | 157 | 140 | 21 |

Kafka with fsync at 220,000/s was still draining a backlog from its warm-up. Tidemark did not sustain 440,000/s: its readers
fell behind, their checkpoints filled the log's budget, and it refused appends.

The goal was half the append
p99 of Kafka without fsync. Without stalls it was met, at 8.6 ms against 116. With stalls it was missed, at 31.8 against
35.0. Computing the stall schedule afterwards showed three nodes overlapping for 92 ms, 30.6 s after a common start. That
fits the observed gap of 117 ms, which is 0.8% of the 15 s that were measured; the gap's time was not recorded. A longer
run would show whether that is the whole cause. Kafka's own p99 varied from 35 to 116 ms, and stalls do not affect that mode.

At 300,000 records/s the readers' p99 was 2.5 s, against 140 ms on Kafka. A reader that leaves the tail cache is paced by
the catch-up budget, which was a quarter of three times the append rate while over 4 MiB waited for a flush. That is 14 ms
of appends at this rate. So above 134 MB/s, a congested node let no reader or replica catch up, with either protocol.
The append rate was also averaged since the previous disk read, however long ago that was. The congested budget is now at
least twice the append rate, which appends sample every 0.5 s.

A scaled-down run reproduced it on 8 cores of a busy machine: 4,000 records/s of 10,000 bytes, a 16 MiB tail cache, a
budget of 64 MiB/s, 120 ms added to each flush, and readers that pause for 2 s. One run each, measured from 8 to 18 s after
the pause, in ms. A first attempt with 150 ms timed out while creating the topic.

| Budget under congestion | Append p50 / p99 | Append to read p50 / p99 |
| --- | --- | --- |
| 0.75 times the append rate | 1,674 / 2,382 | 4,698 / 6,418 |
| Twice the append rate | 2,007 / 3,060 | 2,034 / 3,107 |

Readers now return to the end of the log. Whether the higher append latency is a cost of the reads or noise is not known.
The full rates were not measured again, so a second limit there, such as the fetch size, is not excluded.

The stall schedule has two more overlaps of three nodes in its first 110 s: 24 ms at 69.2 s and 131 ms at 74.6 s.
All three together are 0.4% of a 60 s run, against 0.6% for the first alone in 15 s. No 60 s run was made.
