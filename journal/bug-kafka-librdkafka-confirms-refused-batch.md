# librdkafka reported unstored records as delivered

**Found by** an independent model-run test of the Kafka clients, once in four runs. **Two of three cases are open.**

**Symptom.** After message timeouts and an oversized record, librdkafka 2.0.2 reported 1,044 records as delivered, without offsets. None was stored.

**Cause.** `rd_kafka_msgbatch_handle_Produce_result` stops counting a failed batch as in flight before it queues it again. After a change of leader,
another thread can send the next batch in between. The log normally refuses that gap. The exceptions:

| Case | Sequence of events | State |
| --- | --- | --- |
| 1 | The epoch rose while the failed batch was being encoded, so the next batch has sequence 0. On its success, `rd_kafka_dr_implicit_ack` confirms all earlier queued records. The order of the original reports fits this | Open; a bug of the client |
| 2 | The same, but the failed batch is queued later, and retried with a sequence just below 2^31. The log took it for an old retry, and sent `DUPLICATE_SEQUENCE_NUMBER` | Fixed |
| 3 | The failed batch was the producer's first. The log accepts the second on its retry, to let producers continue in a re-created log | Open; not attempted |

**Fix of case 2.** Outside the window, a sequence that precedes the latest 0 gets error 87. So does a very late retry across a real wrap.

**Case 1.** The new leader sees what it would see had the earlier batch timed out. Only refusing every new epoch avoids the loss, which
[fences producers in ordinary use](bug-kafka-producer-fenced.md). The settings in docs/kafka.md have that effect for those who choose them.

**Case 3.** The listener could withhold `NO_PENDING_PREDECESSOR` from the log for librdkafka, and send error 87 as after a restore.

**Failed attempt.** 16 producers under paused leaders lost none of 1.47 million records, though a batch overtook another at least twice. The scripts
therefore order the client's threads through its log callback.

**Test.** `ProducerTableTest.refusesASequenceThatPrecedesZero`, and the two `librdkafka-*` scripts in `fault-tests/known-issues/`, which are expected to fail.
