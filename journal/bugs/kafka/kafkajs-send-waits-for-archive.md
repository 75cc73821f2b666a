# A send of kafkajs without a key waited for an unavailable archive

**Found by** an independent model-run test of the archive.

**Cause.** The [check of its retries](kafkajs-redistributes-retry.md) read the producer's last batch, also from the archive.

**Fix.** A batch below the local floor is treated like one that was cut.

**Cost.** One more query per partition in a check, and possibly one more retry.

**Test.** `ArchivedProducerTest`.
