# Sarama's producer stays failed after an outage, and no node said why

**Found by** an independent model-run test of the Kafka clients.

**How it showed.** After one send had failed for lack of a majority, each later one for that partition got error 19, and no refusal was logged.

**Cause.** The failed send has used a sequence, and Sarama 1.22 never starts a new epoch. A gap [must stay retriable](sarama-regroups-retry.md) for it, and only permanent errors were logged.

**Fix.** The node logs and counts the gap, and names the remedy.

**Open.** The producer stays failed, as on Kafka. Sarama can send a batch before its predecessor, so a log that accepted the gap would refuse or reorder that one.

**Test.** `ChangedRetryTest.countsTheGapsOfSaramaAsRefusals`.
