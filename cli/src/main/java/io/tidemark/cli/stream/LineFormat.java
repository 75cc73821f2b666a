package io.tidemark.cli.stream;

import io.tidemark.client.NewRecord;
import io.tidemark.protocol.Names;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Base64;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that say how a line of input becomes a record. */
final class LineFormat {
  /** What the JVM substitutes for argument bytes that the locale's character set cannot decode. */
  private static final String REPLACEMENT_CHARACTER = "\uFFFD";

  @Option(names = "--key", paramLabel = "TEXT", description = "The key of every record. Default: none.")
  private @Nullable String key;

  @Option(names = "--key-separator", paramLabel = "CHARACTER",
      description = "Take each key from the start of its line, up to this ASCII character; '\\t' means a tab.")
  private @Nullable String keySeparator;

  @Option(names = "--base64", description = "Decode the values, and the keys on the lines, from Base64.")
  private boolean base64;

  /** Throws {@link IllegalArgumentException} if the options are invalid. */
  void validateOptions() {
    if (key != null && keySeparator != null) {
      throw new IllegalArgumentException("--key and --key-separator exclude each other");
    }
    if (key != null && key.contains(REPLACEMENT_CHARACTER)) {
      throw new IllegalArgumentException("--key " + Names.quote(key) + " is not valid text in this locale; use a UTF-8 "
          + "locale, or pass the keys on the lines with --key-separator");
    }
    if (keySeparator != null && !keySeparator.matches("\\\\t|[\\p{ASCII}&&[^\\n]]")) {
      throw new IllegalArgumentException(
          "--key-separator " + Names.quote(keySeparator) + " is not one ASCII character other than a line feed");
    }
  }

  /** Returns the length of the longest line whose record may have at most {@code maxRecordBytes}. */
  int getMaxLineBytes(int maxRecordBytes) {
    // Base64 encodes 3 bytes as 4, and the key and the value are each padded.
    return (base64 ? (maxRecordBytes / 3 + 2) * 4 : maxRecordBytes) + (keySeparator == null ? 0 : 1);
  }

  /** Returns the line's record, or throws {@link IllegalArgumentException}. */
  NewRecord parseLine(byte[] line) {
    if (keySeparator == null) {
      return NewRecord.of(key == null ? null : key.getBytes(StandardCharsets.UTF_8), decodeBytes(line));
    }
    char separator = keySeparator.length() == 1 ? keySeparator.charAt(0) : '\t';
    for (int index = 0; index < line.length; index++) {
      if (line[index] == separator) {
        return NewRecord.of(decodeBytes(Arrays.copyOf(line, index)),
            decodeBytes(Arrays.copyOfRange(line, index + 1, line.length)));
      }
    }
    throw new IllegalArgumentException("the key separator " + Names.quote(keySeparator) + " is missing");
  }

  private byte[] decodeBytes(byte[] bytes) {
    return base64 ? Base64.getDecoder().decode(bytes) : bytes;
  }
}
