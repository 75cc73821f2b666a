package io.tidemark.protocol.record;

import org.jspecify.annotations.Nullable;

/** A named attribute of a record. The array is not copied. */
public record Header(String name, byte @Nullable [] value) {}
