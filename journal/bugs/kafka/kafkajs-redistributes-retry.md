# kafkajs stored records without a key twice

**Found by** an independent model-run test of the Kafka clients.

**How it showed.** After one transfer of a partition's leadership, records were in two partitions, and later sends failed with error 87.

**Cause.** If one partition of a request fails, kafkajs resets the sequences of all, and runs its round-robin partitioner again for the retry.

**Fix.** `BatchRetrier` repeats a partition's batch for up to 10 s, so that a transfer or a short election fails no request. For any other retry, `RedistributionGuard` compares the request's
records with the producer's last batch in each partition, and answers with a retriable error until the rotation returns to that assignment.

**Failed attempts.** Two versions of the guard stored duplicates under pauses of the broker. The first took a quick answer for an acknowledgement, although the request had waited behind
another and was abandoned. The second doubted only the partitions of its own connection's last request, but kafkajs returns to an earlier connection with a retry from another.

A third compared only keyless records, and so let one be added to a stored keyed batch, after which that partition refused the producer for good.

**Cost.** A repeated keyless value on a new connection looks like a retry, and took 31 s with 32 partitions. One query per partition after a failure, an idle time or a new connection, and the send then needs every partition's majority. It needs format 4. An attempt that the network delays past its
successful retry, or a response that it delays past the client's timeout, is not detected.

**Test.** `ChangedRetryTest`, `ForwardingTest.repeatsThePartitionsBatchOfAClientWithoutASoftwareNameDuringAnElection`.
