package io.tidemark.faulttests.kafka;

import io.tidemark.client.LogRecord;
import io.tidemark.client.NewRecord;
import io.tidemark.protocol.record.Header;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The form in which the drivers exchange records. */
public final class RecordLines {
  private RecordLines() {}

  public static String formatRecord(long timestampMillis, byte @Nullable [] key, byte @Nullable [] value,
      List<Header> headers) {
    return timestampMillis + " " + encodeBytes(key) + " " + encodeBytes(value) + headers.stream()
        .map(header -> " " + header.name() + " " + encodeBytes(header.value())).collect(Collectors.joining());
  }

  public static String formatRecord(NewRecord record) {
    return formatRecord(record.timestampMillis(), record.key(), record.value(), record.headers());
  }

  /** Parses {@code record OFFSET RECORD}. */
  public static LogRecord parseRecord(String line) {
    String[] fields = line.split(" ");
    List<Header> headers = new ArrayList<>();
    for (int index = 5; index < fields.length; index += 2) {
      headers.add(new Header(fields[index], decodeBytes(fields[index + 1])));
    }
    return new LogRecord(Long.parseLong(fields[1]), Long.parseLong(fields[2]), decodeBytes(fields[3]),
        decodeBytes(fields[4]), headers);
  }

  private static String encodeBytes(byte @Nullable [] bytes) {
    return bytes == null ? "-" : bytes.length == 0 ? "=" : Base64.getEncoder().encodeToString(bytes);
  }

  private static byte @Nullable [] decodeBytes(String text) {
    return text.equals("-") ? null : text.equals("=") ? new byte[0] : Base64.getDecoder().decode(text);
  }
}
