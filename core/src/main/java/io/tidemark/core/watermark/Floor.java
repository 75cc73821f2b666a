package io.tidemark.core.watermark;

/** The lowest readable offset. Only applying a committed entry moves it. */
public record Floor(long offset) {}
