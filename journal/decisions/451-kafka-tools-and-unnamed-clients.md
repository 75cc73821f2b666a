# Kafka's tools, and clients that name no software

Model-run tests found six failures of ordinary tools and clients. Each fix follows what the request declares or contains.

| Failure | Rule | Rejected |
| --- | --- | --- |
| Sarama 1.41 to 1.45 was taken for kafkajs, since only Produce version 3 meant Sarama | Only a client that names kafka-clients or librdkafka is trusted to retry a batch unchanged. Any other overlap is compared with the stored records. In a partitioned log, records that keep their partition and sequence are no redistribution | Another version number: 7 is that of kafkajs too |
| Exporters showed a lag on every log, since an unregistered group is told the first offset | A connection that has described an existing group gets -1 for it | -1 for every connection that has described any group. An application that looks for its new group through a shared client would then start at the end |
| One log without a majority hid all groups | A remaining replica answers without a barrier, and only the groups that it names fail | Omitting that log silently, which shows no lag during the very outage. An index in the catalog also removes the scan, and remains to be built |
| All clients without a software name went to node 1 | A hash of host, client id and first topic chooses among equally good brokers | The node that answers: kafkajs asks any node, and would change brokers at each refresh |
| `--under-min-isr-partitions` crashed | DescribeConfigs reports the majority, and the other entries whose value is fixed | |
| librdkafka with `group.protocol=consumer` waited silently | ConsumerGroupHeartbeat is advertised, and answered with error 35 | Not advertising it. The client then only looks for another coordinator |

**Cost.** kafkajs can no longer be told from Sarama when a restore has discarded its last records, so it gets error 19 until its retries end, and the node logs why. The listing of groups waits 3 s for a log without a majority.

**Not run.** Sarama after 1.22 is emulated by its requests.
