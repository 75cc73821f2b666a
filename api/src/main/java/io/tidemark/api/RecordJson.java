package io.tidemark.api;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tidemark.client.LogRecord;
import io.tidemark.protocol.record.Header;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/** The JSON form of a record. No byte is replaced: a field is text, or Base64 under a key that says so. */
public final class RecordJson {
  private RecordJson() {}

  /** Writes one object. With {@code base64}, keys and values are in Base64 under their plain names. */
  public static void writeRecord(JsonGenerator generator, LogRecord record, String positionToken, boolean base64) {
    writeRecord(generator, OptionalInt.empty(), record, positionToken, base64);
  }

  /** Writes one object, with the field {@code partition} if that is present. */
  public static void writeRecord(JsonGenerator generator, OptionalInt partition, LogRecord record, String positionToken,
      boolean base64) {
    startObject(generator, partition).writeNumberProperty("offset", record.offset());
    writeBytesProperty(generator, "key", record.key(), base64);
    writeBytesProperty(generator, "value", record.value(), base64);
    generator.writeNumberProperty("timestamp_millis", record.timestampMillis());
    if (!record.headers().isEmpty()) {
      generator.writeArrayPropertyStart("headers");
      for (Header header : record.headers()) {
        generator.writeStartObject().writeStringProperty("name", header.name());
        writeBytesProperty(generator, "value", header.value(), base64);
        generator.writeEndObject();
      }
      generator.writeEndArray();
    }
    generator.writeStringProperty("position_token", positionToken).writeEndObject();
  }

  /**
   * Writes the result of appending one record.
   *
   * @param offset null for a record that its session had already stored
   * @param number null for a record without a number
   */
  public static void writeAcknowledgement(JsonGenerator generator, OptionalInt partition, @Nullable Long offset,
      @Nullable Long number) {
    startObject(generator, partition);
    if (offset == null) {
      generator.writeNullProperty("offset").writeBooleanProperty("duplicate", true);
    } else {
      generator.writeNumberProperty("offset", offset.longValue());
    }
    if (number != null) {
      generator.writeNumberProperty("number", number.longValue());
    }
    generator.writeEndObject();
  }

  /** Returns the text, or null if {@code bytes} is not valid UTF-8 and so does not survive a round trip. */
  public static @Nullable String decodeUtf8(byte[] bytes) {
    String text = new String(bytes, StandardCharsets.UTF_8);
    return text.indexOf('\uFFFD') < 0 || Arrays.equals(text.getBytes(StandardCharsets.UTF_8), bytes) ? text : null;
  }

  private static JsonGenerator startObject(JsonGenerator generator, OptionalInt partition) {
    generator.writeStartObject();
    partition.ifPresent(index -> generator.writeNumberProperty("partition", index));
    return generator;
  }

  /** A JSON string cannot hold bytes that are not UTF-8, so those go under a second key. */
  private static void writeBytesProperty(JsonGenerator generator, String name, byte @Nullable [] bytes,
      boolean base64) {
    generator.writeName(name);
    if (bytes == null) {
      generator.writeNull();
    } else if (base64) {
      generator.writeBinary(bytes);
    } else if (ByteBufUtil.isText(Unpooled.wrappedBuffer(bytes), StandardCharsets.UTF_8)) {
      generator.writeUTF8String(bytes, 0, bytes.length);
    } else {
      generator.writeNull().writeBinaryProperty(name + "_base64", bytes);
    }
  }
}
