package io.tidemark.client;

import io.tidemark.client.internal.AtomicAppend;
import io.tidemark.protocol.record.Header;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A record to append. The arrays are copied by {@link AppendSession#append(NewRecord)}, not here.
 *
 * @param timestampMillis the producer's time in milliseconds since the epoch
 */
public record NewRecord(byte @Nullable [] key, byte @Nullable [] value, List<Header> headers,
    long timestampMillis) implements AtomicAppend.RecordContent {
  /** Copies {@code headers}. */
  public NewRecord {
    headers = List.copyOf(headers);
  }

  /** Returns a record without headers and with the current time. */
  public static NewRecord of(byte @Nullable [] key, byte @Nullable [] value) {
    return new NewRecord(key, value, List.of(), System.currentTimeMillis());
  }

  /** Returns this record with one more header. */
  public NewRecord withHeader(String name, byte @Nullable [] headerValue) {
    return new NewRecord(key, value, Stream.concat(headers.stream(), Stream.of(new Header(name, headerValue))).toList(),
        timestampMillis);
  }
}
