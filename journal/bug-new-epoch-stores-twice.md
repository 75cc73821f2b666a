# A new producer epoch stored records twice

Found by an independent model-run test of the Kafka fixes.

- **Symptom:** librdkafka with `socket.max.fails=0` and delayed responses stored 5 of 8 records twice.
- **Cause:** the listener assumed that a client closes a connection whose response it discards, and accepted a new epoch there.
- **Fix:** without a newer timestamp, a new epoch is accepted only after a refusal of a later batch on that connection and log,
  and not below that batch's timestamp. Refusing only older timestamps would still repeat the last stored record.
- **Cost:** a producer is fenced if it raises its epoch because of another log and its next record here has no newer timestamp.
- **Limit:** with that setting, discarded responses and a refusal together, records with the refused batch's timestamp can repeat.
  This follows from the code and was not reproduced.
- **Test:** `ProduceTest.fencesANewEpochThatRepeatsRecordsOnTheSameConnection`.
