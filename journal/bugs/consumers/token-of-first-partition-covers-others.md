# Outdated requests undid an eviction or a rewind in a later partition

**Found by** an independent model-run test of the clients. An HTTP registration at the floor, without a token, skipped the records that partition 1 had cut after an
eviction. An unregistration with an old token removed a consumer that had since been rewound there, and its records were cut.

**Cause.** The token of a whole log is that of partition 0, and the other partitions got no precondition, or one with the epoch that had just been read.

**Fix.** What the token cannot vouch for is refused, and the error names the partition in which to make the change. A token of an evicted partition 0 covers the evictions of the
others, which are changed first so that a repetition stays valid.

**Rejected.** A digest of all partitions' epochs in the token: a removal that was interrupted could not be verified again, and reads of partition 0 could not issue it.

**Cost.** To remove a lagging consumer that was rewound or registered again, a caller with a token needs one request per such partition. An opening of a later partition alone does not outdate the token.

**Test.** `PartitionedClientTest.removalWithATokenOfPartitionZeroSparesARewindOfAnother` and `registrationUndoesEvictionsOnlyWithATokenThatNamesOne`.
