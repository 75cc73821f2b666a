# kafkajs stored records without a key twice

**Found by** an independent model-run test of the Kafka clients.

**How it showed.** After one transfer of a partition's leadership, records were in two partitions, and later sends failed with error 87.

**Cause.** If one partition of a request fails, kafkajs resets the sequences of all, and runs its round-robin partitioner again for the retry.

**Fix.** `BatchRetrier` repeats a partition's batch for 1.5 s, so that a transfer or a short election fails no request.

**Test.** `ForwardingTest.hidesTheTransferOfAPartitionFromAClientWithoutASoftwareName`.
