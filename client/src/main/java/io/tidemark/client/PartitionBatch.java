package io.tidemark.client;

/** Consecutive records of one partition, as one poll of a {@link PartitionedReader} returned them. */
public record PartitionBatch(int partition, RecordBatch records) {}
