package io.tidemark.cli.command;

/** Marks a {@link LogCommand} that, without {@code --partition}, runs for each partition of a partitioned log. */
public interface RepeatedPerPartition {}
