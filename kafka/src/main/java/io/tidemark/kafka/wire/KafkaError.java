package io.tidemark.kafka.wire;

import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.Response;
import org.jspecify.annotations.Nullable;

/**
 * The error codes that the listener sends. OFFSET_OUT_OF_RANGE (1) is absent because clients react by skipping
 * records, and OUT_OF_ORDER_SEQUENCE_NUMBER (45) because they react by sending stored records again.
 */
public enum KafkaError {
  UNKNOWN_SERVER_ERROR(-1),
  NONE(0),
  UNKNOWN_TOPIC_OR_PARTITION(3),
  LEADER_NOT_AVAILABLE(5),
  NOT_LEADER_OR_FOLLOWER(6),
  REQUEST_TIMED_OUT(7),
  MESSAGE_TOO_LARGE(10),
  OFFSET_METADATA_TOO_LARGE(12),
  COORDINATOR_LOAD_IN_PROGRESS(14),
  COORDINATOR_NOT_AVAILABLE(15),
  NOT_COORDINATOR(16),
  INVALID_TOPIC(17),
  NOT_ENOUGH_REPLICAS(19),
  ILLEGAL_GENERATION(22),
  INCONSISTENT_GROUP_PROTOCOL(23),
  INVALID_GROUP_ID(24),
  UNKNOWN_MEMBER_ID(25),
  INVALID_SESSION_TIMEOUT(26),
  REBALANCE_IN_PROGRESS(27),
  TOPIC_AUTHORIZATION_FAILED(29),
  GROUP_AUTHORIZATION_FAILED(30),
  CLUSTER_AUTHORIZATION_FAILED(31),
  UNSUPPORTED_SASL_MECHANISM(33),
  UNSUPPORTED_VERSION(35),
  TOPIC_ALREADY_EXISTS(36),
  INVALID_PARTITIONS(37),
  INVALID_REPLICATION_FACTOR(38),
  INVALID_CONFIG(40),
  INVALID_REQUEST(42),
  POLICY_VIOLATION(44),
  DUPLICATE_SEQUENCE_NUMBER(46),
  SASL_AUTHENTICATION_FAILED(58),
  UNKNOWN_PRODUCER_ID(59),
  OFFSET_NOT_AVAILABLE(78),
  MEMBER_ID_REQUIRED(79),
  GROUP_MAX_SIZE_REACHED(81),
  FENCED_INSTANCE_ID(82),
  INVALID_RECORD(87),
  UNSTABLE_OFFSET_COMMIT(88),
  PRODUCER_FENCED(90);

  private final int code;

  KafkaError(int code) {
    this.code = code;
  }

  /**
   * Translates a native response.
   *
   * @param whenTransient the error for a failure that a retry may overcome
   * @param whenPermanent the error for any other failure that has no code of its own
   */
  public static KafkaError fromResponse(Response response, KafkaError whenTransient, KafkaError whenPermanent) {
    if (!(response instanceof Failure failure)) {
      return NONE;
    }
    return switch (failure.code()) {
      case UNKNOWN_LOG -> UNKNOWN_TOPIC_OR_PARTITION;
      case ACCESS_DENIED, UNAUTHENTICATED -> failure.isUnconfirmed() ? whenTransient : TOPIC_AUTHORIZATION_FAILED;
      case NO_QUORUM, UNREACHABLE, OUTCOME_UNKNOWN, CLOSED, DISK_FULL -> whenTransient;
      default -> failure.code().isRetriable() ? whenTransient : whenPermanent;
    };
  }

  /** Translates a native response for a request about a group. */
  public static KafkaError fromGroupResponse(Response response) {
    if (response instanceof Failure failure && failure.code() == ErrorCode.RECORD_TOO_LARGE) {
      return OFFSET_METADATA_TOO_LARGE;
    }
    KafkaError error = fromResponse(response, COORDINATOR_LOAD_IN_PROGRESS, POLICY_VIOLATION);
    return error == TOPIC_AUTHORIZATION_FAILED ? GROUP_AUTHORIZATION_FAILED : error;
  }

  /** Returns the message of a failure, or null for any other response. */
  public static @Nullable String getMessage(Response response) {
    return response instanceof Failure failure ? failure.message() : null;
  }

  int getCode() {
    return code;
  }
}
