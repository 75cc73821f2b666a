# A delivery without an offset stopped the recorder

`KafkaFaultsSuite` failed once in three full runs, at `01efd9ea`: readers had three records that "no client had submitted".

After a pause of three nodes, librdkafka 2.14 reported a record as delivered, without an offset. It does so when a batch gets a retriable
error and its successor succeeds. Forwarded requests fail independently, so that order is possible on one connection; I did not confirm
that this run took that path. The inference is sound, because the log refuses a gap in the sequence.

The test was wrong. Its worker could not parse `None`, and died before it had recorded its open appends. Recomputing the digests showed
that the three records were its sequences 2,073 to 2,075, stored once and in order at offsets 27,120 to 27,122.

Such a record now counts as an unknown outcome, and the suite also requires that a reader has seen it. An independent model-run review
found that as strict for loss, duplicates and order, and found the same fault in the parser of kcat's output, which is fixed too.

Left: these records skip `REAL_TIME_ORDER`, no test forces this case, and docs/guide/kafka.md names only the other cause of a missing offset.
