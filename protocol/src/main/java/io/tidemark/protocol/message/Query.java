package io.tidemark.protocol.message;

import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.codec.WireTag;

/** A question about a log's committed state. */
public sealed interface Query {
  /** Asks about consumers, snapshots, settings or decisions. */
  sealed interface RetentionQuery extends Query {}

  /**
   * Answered with {@link Response.Offsets}.
   *
   * @param prefersVersion asks for {@link ReadResponse.Version} instead; a node before 0.3.0 ignores it
   * @param prefersLocalFloor asks for the local floor in place of the floor
   */
  @WireTag(1)
  record GetOffsets(boolean prefersVersion, boolean prefersLocalFloor) implements Query {
    /** Asks which offsets a replica must store. */
    public static final GetOffsets STORED = new GetOffsets(false, true);

    public GetOffsets(boolean prefersVersion) {
      this(prefersVersion, false);
    }

    /** Asks for the offsets. */
    public GetOffsets() {
      this(false);
    }
  }

  /**
   * Answered with {@link ReadResponse.OffsetFound}: the first offset appended at or after the time, by the leader's
   * clock, or the end of the log. Fails with {@link ErrorCode#BELOW_FLOOR} if such records may have been deleted.
   */
  @WireTag(2)
  record FindOffset(long timeMillis) implements Query {}

  /**
   * Answered with {@link ReadResponse.TimestampFound}: the first record whose timestamp is at least
   * {@code minTimestamp}. Fails with {@link ErrorCode#BELOW_FLOOR} if that record has been cut. Only a node that reads
   * format 3 knows it.
   */
  @WireTag(154)
  record FindTimestamp(long minTimestamp) implements Query {}

  /**
   * Answered with {@link SessionResponse.NumberedBatches}. Send it only if {@link SessionResponse.SessionOpened} allows
   * that.
   */
  @WireTag(3)
  record ListNumberedBatches(String sessionName, long fromOffset) implements Query {}

  /**
   * Answered with {@link SessionResponse.SessionList}: some names after {@code afterName} in order, or none at the end.
   */
  @WireTag(133)
  record ListSessions(String afterName) implements Query {}

  /** Asks about a Kafka producer. Answered with {@link SessionResponse.ProducerDescribed}. Needs format 4. */
  @WireTag(149)
  record DescribeProducer(long producerId) implements Query {}

  /** Answered with {@link Response.Settings}. */
  @WireTag(10)
  record GetSettings() implements RetentionQuery {}

  /** Answered with {@link ConsumerResponse.ConsumerList}. */
  @WireTag(11)
  record ListConsumers() implements RetentionQuery {}

  /** Answered with {@link SnapshotResponse.SnapshotList}. */
  @WireTag(12)
  record ListSnapshots() implements RetentionQuery {}

  /** Answered with the {@link Response.Eviction} that evicting the consumer now would give. */
  @WireTag(13)
  record PreviewEviction(String name) implements RetentionQuery {}

  /**
   * Answered with {@link RetentionResponse.DecisionList}: some decisions from {@code fromId} on, or none at the end.
   */
  @WireTag(14)
  record ListDecisions(long fromId) implements RetentionQuery {}

  /** Answered with a {@link RetentionResponse.DecisionList} of the decision that deleted {@code offset}, or of none. */
  @WireTag(15)
  record FindDecision(long offset) implements RetentionQuery {}

  /** Answered with {@link RetentionResponse.Explanation}. */
  @WireTag(16)
  record ExplainRetention(boolean knowsArchiveHolder) implements RetentionQuery {
    /** Asks for all types of holders. */
    public ExplainRetention() {
      this(true);
    }
  }

  /** Answered with {@link ConsumerResponse.StartPoint}. {@code consumerName} may be empty or unknown. */
  @WireTag(95)
  record FindStart(String consumerName) implements RetentionQuery {}

  /**
   * Answered with {@link RetentionResponse.Usage}.
   *
   * @param abortsSilentUploads whether another log needs the space of {@link RetentionResponse.Usage#silentUploadBytes}
   */
  @WireTag(17)
  record GetUsage(boolean abortsSilentUploads) implements RetentionQuery {
    public GetUsage() {
      this(false);
    }
  }

  /** Fails, retriably, while a deleted log's archive lacks the deletion. Needs format 3. */
  @WireTag(227)
  record CheckArchiveClosed() implements Query {}

  /** Asks partition 0 of a log. Answered with {@link RetentionResponse.LogPolicy}. */
  @WireTag(215)
  record GetLogPolicy() implements RetentionQuery {}
}
