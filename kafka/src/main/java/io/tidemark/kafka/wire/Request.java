package io.tidemark.kafka.wire;

import io.netty.buffer.ByteBuf;
import io.tidemark.protocol.MalformedDataException;

/** A request's header, and a reader of its body. The body can be read only until the request's handler returns. */
public final class Request extends FieldReader {
  private static final int MAX_CONTROL_REQUEST_BYTES = 1 << 20;
  private static final String JAVA_SOFTWARE_NAME = "apache-kafka-java";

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
      // No tagged fields in the header, and then a compact string.
      boolean isJava = readByte() == 0 && readByte() == JAVA_SOFTWARE_NAME.length() + 1
          && JAVA_SOFTWARE_NAME.chars().allMatch(expected -> readByte() == expected);
      return isJava ? ClientSoftware.JAVA : ClientSoftware.OTHER;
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

  int getCorrelationId() {
    return correlationId;
  }
}
