# OffsetFetch returned 0 for a log that was created again

Found by an independent model-run test of the Kafka fixes.

- **Symptom:** an older connection got offset 0 without an error, although the checkpoint in the new log was 500.
- **Cause:** the connection had cached the deleted log's id, and an unknown log is answered with offset 0.
- **Fix:** the name is resolved again before that answer.
- **Test:** `GroupTest.readsTheCheckpointOfARecreatedLogOnTheSameConnection`.
