package io.tidemark.kafka.wire;

import io.tidemark.protocol.MalformedDataException;
import java.util.List;
import java.util.function.Consumer;

/**
 * The requests that the listener advertises. No served version has flexible encoding, topic ids or reliable epochs.
 * librdkafka enables a feature only if the range includes certain old versions, and Sarama, aiokafka and kafka-go send
 * some versions without negotiation, so the minimums must not rise.
 */
public enum ApiKey {
  PRODUCE(0, 0, 8),
  FETCH(1, 4, 11),
  LIST_OFFSETS(2, 1, 5),
  METADATA(3, 0, 8),
  OFFSET_COMMIT(8, 1, 7),
  OFFSET_FETCH(9, 0, 5),
  FIND_COORDINATOR(10, 0, 2),
  JOIN_GROUP(11, 0, 5),
  HEARTBEAT(12, 0, 3),
  LEAVE_GROUP(13, 0, 3),
  SYNC_GROUP(14, 0, 3),
  DESCRIBE_GROUPS(15, 0, 4),
  LIST_GROUPS(16, 0, 2),
  SASL_HANDSHAKE(17, 0, 1),
  /** kafka-clients can start a connection with the version that an earlier one was told, and 3 names its software. */
  API_VERSIONS(18, 0, 3),
  CREATE_TOPICS(19, 0, 4),
  INIT_PRODUCER_ID(22, 0, 1),
  DESCRIBE_CONFIGS(32, 0, 3),
  SASL_AUTHENTICATE(36, 0, 1),
  CREATE_PARTITIONS(37, 0, 1),
  /** Always refused. Unless it is advertised, librdkafka with group.protocol=consumer waits without an error. */
  CONSUMER_GROUP_HEARTBEAT(68, 0, 1);

  private static final List<ApiKey> KEYS = List.of(values());

  private final int id;
  private final int minVersion;
  private final int maxVersion;

  ApiKey(int id, int minVersion, int maxVersion) {
    this.id = id;
    this.minVersion = minVersion;
    this.maxVersion = maxVersion;
  }

  /** Returns the key with this id, or throws {@link MalformedDataException}. */
  static ApiKey findById(int id) {
    for (ApiKey key : KEYS) {
      if (key.id == id) {
        return key;
      }
    }
    throw new MalformedDataException("Kafka API key " + id + " is not supported");
  }

  /** Answers ApiVersions. A client that asks in a newer version is told the ranges in version 0, and asks again. */
  public static void writeVersions(Request request, ResponseWriter output) {
    boolean isSupported = API_VERSIONS.supportsVersion(request.getVersion());
    output.writeError(isSupported ? KafkaError.NONE : KafkaError.UNSUPPORTED_VERSION);
    Consumer<ApiKey> writeRange =
        key -> output.writeShort(key.id).writeShort(key.minVersion).writeShort(key.maxVersion);
    if (isSupported && output.hasVersion(3)) {
      // A compact array of fewer than 127 elements. Each element and the response end with no tagged fields.
      output.writeByte(KEYS.size() + 1);
      KEYS.forEach(writeRange.andThen(_ -> output.writeByte(0)));
      output.writeThrottleTime(1).writeByte(0);
      return;
    }
    output.writeArray(KEYS, writeRange);
    if (isSupported) {
      output.writeThrottleTime(1);
    }
  }

  /** Returns whether {@code version} is one that only clients without record batches send. */
  public boolean predatesRecordBatches(int version) {
    return version >= 0 && switch (this) {
      case PRODUCE -> version < 3;
      case FETCH, LIST_OFFSETS -> version < minVersion;
      default -> false;
    };
  }

  boolean supportsVersion(int version) {
    return version >= minVersion && version <= maxVersion;
  }
}
