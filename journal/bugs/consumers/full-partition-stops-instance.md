# One full partition stopped an instance on all partitions

**Found by** an independent model-run test of the clients. Two HTTP instances each held the floor of one full partition. Every request failed with `DISK_FULL` for the checkpoint in the
other partition, so neither read on, and appends stayed refused.

**Cause.** A refused checkpoint was tolerated only if another shard of the same partition was accepted.

**Fix.** An instance keeps its position, and repeats the checkpoint with the next one. `checkpoint()` commits what the log accepts, and then fails with `DISK_FULL`. An HTTP request goes on to its poll, and lists
the refused shards in `uncommitted_shards`; with `leave` it fails.

**Failed attempt.** The first fix only logged the refusal, so a call returned that had not taken effect.

**A partition without a majority** stopped a running instance in the same way, as a later independent test found: each `checkpoint()` waited for the request timeout. Now only the first does, and later ones fail after 0.2 s.
A shorter first wait was rejected, since an election would then fail the call. The manual's loop uses `checkpointAsync()`, which neither case stops.

**Test.** `FiltersAndShardsTest.instanceKeepsReadingWhileAFullLogRefusesItsCheckpoints`, `UnavailablePartitionIT.checkpointWaitsOnlyOnceForAPartitionWithoutAMajority`.
