# 320. Why these limits of Kafka clients stay

Each was checked against the client's source. Only the first column's runs and tests were made; no fix was built. [Entry 282](282-limits-of-kafka-consumers.md) has Sarama's hidden error and the pending join.

| Case and evidence | Why it stays |
| --- | --- |
| kafkajs needs one retry per partition for a partly stored send (`ChangedRetryTest`) | Only the first assignment has the right sequences, and the partitioner's counter advances with each attempt. It indexes the Metadata response's list, so rotating that list could restore the assignment. That is untried: the request goes to a random broker, and equal values hide the offset |
| A forgotten kafkajs producer, or a new epoch with old timestamps, gets an error (`ProducerLimitsTest`) | kafkajs dates each retry anew, and never raises its epoch. Its next batch thus equals the retry of a stored one, so both are refused. Likewise a renumbered batch equals a new one once its original has left the window |
| Only Kafka clients cannot reach a leader (`UnreachableListenerTest`) | Their only sign is repeated Metadata, which tools send too. A node could name itself and forward, but the checks of a new epoch read the local leader's state, so they would miss duplicates |
| librdkafka ends with error 59 (`EpochStartGuardTest`) | `rd_kafka_handle_idempotent_Produce_error` decides by a count of retries that no request carries. Error 87 is never fatal, but would fail a batch at every such epoch |
| A reader with `assign` returns to a recreated log (`FetchPositionsTest`) | Its fetch equals that of a reader with a position in the deleted log, so both are refused |
| A commit of metadata alone is refused above 80% (`KafkaCommitsTest`) | Each takes space and frees none, so it would fill the log. Confirming it without storing it would be a wrong answer |
| kafkajs asks a node of 0.2.0 for Metadata (no test) | That node's answer cannot change. Upgraded nodes cannot omit it either: a bootstrap address may name it, and kafkajs must find its coordinator among the brokers |
| A librdkafka group resumes one session timeout after a long outage: 44 s in a run | `rd_kafka_cgrp_session_timeout_check` drops the member id, so the stored member is silent, and may be another client that is in a batch |

## Later attempts

**The stored member of librdkafka.** A join that is not the client's first was taken for any stored member with its user, host and client id that had not yet contacted the coordinator. In `librdkafka-waits-after-long-outage` the wait fell from 30 s to
under 1 s. But in a test on the wire, such a join then started a generation without another live member that had the same host and client id, which is the default for two clients on one host. That is
[an overlap](../bugs/kafka/coordinator-change-assigns-partition-twice.md), so the change was not kept.

The other rows still have no attempt in code.
