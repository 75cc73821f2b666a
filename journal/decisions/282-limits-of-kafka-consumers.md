# 282. What no response can change in a Kafka consumer

Each was checked against the client's source, and not built.

| Case | Why it stays |
| --- | --- |
| kafkajs and librdkafka 2.0 read from the leader, not from their rack | A redirected client sends nothing to any node that runs, except Metadata. librdkafka leaves its preferred replica on Metadata only if the leader's id changes (`rd_kafka_toppar_leader_update`), and kafkajs only if the leader is listed as offline. Both answers are false, and reach every such client, since Metadata names no rack. For the same reason the rack's replica cannot be named as the leader. The choice is a silent stall of five minutes, or traffic across racks |
| `commitOffsets()` in `eachMessage` exits after a rewind | While the handler waits, kafkajs neither fetches nor sends heartbeats. A success would be false. A permanent error is wrapped so that the consumer does not restart, and a retriable one only delays the crash |
| It stalls after a change of coordinator | Its retries go to the former node, even while that is down. Stored members do not change that |
| kafkajs reads on after a failed join | The join fails in the client, and a fetch names no group |
| A Java member waits for a coordinator that lost power during its join | Only that host could end the request. Answering each waiting join with error 16 would shorten the exposure but not end it, and make every rebalance a loop of new connections |
| Kafka Streams waits for a partition without a majority | Its assignor repeats the partitions in its user data, so none can be withheld. If it were assigned, the read of its committed offset would time out, and end the thread after `task.timeout.ms` |
| Sarama hides the error below the floor by default | The only error that ends its partition consumer is `OFFSET_OUT_OF_RANGE`, after which applications skip records |
