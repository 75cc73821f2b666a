package io.tidemark.cli.stream;

import io.tidemark.cli.Output;
import io.tidemark.client.LogRecord;
import io.tidemark.protocol.record.Header;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Base64;
import java.util.HexFormat;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/** Prints records so that their bytes can be recovered: no byte is replaced without a visible sign. */
final class RecordPrinter {
  private static final Pattern CONTROL_CHARACTER = Pattern.compile("[\\p{Cc}&&[^\\t]]");

  private final Output output;
  private final boolean base64;
  private final boolean valuesOnly;
  private final boolean terminal;

  RecordPrinter(Output output, boolean base64, boolean valuesOnly) {
    this.output = output;
    this.base64 = base64;
    this.valuesOnly = valuesOnly;
    this.terminal = output.isTerminal();
  }

  void printRecord(LogRecord record) {
    if (output.isJson()) {
      output.printJson(generator -> writeJson(generator, record));
      return;
    }
    if (!valuesOnly) {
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
    String text = decodeUtf8(bytes);
    String escaped = text == null
        ? HexFormat.of().withPrefix("\\x").formatHex(bytes)
        : CONTROL_CHARACTER.matcher(text).replaceAll(match -> "\\\\x%02x".formatted((int) match.group().charAt(0)));
    return escaped.getBytes(StandardCharsets.UTF_8);
  }

  private void writeJson(JsonGenerator generator, LogRecord record) {
    generator.writeStartObject().writeNumberProperty("offset", record.offset());
    writeBytesProperty(generator, "key", record.key());
    writeBytesProperty(generator, "value", record.value());
    generator.writeNumberProperty("timestamp_millis", record.timestampMillis());
    if (!record.headers().isEmpty()) {
      generator.writeArrayPropertyStart("headers");
      for (Header header : record.headers()) {
        generator.writeStartObject().writeStringProperty("name", header.name());
        writeBytesProperty(generator, "value", header.value());
        generator.writeEndObject();
      }
      generator.writeEndArray();
    }
    generator.writeEndObject();
  }

  /** A JSON string cannot hold bytes that are not UTF-8, so those go under a second key. */
  private void writeBytesProperty(JsonGenerator generator, String name, byte @Nullable [] bytes) {
    generator.writeName(name);
    if (bytes == null) {
      generator.writeNull();
    } else if (base64) {
      generator.writeBinary(bytes);
    } else if (decodeUtf8(bytes) != null) {
      generator.writeUTF8String(bytes, 0, bytes.length);
    } else {
      generator.writeNull().writeBinaryProperty(name + "_base64", bytes);
    }
  }

  /** Returns the text, or null if {@code bytes} is not valid UTF-8 and so does not survive a round trip. */
  private static @Nullable String decodeUtf8(byte[] bytes) {
    String text = new String(bytes, StandardCharsets.UTF_8);
    return text.indexOf('\uFFFD') < 0 || Arrays.equals(text.getBytes(StandardCharsets.UTF_8), bytes) ? text : null;
  }
}
