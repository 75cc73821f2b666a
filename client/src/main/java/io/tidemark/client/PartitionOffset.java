package io.tidemark.client;

/** The position of a record in a partitioned log. */
public record PartitionOffset(int partition, long offset) {}
