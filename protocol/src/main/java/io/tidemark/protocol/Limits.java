package io.tidemark.protocol;

import java.time.Duration;

/** Fixed limits of the protocol and of a log's replicated state. */
public final class Limits {
  /** The largest value of the log setting {@code max-record-bytes}. */
  public static final int MAX_RECORD_BYTES = 16 << 20;

  /** The largest record batch: one record of the largest size, with room for its framing. */
  public static final int MAX_BATCH_BYTES = MAX_RECORD_BYTES + (1 << 20);

  /**
   * The largest stored batch, when decompressed. Release 0.3.0 changed the base timestamp of a partly refused batch,
   * which could add 9 bytes to each record of at least 9.
   */
  public static final int MAX_STORED_BATCH_BYTES = 2 * MAX_BATCH_BYTES + (2 << 20);

  /** The most records of one atomic append. */
  public static final int MAX_ATOMIC_RECORDS = 1000;

  /** How long after its last renewal the shards of a consumer's instance are assigned to others. */
  public static final Duration SHARD_LEASE = Duration.ofSeconds(6);

  /** The largest frame on a connection, header included. */
  public static final int MAX_FRAME_BYTES = 64 << 20;

  /**
   * The largest message, payload excluded, that a node decodes on a connection that it accepted. Decoded elements take
   * many times their encoded size. A state checkpoint, which is one byte array, is exempt.
   */
  public static final int MAX_REQUEST_MESSAGE_BYTES = 128 << 10;

  /** A connection with this many bytes of responses that its client has not read is closed. */
  public static final int MAX_UNREAD_RESPONSE_BYTES = 256 << 20;

  /** The number of batches per session whose offsets a log remembers; a client has at most this many unanswered. */
  public static final int SESSION_WINDOW_BATCHES = 32;

  /** The same for a session that was opened before the log had format 3. */
  public static final int FORMAT_2_SESSION_WINDOW_BATCHES = 8;

  /** The batches of a session that an overloaded leader keeps queued for any time, so that it misses no turn. */
  public static final int MIN_SESSION_WINDOW_BATCHES = 2;

  /** The most credit that a subscription can hold; a replica discards any beyond it. */
  public static final int MAX_CREDIT_BYTES = 64 << 20;

  /** The largest part of a snapshot in one message. */
  public static final int MAX_SNAPSHOT_CHUNK_BYTES = 1 << 20;

  /** The longest name of a log, session, consumer, rack or snapshot kind. */
  public static final int MAX_NAME_LENGTH = 200;

  /** The longest free text: an actor, owner, reason or URI. */
  public static final int MAX_TEXT_LENGTH = 2048;

  /** Ends the message of a {@code LIMIT_EXCEEDED} that passes by itself. Old clients know no better code for that. */
  public static final String UPLOAD_LIMIT_ADVICE = "retry when one has finished";

  /** Ends the message of an {@code OVERLOADED} for a creation that has waited for other logs to release space. */
  public static final String SPACE_WAIT_ADVICE = "check that each has a leader with 'log status'";

  /** The most logs that a read proxy names in one announcement. */
  public static final int MAX_ANNOUNCED_LOG_COUNT = 256;

  private Limits() {}
}
