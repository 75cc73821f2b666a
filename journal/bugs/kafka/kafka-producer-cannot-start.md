# A Kafka producer could not start

**Found by** an independent model-run test of the Kafka clients.

**Symptom.** A new producer stored nothing without a majority of the metadata log, after it had met `max-connections`, or while
the leader had no Kafka listener.

**Cause.** Blocks of producer ids were entries of the metadata log. The limit was reported as a failed authentication, which is
final. A leader without a listener was reported as no leader.

**Fix.** A block is numbered by the time and the node id, which also keeps a restore from repeating ids. A node at its limit only
disconnects. A replica with a listener stands in for the leader, or for the coordinator, and forwards batches.

**Cost.** Ids are unique unless a clock is set back, the node restarts in the same second again, and two random starts among 2^19
meet. Forwarding adds a hop.

**Test.** `ProducerIdsTest`, `BrokerSelectionTest`. The limit and the forwarding were checked only on real processes.
