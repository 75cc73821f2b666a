# A rewind under 0.2.0 was not protected after an upgrade through 0.3.0

**Found by** a model that read the code; reproduced in a unit test. A consumer was rewound and opened in format 2, and a checkpoint without a token then skipped the rewound records.

**Cause.** Format 2 records no rewind once the consumer is opened. Format 4 therefore counts such an opening as a rewind, but did so only for a log that came directly from format 2.

**Fix.** The index of timestamps begins where the log got format 3, and no earlier rewind reaches beyond that offset. The raise to format 4 protects each consumer that is below both that offset and its last takeover.
A log that began with format 3 has none. While a cluster still runs 0.3.0, the checkpoint is accepted.

**Test.** `PreconditionsTest.refusesOutdatedCheckpointAfterRewindInFormat2AndUpgradeThroughFormat3`.
