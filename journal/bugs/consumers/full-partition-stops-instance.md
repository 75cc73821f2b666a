# One full partition stopped an instance on all partitions

**Found by** an independent model-run test of the clients. Two HTTP instances each held the floor of one full partition. Every request failed with `DISK_FULL` for the checkpoint in the
other partition, so neither read on, and appends stayed refused.

**Cause.** A refused checkpoint was tolerated only if another shard of the same partition was accepted.

**Fix.** An instance logs the refusal, keeps its position, and repeats the checkpoint with the next one.

**Cost.** An instance that leaves a full partition can hand over an older checkpoint without an error. Its successor repeats those records.

**Test.** `FiltersAndShardsTest.instanceKeepsReadingWhileAFullLogRefusesItsCheckpoints`.
