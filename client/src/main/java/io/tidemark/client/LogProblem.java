package io.tidemark.client;

/** Why one log keeps a node from stopping or from being ready. */
public record LogProblem(String logName, String problem) {}
