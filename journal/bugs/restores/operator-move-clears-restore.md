# An operator's rewind or checkpoint removed the fence of a restore

**Found by** a model that read the code; reproduced on real processes.

**How it showed.** An HTTP reader had read to offset 200, and all nodes were restored to 100. An operator rewound or checkpointed the consumer to
100, and the log grew again. The reader's checkpoint at 200, without an epoch, passed 100 records that it had never read.

**Cause.** Both commands cleared the consumer's `restoredEndOffset`, as if a reader had confirmed the new history. A projection without a
stored history depends on the same field.

**Fix.** They keep it. `keptEndOffset` is at least the checkpoint, so a reader with `from` need not read what the operator skipped. Raising
`restoredEndOffset` itself was rejected: it would admit a projection whose state has discarded records below the new checkpoint.

**Cost.** After a power loss, HTTP reads of a consumer that only operators move keep committing one command per batch.

**Test.** `OwnershipTest.operatorsMoveKeepsTheFenceOfARestore`, `readerNeedNotReadWhatAnOperatorHasSkippedAfterARestore`.
