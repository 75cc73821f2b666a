# One cut link stopped kafkajs and Sarama

**Found by** an independent model-run test of the Kafka clients.

**How it showed.** With the link between two leaders cut, kafkajs appended nothing to one partition for 75 s.

**Cause.** The single broker was always one of the leaders, and neither could forward to the other.

**Fix.** Any replica can be that broker, and the one that is in sync with the most leaders is chosen. A node that cannot reach a leader asks the other replicas whether they follow it.

**Cost.** One more hop while no leader qualifies.

**Test.** `CutLinkTest`.
