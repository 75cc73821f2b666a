# kafkajs lost records after a failed Metadata request

**Symptom.** `PartitionedClientsSuite` failed about once in five runs. Either records that kafkajs had reported as stored were missing from some partitions, or its producer ended with
`INVALID_RECORD`.

**Wrong guess.** A restarted node seemed to assume format 1 for a moment, and so to name several leaders. It does not: it loads the format with its stored catalog before it listens.

**Cause.** A trace of the client's requests showed it in two of four runs. kafkajs asks for all topics when it connects, and only the answer for named topics had one broker as the leader.
If its first request for the named topic fails, it does not always repeat it, since the earlier answer has that topic. It then sends to several brokers, and its retry skips each broker that has
answered, also for the partitions that have moved there. The suite kills a node at the first send, which is that window. The `INVALID_RECORD` fits the same cause, since a retry then
numbers its batches differently, but no trace showed that.

**Fix.** Every Metadata answer to a client without a software name has one leader. `ForwardingTest` failed without it. The suite then passed six of six runs at a load of 170 on 32 cores.

**Not explained.** Once, while two builds shared the machine, a librdkafka consumer printed nothing for 90 s. 112 consumers that joined while random nodes paused for up to 3 s all got their
assignment within 4 s. A topic without a leader is not the cause, since the client reports that at once.
