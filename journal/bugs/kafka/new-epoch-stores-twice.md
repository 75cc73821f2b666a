# A new producer epoch stored records twice

Found by an independent model-run test of the Kafka fixes.

- **Symptom:** librdkafka with `socket.max.fails=0` and delayed responses stored 5 of 8 records twice.
- **Cause:** the listener assumed that a client closes a connection whose response it discards, and accepted a new epoch there.
- **Failed attempt:** requiring a refusal on that connection and log [fenced healthy producers](../consumers/refusal-fences-other-log.md),
  and still let records with the refused batch's timestamp repeat.
- **Fix:** without a newer timestamp, the new epoch's first record is compared with the stored ones; see that file.
- **Test:** `ProduceTest.fencesANewEpochThatRepeatsRecordsOnTheSameConnection`.
