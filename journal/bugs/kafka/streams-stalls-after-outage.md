# Kafka Streams never continued after an outage of over two minutes

**Found by** an independent model-run test of Streams with its defaults.

**How it showed.** A batch expired while the output log had no majority. Afterwards Streams rebalanced 15 times a second and copied nothing.

**Cause.** Streams processes its uncommitted records again with the same producer, in a new epoch and with the same timestamps. The log answered error 90, which Streams takes for a migrated task, and it
keeps that producer.

**Fix.** A new epoch of a producer whose client id ends in `-StreamThread-N-producer` is accepted. Where the log still refuses it, the error is -1, which ends the thread visibly.

**Regression.** A batch that the producer renumbered [was stored twice](streams-renumbers-stored-batch.md).

**Test.** `ProduceTest.acceptsANewEpochOfStreamsWhichRepeatsItsRecordsOnPurpose`.
