# Outdated requests undid an eviction or a rewind in a later partition

**Found by** an independent model-run test of the clients. An HTTP registration at the floor, without a token, skipped the records that partition 1 had cut after an
eviction. An unregistration with an old token removed a consumer that had since been rewound there, and its records were cut.

**Cause.** The token of a whole log is that of partition 0, and the other partitions got no precondition, or one with the epoch that had just been read.

**Fix.** A token for the whole log has a digest of the consumer's states in the later partitions. A token of partition 0 is refused where a later partition has an eviction or a
rewind that it cannot vouch for. Those partitions are changed first, so that a repetition stays valid.

**Failed attempt.** The refusals alone. A second test showed that an opening in a later partition then outdates no token.

**Cost.** The token of a whole log needs every partition's majority, and release 0.3.0 cannot parse it. One digest cannot verify a part of the partitions, which a third test showed: after an
interrupted removal the token counts as one of partition 0, and an interrupted registration needs a new one. Both are open.

**Test.** The tests of removals and registrations with tokens in `PartitionedClientTest`.
