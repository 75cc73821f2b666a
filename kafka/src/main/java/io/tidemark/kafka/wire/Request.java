package io.tidemark.kafka.wire;

import io.netty.buffer.ByteBuf;
import io.tidemark.protocol.MalformedDataException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A request's header, and a reader of its body. The body can be read only until the request's handler returns. */
public final class Request extends FieldReader {
  private static final int MAX_CONTROL_REQUEST_BYTES = 1 << 20;
  private static final String JAVA_SOFTWARE_NAME = "apache-kafka-java";
  private static final String LIBRDKAFKA_BINDING_PREFIX = "confluent-kafka-";
  /** Matches "librdkafka 2.14.0", and a binding's version such as "2.14.0-rdkafka-2.14.0". */
  private static final Pattern LIBRDKAFKA_RELEASE = Pattern.compile("rdkafka[- ](\\d{1,3})\\.(\\d{1,3})");

  private final ApiKey key;
  private final int version;
  private final int correlationId;
  private final String clientId;

  /** Reads the header, or throws {@link MalformedDataException}. */
  public Request(ByteBuf frame) {
    super(frame);
    key = ApiKey.findById(readShort());
    version = readShort();
    correlationId = readInt();
    clientId = readString();
    if (key != ApiKey.API_VERSIONS && !key.supportsVersion(version) && !key.predatesRecordBatches(version)) {
      throw new MalformedDataException("version " + version + " of the Kafka request " + key + " is not supported");
    }
    if (key != ApiKey.PRODUCE && frame.readableBytes() > MAX_CONTROL_REQUEST_BYTES) {
      throw new MalformedDataException("the Kafka request " + key + " has " + frame.readableBytes()
          + " bytes; the limit is " + MAX_CONTROL_REQUEST_BYTES);
    }
  }

  public ApiKey getKey() {
    return key;
  }

  public int getVersion() {
    return version;
  }

  public String getClientId() {
    return clientId;
  }

  /** Reads the body of ApiVersions, and returns the software that it names. */
  public ClientSoftware readClientSoftware() {
    if (version < 3) {
      return ClientSoftware.UNNAMED;
    }
    try {
      if (readByte() != 0) {
        return ClientSoftware.OTHER; // The header has tagged fields.
      }
      String name = readShortCompactString();
      if (name.equals(JAVA_SOFTWARE_NAME)) {
        return ClientSoftware.JAVA;
      }
      Matcher release = LIBRDKAFKA_RELEASE.matcher(name + " " + readShortCompactString());
      if (!release.find()) {
        return name.startsWith(LIBRDKAFKA_BINDING_PREFIX) ? ClientSoftware.LIBRDKAFKA : ClientSoftware.OTHER;
      }
      return Integer.parseInt(release.group(1)) * 1_000 + Integer.parseInt(release.group(2)) >= 2_014
          ? ClientSoftware.RECENT_LIBRDKAFKA
          : ClientSoftware.LIBRDKAFKA;
    } catch (MalformedDataException _) {
      return ClientSoftware.OTHER;
    }
  }

  /** Returns whether the client id is a default one of kafka-clients' Admin. */
  public boolean hasAdminClientId() {
    return clientId.startsWith("adminclient-");
  }

  /** Skips a field of {@code length} bytes that the request has from {@code firstVersion} on. */
  public void skipSince(int firstVersion, int length) {
    if (version >= firstVersion) {
      skipBytes(length);
    }
  }

  public int getCorrelationId() {
    return correlationId;
  }

  /** Returns the ASCII text of a compact string, or an empty one if its length takes more than a byte. */
  private String readShortCompactString() {
    var text = new StringBuilder();
    for (int count = readByte() - 1; count > 0; count--) {
      text.append((char) readByte());
    }
    return text.toString();
  }
}
