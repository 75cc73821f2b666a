package io.tidemark.protocol.message;

import io.tidemark.protocol.Limits;
import io.tidemark.protocol.codec.WireTag;
import io.tidemark.protocol.model.ConditionRefusal;
import io.tidemark.protocol.model.SequenceRanges;
import io.tidemark.protocol.model.SessionInfo;
import java.util.List;

/** Answers an append, or a request about sessions. */
public sealed interface SessionResponse extends Response {
  /**
   * The batch is committed at {@code baseOffset}.
   *
   * @param previousMaxTimestamp the highest timestamp of a Kafka producer's earlier records in the log, or 0 if unknown
   * @param creditBytes the bytes of batches that the session may have unanswered at this leader from now on, or 0
   */
  @WireTag(105)
  record Appended(long baseOffset, long previousMaxTimestamp, int creditBytes) implements SessionResponse {
    /** Creates a response without {@code previousMaxTimestamp} and credit. */
    public Appended(long baseOffset) {
      this(baseOffset, 0, 0);
    }

    public Appended withCredit(int grantedBytes) {
      return new Appended(baseOffset, previousMaxTimestamp, grantedBytes);
    }
  }

  /**
   * The refusals are committed, and so are the batch's other records, if any, at consecutive offsets from
   * {@code baseOffset}.
   */
  @WireTag(242)
  record PartlyAppended(long baseOffset, List<ConditionRefusal> refusals) implements SessionResponse {}

  /**
   * An open session.
   *
   * @param lastNumber the highest number committed under the name, or {@link LogRequest#NO_NUMBER}
   * @param sessionToken a random number that tells the session from one with the same id in another history
   * @param listsBatches whether every replica answers {@link Query.ListNumberedBatches}
   * @param windowBatches see {@link #getWindowBatches}; 0 before format 3
   */
  @WireTag(106)
  record SessionOpened(long sessionId, long lastNumber, int maxRecordBytes,
      SequenceRanges numbers, long sessionToken, boolean listsBatches, int windowBatches) implements SessionResponse {
    /** Returns the number of batches whose offsets the log remembers, and that may therefore be unanswered. */
    public int getWindowBatches() {
      return Math.max(windowBatches, Limits.FORMAT_2_SESSION_WINDOW_BATCHES);
    }

    /** Returns whether every node accepts an {@link AppendGroup}. Only a log of format 3 states its window. */
    public boolean allowsAppendGroups() {
      return windowBatches > 0;
    }

    public SessionOpened withNumbers(SequenceRanges newNumbers) {
      return new SessionOpened(sessionId, lastNumber, maxRecordBytes, newNumbers, sessionToken, listsBatches,
          windowBatches);
    }
  }

  /**
   * The last stored batches of a Kafka producer.
   *
   * @param baseOffsets in increasing order; empty if the log does not know the producer
   * @param lastContentHash identifies the last batch even after it was cut
   * @param appendTimeMillis the leader's time of the last batch, or 0 if that is unknown
   */
  @WireTag(149)
  record ProducerDescribed(int epoch, List<Long> baseOffsets, int nextSequence, long maxTimestamp,
      long lastContentHash, long appendTimeMillis) implements SessionResponse {}

  /** A {@code claimId} of 0 says that the claim to confirm was replaced. */
  @WireTag(172)
  record ProducerClaimed(long claimId) implements SessionResponse {}

  @WireTag(133)
  record SessionList(List<SessionInfo> sessions) implements SessionResponse {}

  /**
   * The numbered batches of a session name from the requested offset to {@code endOffset}, which is above it. Those of
   * format 1 name no session, and are all included.
   */
  @WireTag(122)
  record NumberedBatches(List<Batch> batches, long endOffset) implements SessionResponse {
    /** {@code lastNumber} is the highest number of the records from {@code firstOffset} to {@code lastOffset}. */
    public record Batch(long firstOffset, long lastOffset, long lastNumber) {}
  }
}
