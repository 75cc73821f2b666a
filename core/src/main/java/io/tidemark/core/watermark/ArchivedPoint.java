package io.tidemark.core.watermark;

/** The prefix of a log that its archive holds, by a committed entry. {@code offset} is exclusive. */
public record ArchivedPoint(long index, long offset) {}
