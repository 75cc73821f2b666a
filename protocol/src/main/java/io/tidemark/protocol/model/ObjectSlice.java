package io.tidemark.protocol.model;

/** Bytes of an object in an archive, with their CRC-32C. {@code key} is relative to the archive's URI. */
public record ObjectSlice(String key, int position, int sizeBytes, int crc) {}
