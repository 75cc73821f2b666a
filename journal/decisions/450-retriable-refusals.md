# Refusals that frameworks retry

**Problem.** A producer without idempotence got the permanent error 87. In a model-run trial, Debezium with `errors.tolerance=all` skipped each refused row, and kept 7 of 1,507.
Connect's dead letters were saved by three rules on its client ids, one of which gave its admin client an empty list of topics.

**Rule.** A refusal that an operator can end is retriable. The producer gets error 19, the node logs the command that admits it, and an alert fires. Error 19 is the one that a full log sends:
every client retries it without a change of broker.

## What was tried

Connect 4.1.0 with Debezium 3.3.1, `errors.tolerance=all`, and 1,500 rows that were held for 130 s, beyond a producer's default delivery timeout. Each case ran once.

| While the producer is held | Rows stored |
| --- | --- |
| The log gets `allow-non-idempotent=true` | 1,500 |
| The worker is killed, and the log then allows it | 1,500 |
| The connector gets `producer.override.enable.idempotence=true` | **0** |

**Holding alone fails.** The override stops the task. After 5 s the worker closes its producer by force, counts each aborted send as skipped, and commits: "Committing offsets for 1500 acknowledged
messages". A rebalance or SIGTERM stops a task in the same way. A sink does not wait for its dead letters at all.

| Option for Connect | Outcome |
| --- | --- |
| An error that fails the task | None exists. With this tolerance only an exception from `send()` itself does, and a producer without idempotence has no fatal state |
| Withhold the topic's Metadata, so that `send()` blocks | Safe, but that request does not show whether the producer is idempotent, and InitProducerId may have gone to another node. Not built |
| Recognize retries by their content | Another guess, with gaps for delayed requests. Not built |
| **Accept Connect's two default producer ids** | Chosen. A retry can store a record twice. Connect repeats records after any restart, also with idempotence, so its readers must tolerate that anyway |

The rules on the admin client's id are deleted, with the named session that declared a queue. Connect under other client ids is held like any producer, and remains a known issue if it is stopped meanwhile.

**Cost.** A misconfigured producer now fails at its delivery timeout instead of at once, and only kafka-clients prints the server's message.

## Oversized batches

kafka-clients applies `batch.size` to an estimate of the compressed size, so small records can exceed the limit of 17 MiB decompressed. It now gets error 10 and splits the batch; 110,000 of 110,000 records were stored.
The same error isolates one record above `max-record-bytes`, whose neighbours failed with it before. Other clients keep error 87 for several records: they do not split, and error 10 would describe each record.

**Left as on Kafka.** A missing right is the permanent error 29, so a tolerant connector skips those records.
