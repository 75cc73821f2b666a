package io.tidemark.client;

import io.tidemark.protocol.record.Header;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A record of a log. Its arrays belong to the caller.
 *
 * @param timestampMillis the producer's time in milliseconds since the epoch
 */
public record LogRecord(long offset, long timestampMillis, byte @Nullable [] key, byte @Nullable [] value,
    List<Header> headers) {}
