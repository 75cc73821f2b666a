package io.tidemark.http.operations;

import io.netty.handler.codec.http.HttpResponseStatus;
import io.tidemark.client.NewRecord;
import io.tidemark.http.exchange.HttpFailure;
import io.tidemark.http.routing.JsonBodies;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.Names;
import io.tidemark.protocol.Units;
import io.tidemark.protocol.record.Header;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.json.JsonFactory;

/** Parses the body of an append: JSON objects in the form that a read returns, alone, in lines or in an array. */
final class RecordParser {
  static final int MAX_BODY_BYTES = 32 << 20;
  static final int MAX_RECORD_COUNT = 100_000;

  /** A byte of the body is held as parsed text, as a record and in a batch. */
  private static final int MEMORY_BYTES_PER_BODY_BYTE = 4;
  private static final int MEMORY_BYTES_PER_OBJECT = 160;
  private static final JsonFactory FACTORY = JsonFactory.builder()
      .streamReadConstraints(StreamReadConstraints.builder().maxStringLength(MAX_BODY_BYTES).build())
      .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION).build();

  private final JsonParser parser;
  private final MemoryBudget.Reservation reservation;
  private final boolean base64;
  private final long nowMillis = System.currentTimeMillis();

  private RecordParser(JsonParser parser, MemoryBudget.Reservation reservation, boolean base64) {
    this.parser = parser;
    this.reservation = reservation;
    this.base64 = base64;
  }

  /** Reads the whole body, so that an invalid record is found before any record is stored. */
  static List<NewRecord> parseRecords(InputStream body, MemoryBudget.Reservation reservation, boolean base64) {
    try (JsonParser parser =
        FACTORY.createParser(ObjectReadContext.empty(),
            JsonBodies.openReader(new MeteredStream(body, reservation, MEMORY_BYTES_PER_BODY_BYTE)))) {
      return new RecordParser(parser, reservation, base64).parseBody();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static HttpFailure createTooLarge() {
    return new HttpFailure(HttpResponseStatus.REQUEST_ENTITY_TOO_LARGE, ErrorCode.LIMIT_EXCEEDED.name(),
        "an append takes at most " + Units.formatSize(MAX_BODY_BYTES) + " and " + MAX_RECORD_COUNT
            + " records; nothing was stored, so split the request");
  }

  private List<NewRecord> parseBody() {
    List<NewRecord> records = new ArrayList<>();
    for (JsonToken token = parser.nextToken(); token != null; token = parser.nextToken()) {
      if (token == JsonToken.START_ARRAY || token == JsonToken.END_ARRAY) {
        continue;
      }
      if (records.size() == MAX_RECORD_COUNT) {
        throw createTooLarge();
      }
      try {
        records.add(parseRecord());
      } catch (IllegalArgumentException e) {
        throw new IllegalArgumentException(
            "record " + (records.size() + 1) + ": " + e.getMessage() + "; no record was stored", e);
      }
    }
    return records;
  }

  @SuppressWarnings("NullAway") // It does not see that the key and the value of NewRecord are nullable.
  private NewRecord parseRecord() {
    beginObject("a record, such as {\"value\":\"text\"}");
    byte[] key = null;
    byte[] value = null;
    List<Header> headers = List.of();
    long timestampMillis = nowMillis;
    for (String name = parser.nextName(); name != null; name = parser.nextName()) {
      parser.nextToken();
      switch (name) {
        case "key", "key_base64" -> key = parseBytes(name, key);
        case "value", "value_base64" -> value = parseBytes(name, value);
        case "headers" -> headers = parseHeaders();
        case "timestamp_millis" -> timestampMillis = parseInteger(name);
        // The output of a read can be appended as it is. The log assigns new offsets.
        case "offset", "partition" -> parseInteger(name);
        case "position_token" -> parser.skipChildren();
        default -> throw new IllegalArgumentException("unknown field " + Names.quote(name)
            + "; the fields are key, value, key_base64, value_base64, headers and timestamp_millis");
      }
    }
    return new NewRecord(key, value, headers, timestampMillis);
  }

  private List<Header> parseHeaders() {
    requireToken(JsonToken.START_ARRAY, "an array in headers");
    List<Header> headers = new ArrayList<>();
    while (parser.nextToken() != JsonToken.END_ARRAY) {
      beginObject("a header, such as {\"name\":\"type\",\"value\":\"refund\"}");
      String headerName = null;
      byte[] value = null;
      for (String name = parser.nextName(); name != null; name = parser.nextName()) {
        parser.nextToken();
        switch (name) {
          case "name" -> headerName = new String(parseText(name), StandardCharsets.UTF_8);
          case "value", "value_base64" -> value = parseBytes(name, value);
          default -> throw new IllegalArgumentException("unknown header field " + Names.quote(name));
        }
      }
      if (headerName == null) {
        throw new IllegalArgumentException("header " + (headers.size() + 1) + " has no name");
      }
      headers.add(new Header(headerName, value));
    }
    return headers;
  }

  /** {@code otherForm} is what the plain or the Base64 form of the same field has already given. */
  private byte @Nullable [] parseBytes(String name, byte @Nullable [] otherForm) {
    if (parser.currentToken() == JsonToken.VALUE_NULL) {
      return otherForm;
    }
    if (otherForm != null) {
      throw new IllegalArgumentException(name + " is given both as text and in Base64");
    }
    byte[] text = parseText(name);
    return base64 || name.endsWith("_base64") ? Base64.getDecoder().decode(text) : text;
  }

  /** {@link String#getBytes} replaces an unpaired surrogate, which would store other bytes than were sent. */
  private byte[] parseText(String name) {
    requireToken(JsonToken.VALUE_STRING, "a string in " + name);
    String text = parser.getString();
    byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
    if (!new String(bytes, StandardCharsets.UTF_8).equals(text)) {
      throw new IllegalArgumentException(name + " has an unpaired surrogate; send such bytes in Base64");
    }
    return bytes;
  }

  private long parseInteger(String name) {
    requireToken(JsonToken.VALUE_NUMBER_INT, "an integer in " + name);
    return parser.getLongValue();
  }

  private void beginObject(String expected) {
    requireToken(JsonToken.START_OBJECT, expected);
    reservation.addBytes(MEMORY_BYTES_PER_OBJECT);
  }

  private void requireToken(JsonToken token, String expected) {
    if (parser.currentToken() != token) {
      throw new IllegalArgumentException("expected " + expected + ", not " + Names.quote(parser.getString()));
    }
  }

  /** Charges the bytes that are read to the request, whether or not it declared a length. */
  static final class MeteredStream extends FilterInputStream {
    private final MemoryBudget.Reservation reservation;
    private final int memoryBytesPerByte;
    private long readBytes;

    MeteredStream(InputStream body, MemoryBudget.Reservation reservation, int memoryBytesPerByte) {
      super(body);
      this.memoryBytesPerByte = memoryBytesPerByte;
      this.reservation = reservation;
    }

    @Override
    public int read(byte[] target, int start, int length) throws IOException {
      int byteCount = super.read(target, start, length);
      if (byteCount > 0) {
        readBytes += byteCount;
        if (readBytes > MAX_BODY_BYTES) {
          throw createTooLarge();
        }
        reservation.addBytes((long) byteCount * memoryBytesPerByte);
      }
      return byteCount;
    }
  }
}
