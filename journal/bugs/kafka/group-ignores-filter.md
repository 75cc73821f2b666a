# A Kafka group with the name of a filtered consumer got all records

**Found by** an independent model-run test, by reading. The join fenced the consumer's instance, and the members then processed records that its filter excludes.

**Cause.** A fetch names no group, so it cannot have that filter, and the join did not look at it.

**Fix.** The join gets error 44. A commit of a reader with `assign` is still accepted: it has read every record of the filter, and a refused automatic commit would fill the log unseen.

**Test.** `PartitionedGroupTest.refusesAGroupWithTheNameOfAFilteredConsumer`.
