# librdkafka reported unstored records as delivered

**Found by** an independent model-run test of the Kafka clients, once in four runs. **One of three cases is open.**

**Symptom.** After message timeouts and an oversized record, librdkafka 2.0.2 reported 1,044 records as delivered, without offsets. None was stored.

**Cause.** `rd_kafka_msgbatch_handle_Produce_result` stops counting a failed batch as in flight before it queues it again. After a change of leader,
another thread can send the next batch in between. The log normally refuses that gap. The exceptions:

| Case | Sequence of events | State |
| --- | --- | --- |
| 1 | The epoch rose while the failed batch was being encoded, so the next batch has sequence 0. On its success, `rd_kafka_dr_implicit_ack` confirms all earlier queued records. The order of the original reports fits this | Narrowed; a bug of the client |
| 2 | The same, but the failed batch is queued later, and retried with a sequence just below 2^31. The log took it for an old retry, and sent `DUPLICATE_SEQUENCE_NUMBER` | Fixed |
| 3 | The failed batch was the producer's first. The log accepts the second on its retry, to let producers continue in a re-created log | Fixed |

**Fix of case 2.** Outside the window, a sequence that precedes the latest 0 gets error 87. So does a very late retry across a real wrap.

**Case 1.** The new leader sees what it would see had the earlier batch timed out. Only refusing every new epoch avoids the loss, which
[fences producers in ordinary use](kafka-producer-fenced.md). The settings in the README have that effect for those who choose them.

`EpochStartGuard` narrows it: a new epoch starts only with a retry, by which time the client has queued the failed batch and sends it first. That
batch gets error 87. The loss now needs the thread to stall for `retry.backoff.ms`; before, being overtaken once was enough. With the thread released
after the next batch was sent, 2.0.2 and 2.14.1 lost the record before the change, and report error 87 after it. No request shows that a thread is stalled.

The cost is one backoff per new epoch. With one oversized record in 300 of another log, the slowest delivery rose from 0.02 to 0.11 s in 2.0.2,
and from 0.13 to 0.52 s in 2.14.1, whose refused batches then held 548 records instead of 102. A first version required the retry in the same or the next epoch, and starved that log for 7 s at one in 20.

**Fix of case 3.** The listener withholds `NO_PENDING_PREDECESSOR` from the log for a client that names any software but kafka-clients, and sends
error 87 as after a restore. The new epoch waits for the stalled thread, and starts with the first batch. The cost: in a re-created log, whose requests
are the same, one batch of librdkafka fails, which ends the producer if it has `enable.gapless.guarantee=true`.

**Failed attempt.** 16 producers under paused leaders lost none of 1.47 million records, though a batch overtook another at least twice. The scripts
therefore order the client's threads through its log callback.

**Test.** `ProducerTableTest.refusesASequenceThatPrecedesZero`, `ReorderedBatchTest`, and `fault-tests/known-issues/librdkafka-confirms-refused-batch.py`,
which is expected to fail, and passes with `FIRST_BATCH=1`.
