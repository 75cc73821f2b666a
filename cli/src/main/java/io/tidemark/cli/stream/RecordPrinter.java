package io.tidemark.cli.stream;

import io.tidemark.api.RecordJson;
import io.tidemark.cli.command.Output;
import io.tidemark.client.LogRecord;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.HexFormat;
import java.util.OptionalInt;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Prints records so that their bytes can be recovered: no byte is replaced without a visible sign. */
final class RecordPrinter {
  private static final Pattern CONTROL_CHARACTER = Pattern.compile("[\\p{Cc}&&[^\\t]]");

  private final Output output;
  private final boolean base64;
  private final boolean valuesOnly;
  private final boolean terminal;
  private OptionalInt partition = OptionalInt.empty();
  private byte[] partitionColumn = {};

  RecordPrinter(Output output, boolean base64, boolean valuesOnly) {
    this.output = output;
    this.base64 = base64;
    this.valuesOnly = valuesOnly;
    this.terminal = output.mayReachTerminal();
  }

  /** Sets the partition of the following records. Text output shows it only with {@code hasColumn}. */
  void setPartition(int index, boolean hasColumn) {
    partition = OptionalInt.of(index);
    partitionColumn = (hasColumn ? index + "\t" : "").getBytes(StandardCharsets.US_ASCII);
  }

  void printRecord(LogRecord record, String positionToken) {
    if (output.isJson()) {
      output.printJson(generator -> RecordJson.writeRecord(generator, partition, record, positionToken, base64));
      return;
    }
    if (!valuesOnly) {
      output.writeBytes(partitionColumn);
      output.writeBytes(Long.toString(record.offset()).getBytes(StandardCharsets.US_ASCII));
      output.writeByte('\t');
      writeField(record.key());
      output.writeByte('\t');
    }
    writeField(record.value());
    output.writeByte('\n');
  }

  private void writeField(byte @Nullable [] bytes) {
    if (bytes == null) {
      return;
    }
    if (base64) {
      output.writeBytes(Base64.getEncoder().encode(bytes));
    } else {
      output.writeBytes(terminal ? escapeForTerminal(bytes) : bytes);
    }
  }

  /** A terminal would interpret the control characters in a record as commands. */
  static byte[] escapeForTerminal(byte[] bytes) {
    String text = RecordJson.decodeUtf8(bytes);
    String escaped = text == null
        ? HexFormat.of().withPrefix("\\x").formatHex(bytes)
        : CONTROL_CHARACTER.matcher(text).replaceAll(match -> "\\\\x%02x".formatted((int) match.group().charAt(0)));
    return escaped.getBytes(StandardCharsets.UTF_8);
  }
}
