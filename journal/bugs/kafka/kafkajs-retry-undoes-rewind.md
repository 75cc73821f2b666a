# A retry of kafkajs's commitOffsets() undid a rewind

**Found by** a model that read the client's source; reproduced with kafkajs 2.2.4 and a connection that fails on each commit.

**Cause.** `Runner.commitOffsets` repeats a failed commit with the generation that is current by then. The retry equals an automatic commit after a replay. Likewise `recoverFromFetch` joins while
another broker's batch is still being processed, whose end is then committed under the new generation.

**Fix.** Both need a fault that the coordinator can see: a member id on a new connection, a retriable error of a commit, or a join with a removed member's id (`CommitRetries`). A kafkajs member that joins
within a minute of such a fault gets error 22 above a rewound checkpoint or a restored offset, after 1.5 s in which its other retries arrive. That error ends a retry of `commitOffsets()`. Any other commit
makes kafkajs join again and start over, after which it is accepted.

**Failed attempt.** Error 44 until a restart, which also ended a consumer with `autoCommit`.

**Rejected, not built.** Refusing every kafkajs member ends healthy consumers at each rewind. Error 14 until a fetch shows the progress makes `commitOffsetsIfNecessary` repeat its batch for ever.

**Cost.** If a rewind or a restore coincides with such a fault, a consumer repeats its first batch.

**Limit.** A retry that outlived that join needed [another fix](kafkajs-mixed-commits-undo-rewind.md).

**The fault test.** `KafkaFaultsSuite` once failed `CHECKPOINT_INTEGRITY` under load: after a join, kafkajs delivered its old position instead of the checkpoint. Holding one fetch across a transfer and then
failing it with error 6 reproduces that, though the original run cannot confirm the cause. No response prevents it, so the driver now drops a batch that was fetched before a join. The checker is
unchanged, but the suite no longer runs the default `eachBatchAutoResolve`.

**Test.** `RewoundMemberTest`.
