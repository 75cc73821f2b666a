# Outdated requests undid an eviction or a rewind in a later partition

**Found by** an independent model-run test of the clients. An HTTP registration at the floor, without a token, skipped the records that partition 1 had cut after an
eviction. An unregistration with an old token removed a consumer that had since been rewound there, and its records were cut.

**Cause.** The token of a whole log is that of partition 0, and the other partitions got no precondition, or one with the epoch that had just been read.

**Fix.** A token for the whole log has a digest of 32 bits for each partition, from the consumer's read epoch and its eviction there. Only the partitions that a request has yet to
change are compared, so a repetition stays valid. A token without digests is valid for a later partition only while the consumer is as it was first registered, which the partition reports.
The same check completes the registration of one evicted shard in a later partition, which was always refused.

**Failed attempts.** Refusing only for a rewind or an eviction missed openings. One sum over all partitions could not verify a part of them: after an interrupted removal the token counted as one
of partition 0, and an interrupted registration needed a new one. Committing once in partition 0 was rejected, since an opening between that commit and the removal would still be lost.

At first partition 0 had no digest. An independent test then undid a later eviction there with a delayed copy of a registration. That partition is also registered first now, so that its order decides a race with a deletion.

**Rolling upgrade.** Release 0.3.0 cannot parse the digests. A partition therefore reports nothing before the cluster has format 4, and tokens then have the form and the meaning of that release.

**Cost.** The token of a whole log needs every partition's majority, and has 22 KB for 4,096 partitions, so the HTTP request line may have 24 KiB. A program that unregisters a whole log's consumer with the token of
a read of partition 0 must take it from `position-token?consumer=` instead.

**Test.** The tests of removals and registrations with tokens in `PartitionedClientTest`; `PreconditionsTest.describesTheChangesOfAConsumerOnlyInAClusterOfFormat4`.
