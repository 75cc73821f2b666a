# Stock readers could not decode acknowledged batches

**Found by** an independent model-run test of the Kafka clients.

**Symptom.** librdkafka skipped the records of a second gzip member without an error. kafka-clients stopped for good at a zstd frame
with a 256 MiB window, and at an empty LZ4 block. Thousands of empty gzip members overflowed the stack of `tidemark read`.

**Cause.** A node accepted whatever its own decoders could read, and they accept more than the clients' decoders.

**Fix.** The validation that every interface shares decodes in a portable mode, which also refuses several zstd frames, references
outside the zstd window, and unknown snappy stream versions. Readers keep the lenient mode, so stored batches stay readable. gzip members
are parsed in a loop, because `GZIPInputStream` recurses and hides where a member ends.

**Cost.** A zstd batch that is larger than its window is decompressed twice at the leader. A Kafka fetch serves such a batch that 0.1.0 stored uncompressed, and alone.
To find them it decompresses the compressed backlog of each log that 0.1.0 created, which its id shows. A field in `Subscribed` would be more exact, but would burden every native read.

**Test.** `PortableCompressionTest`, `FetchBufferTest`.
