# An HTTP read waited 10 s per batch without a majority

**Found by** a model that read the [fence for checkpoints without an epoch](checkpoint-without-epoch.md); reproduced on real processes.

**How it showed.** A `local` read of a rewound consumer lost the log's majority midway. Each further batch took 10 s.

**Cause.** `ConsumerRead.recordDelivery` waited for a command before each batch, and every one ran into its timeout.

**Fix.** After a failure it keeps one command in flight, waits at most 1 s for it, and then sends the latest offset. The first failure still
takes its 10 s: with a shorter wait, a reader's checkpoint could overtake the command in an ordinary election, and be fenced.

**Test.** `ConsumerReadTest.recordsDeliveriesInTheBackgroundAfterAFailure`.
