# A new Kafka group undid an operator's checkpoint

Found by an independent model-run test of the Kafka fixes.

- **Symptom:** a member that had committed only offset 0 was not fenced by `consumer checkpoint`, and moved the checkpoint back.
- **Cause:** a first commit that only registers the consumer recorded no holder.
- **Fix:** such a commit also reopens the consumer, which costs one more command. Reopening cannot move back a checkpoint that
  an operator has set and no reader has seen.
- **Test:** `GroupTest.fencesANewGroupAtOffsetZeroAfterAnOperatorsCheckpoint`.
