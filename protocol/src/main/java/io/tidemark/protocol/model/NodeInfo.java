package io.tidemark.protocol.model;

/** A member of the cluster. Node ids start at 1. */
public record NodeInfo(int nodeId, String rack, Address address) {}
