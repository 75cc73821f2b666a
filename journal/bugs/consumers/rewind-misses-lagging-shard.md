# A rewind left the shards below its offset unfenced

**Found by** an independent model-run test of shards, partitions and filters. An instance that had read to 200 without a checkpoint committed 200
after a rewind to 100, and the next cut deleted records that were never repeated.

**Cause.** `ShardCommands` rewound only the shards at or above the offset.

**Fix.** From format 4 on, each other shard is rewound to its own checkpoint, which fences it. Below format 4 the leader refuses such a rewind. An
idle instance also learned of a rewind or eviction only from its next record, so it now repeats one unchanged checkpoint per partition every 2 s or
more, which adds no entry.

**Test.** `ShardCommandsTest.rewindFencesAShardBelowItsOffsetAndKeepsItsCheckpoint`, `ConsumerContractTest.failsOrRepeatsTheRecordsAfterARewind`.
