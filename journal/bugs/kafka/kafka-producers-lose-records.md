# Stock Kafka producers lost records without an error

**Rule.** A stock client with its defaults either keeps the promises or gets an error that its application sees.

| Problem | Fix |
| --- | --- |
| Two planned handovers lost 25 of 6,000 records with `acks=0` | The former leader forwards them (`RequestForwarder`), and the listener retries under the connection's sequences. 0 of 6,000 are lost |
| kafkajs's `sendBatch()` skipped a log whose leader had moved to a broker that had answered | Metadata names one broker for all logs to a client without a software name. A call is then one request, which succeeds or is repeated as a whole |
| librdkafka confirmed a batch that the former leader had refused | The first epoch that spans a change of leader is refused. The client begins the next one only when no thread holds a batch |
| Unordered event times fenced a producer after one oversized record | The first record of a new epoch is compared with the producer's last stored batches, whichever connection carried them |
| A first batch that six others had overtaken was called a duplicate, though it was never stored | The log remembers the sequence at which it began to store the producer |
| Every running replica was listed as in sync | The listener asks the leader for its commit offset, and then the followers for their ends |
| A native producer that reached only followers stalled while another kept the leader busy | After 4 s it appends through a follower |

## Options

- **Forwarding for every Kafka client.** Nothing would then move a client to the new leader before its next periodic refresh, so all would pay
  a hop for minutes. Clients that handle `NOT_LEADER_OR_FOLLOWER` correctly still get it.
- **A broker id per log for kafkajs,** which needs no forwarding. Its `BrokerPool` maps every id with the seed's address to one object with one
  id, so this would lose more records. Rejected from the source; not built.
- **One broker only where it holds all logs.** Above five nodes such a broker need not exist, so fetches and queries are forwarded too
  (`ForwardedSubscription`).
- **A flag in `Append` that asks for forwarding.** The client already tells followers which leader it cannot reach, and that report serves. No message
  changed: a follower of 0.2.0 refuses as before, and a forwarded request is an ordinary one, which cannot be forwarded again.
- **Error 59 or 87 for the refused epoch.** After 59 librdkafka sends the batch again by itself, but `rd_kafka_handle_idempotent_Produce_error`
  ends the producer if it has counted a retry of that batch. No request shows that count. A batch younger than 2 s gets 59, any other 87, which
  fails only that batch. For the same reason a forgotten producer's retry now gets 87.

## Wrong guess

The last five batches looked sufficient for the comparison by content. That holds for librdkafka, which waits for the former leader's responses.
kafka-clients does not wait, so its connection also remembers the five batches before its own first one (`EarlierBatches`). Where those are unknown,
or a batch is below the floor, the earlier rules by timestamp decide, and the producer may get error 90.

**Tests.** `ForwardingTest`, `ProduceTest`, `ReachableMajorityTest` and `fault-tests/regressions/`.
