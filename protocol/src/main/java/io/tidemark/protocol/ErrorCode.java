package io.tidemark.protocol;

/** Why a request failed. Encoded by ordinal: add new codes at the end. */
public enum ErrorCode {
  /** A frame or record batch could not be decoded. */
  MALFORMED_REQUEST,
  /** A name, offset or setting is not acceptable. */
  INVALID_ARGUMENT,
  /** The node is not the log's leader. The request may have taken effect if it was accepted before the change. */
  NOT_LEADER,
  /** The node cannot serve the request now: its replica is absent, recovering, behind or cut off. */
  REPLICA_UNAVAILABLE,
  /** The leader's queue is full; the request was not accepted. */
  OVERLOADED,
  /** An earlier batch of the session has not been accepted; this one was not either. */
  SEQUENCE_GAP,
  /** No majority of the log's replicas answered before the timeout. */
  NO_QUORUM,
  /** No node could be reached, or the nodes could not reach the archive. */
  UNREACHABLE,
  /** The request may or may not have taken effect. */
  OUTCOME_UNKNOWN,
  UNKNOWN_LOG,
  LOG_EXISTS,
  /** The log cannot be deleted because consumers are registered. */
  LOG_IN_USE,
  RECORD_TOO_LARGE,
  /** The log has used its byte budget. */
  DISK_FULL,
  /** The log no longer knows the session, so it cannot tell whether an earlier attempt was stored. */
  SESSION_EXPIRED,
  /** The session was reopened or closed; the batch is not in the log and never will be. */
  SESSION_FENCED,
  BELOW_FLOOR,
  /** The offset is beyond the end of the log. */
  OFFSET_OUT_OF_RANGE,
  UNKNOWN_CONSUMER,
  CONSUMER_EXISTS,
  CONSUMER_FENCED,
  CONSUMER_EVICTED,
  UNKNOWN_SNAPSHOT,
  /** A count limit, such as named sessions or consumers per log, is reached. */
  LIMIT_EXCEEDED,
  /** Received bytes do not match their checksum. */
  CORRUPT_DATA,
  /** The client or session was closed before the request was sent. */
  CLOSED,
  INTERNAL_ERROR,
  /** TLS failed, or the certificate or token is missing or not accepted. */
  UNAUTHENTICATED,
  /** The identity lacks the right that the request needs. */
  ACCESS_DENIED,
  /** The two sides of a connection have no protocol version in common. */
  UNSUPPORTED_VERSION,
  /** The reader has records that the log does not have, because the log was restored from an older copy. */
  HISTORY_DIVERGED,
  /** The state that the request names has changed, so the request had no effect. */
  CONDITION_FAILED,
  /** The log has no session of that name. */
  UNKNOWN_SESSION,
  /** The leader no longer knows which keys were appended since the offset of a condition; nothing was stored. */
  CONDITION_TOO_OLD;

  /** Returns whether the same request may succeed later or on another node. */
  public boolean isRetriable() {
    return this == NOT_LEADER || this == REPLICA_UNAVAILABLE || this == OVERLOADED || this == SEQUENCE_GAP;
  }
}
