# Lost ranges

## The problem

A restore gave the offsets of lost records to new ones. Flink, which stores only an offset, then skipped 773 of 5,000 new
records without an error. Release 0.4.0 suspended Kafka reads until `log resume-kafka`, but that only asked the operator to
have stopped such readers, and a job that restarts from its checkpoint still skipped. No check can judge a bare offset that
names two records, so the offsets must not repeat.

## How the log skips offsets

| Option | Result |
| --- | --- |
| The next entry has a higher first offset | Every check that a frame, an archived range or a delivered batch follows its predecessor needs an exception, and a missing batch looks like a range |
| Empty batches that cover the range, as filters make them | Clients of 0.4.0 would cross them. A batch covers 2^31 offsets, so one range needs 60,000 |
| **One entry that takes the offsets, with one gap batch** | Storage, repair, the archive's index, proxies and the client's verification see a dense sequence, and did not change. Only code that counts records did |

The header has 32 bits for a record count. With 15 unused flag bits and a unit of 1,000 offsets, it holds the end. The cost on
the read path is one comparison per batch, and one pass over a poll's batch headers in the client. Clients of 0.4.0 stop at
the gap batch, which they take for damage.

Kafka clients need no gap batch, since they accept compacted offsets. But Streams restores a store until its position is the
log's end, so a range without later records is sent as an empty batch. By its source, kafkajs ignores that batch and fetches
again, so it is sent only after a fetch has waited, and never in place of records.

## Where the range ends

| Option | Why not |
| --- | --- |
| A fixed distance from the restored end | Two restores of one backup choose the same start |
| A distance that grows with the copy's age | The anchors of two copies differ, so a later restore of a newer copy can start below an earlier one of an older copy |
| Numbered slots, claimed in the archive | A disk backup has no archive. 1,024 slots would each end after 1.9 years of 150,000 records a second |
| **A schedule: the first offset plus 4 million a second since 2026** | Chosen. It needs no shared state, and allows any number of restores until 2097 |

The schedule depends on the clock only for a second restore of one history: a log that was never restored is years below it.
Markers, manifests and the claims in the archive give a lower bound that needs no clock. If the schedule is not above that
bound, the log skips one to two days more. Always adding such a margin was rejected: a history would then be ahead of the
schedule with correct clocks, and a later restore without evidence could start below it.

Enforcing the schedule by the wall clock alone would stop a restored log whose leader's clock is behind. A leader therefore
also grants the rate by its monotonic clock.

The model `lost_ranges` found one error in its own first version: a deleted log that continues at its end can grow into the
offsets of an earlier restore with a range. Every restore must therefore count as a claim, not only those that continue.

## When a range is due

An election that only trusted disks win counts, even if all of them look intact: the operator's word is no proof. A restored
backup of format 4 starts in a cluster of format 4, and the controller raises that about a second later. Accepting records in
that second would reuse offsets, so they are refused until the raise, however long that takes.

## What remains

- **The uncommitted end of a copy.** The discarded history may have replaced those records. Starting the range below them would
  hide records that sessions report as stored. Truncating them is right for five simultaneous copies, but loses acknowledged
  records if copies are missing or of different times, which the voters cannot tell. They stay, and need a position token.
- **A restore onto new hosts** has no markers, and looks like a power loss.
- The listener still remembers a connection's fetches, for that case and for `--first-offset 0`.

## A wrong guess

The suspension of Kafka reads looked unused once the listener ignored it. The nodes also read it from the metadata log, to
suspend restored rights, and `RestoredRightsTest` failed without it. It remains as `RestoreMark`.
