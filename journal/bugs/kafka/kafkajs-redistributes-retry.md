# kafkajs stored records without a key twice

**Found by** independent model-run tests of the Kafka clients.

**How it showed.** After a transfer of a partition's leadership, a stalled link, a pause of the client, a cut before the retry, or the loss of a broker during slow flushes, records were in two partitions, and later sends failed with error 87.

**Cause.** If one partition of a request fails, kafkajs resets the sequences of all, and runs its round-robin partitioner again for the retry.

**Fix.** `ClaimedTopic` takes a claim on the producer from every partition's leader, which from then on refuses the batches of earlier claims. It then confirms each claim behind
the admitted batches, and compares the request with the producer's last batch there. A conflict gets a retriable error until the client shows a later sequence in that partition, or returns to
that assignment. The next Metadata response names a leader only for the partition in doubt, so that this takes one retry instead of a rotation. A last batch that was cut is compared by its hash, and is otherwise in doubt unless another send has followed it.

An equal value on the same connection is a new send if kafkajs has dated it less than [200 ms](kafkajs-short-timeout-stores-twice.md) after the previous one, which no timeout does, and has dated all its batches later than all of that one. Comparing only the first batches, and then the lowest timestamps, failed with the application's own timestamps. Otherwise it is checked, since nothing tells a
server that its response arrived in time. A request that is older than the producer's stored records may have been abandoned, and waits until its client asks for Metadata.

**Failed attempts.**

- Guards that judged by the broker's own timing took an abandoned request for an acknowledged one, and missed a retry that returned to an earlier connection.
- Comparing only keyless records let one be added to a stored keyed batch, after which that partition refused the producer for good.
- Holding a doubtful batch for 10 s failed under a longer stall. Reading only the applied state missed a batch that was not yet committed.
- Not built: a second broker id below 0, which would keep all other partitions out of the rotation. kafkajs then sends to two brokers, and repeats the batches of one that has answered.

**Cost.** Each batch of such a client for a partitioned log is decoded and hashed once more. A check takes three requests per partition, and needs every partition's majority. After a probe, kafkajs sends
all records without a key to one partition until its next Metadata request, at most five minutes later. An equal value for another fixed partition takes two retries. The retry of a partly stored send can take one
attempt per partition. It needs format 4.

**Test.** `ChangedRetryTest`, `ProducerClaimsTest`, and the scripts `kafkajs-delayed-request-stores-twice` and `kafkajs-equal-records-stall`.
