# An evicted consumer failed the description of all Kafka groups

Found by an independent model-run test of the Kafka fixes.

- **Symptom:** `kafka-consumer-groups --describe --all-groups` printed only a `PolicyViolationException`.
- **Cause:** OffsetFetch returned error 44 for an evicted consumer to tools as well as to readers.
- **Fix:** tools, and requests that name no partitions, get the checkpoint.
- **Test:** `GroupTest.returnsTheCheckpointOfAnEvictedGroupToATool`.
