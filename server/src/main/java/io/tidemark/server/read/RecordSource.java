package io.tidemark.server.read;

import io.tidemark.core.state.LeaderEpochIndex;
import io.tidemark.core.watermark.Floor;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.model.LogVersion;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * The records of one log, for {@link FanOut}. Methods are called, and callbacks run, on the event loop of the
 * {@link ReadContext}. No method blocks. A callback may run within the call that registered it, and runs exactly once
 * unless the source is closed first.
 *
 * <ul>
 * <li><b>Committed records only.</b> Every supplied record is committed and below {@link #getVisibleOffset}.
 * <li><b>Barriers.</b> A barrier covers every append that was acknowledged before it was added. A source must therefore
 * not complete it with the result of an upstream barrier that began earlier.
 * <li><b>Floor.</b> {@link #checkRead} alone decides whether an offset may be read, whatever the source still stores or
 * caches. Where the source's own storage begins is not visible through this interface.
 * <li><b>History.</b> A source serves one history: a record never changes, and neither the floor nor the published
 * offset decreases. When a restore replaces the history, the owner closes the {@code FanOut} and creates another.
 * </ul>
 *
 * <p>
 * The owner passes new records to {@link FanOut#addRecords} in offset order, and calls {@link FanOut#publishRecords}
 * after the visible offset has advanced. Records that it omits are fetched with {@link #readRecords}.
 */
public interface RecordSource {
  /**
   * The result of {@link #readRecords}, valid only during the callback.
   *
   * @param chunks consecutive chunks, the first of which holds the requested offset; empty if this source cannot supply
   *        that record, so that the reader must use another
   * @param readBytes the number of bytes read from storage, which an uncached read charges to the catch-up budget
   * @param failure why there are no chunks, if more is known than {@link #createUnavailableFailure} says
   */
  record ReadResult(List<RecordChunk> chunks, long readBytes, Optional<Failure> failure) {
    public ReadResult(List<RecordChunk> chunks, long readBytes) {
      this(chunks, readBytes, Optional.empty());
    }
  }

  /** Returns the same records by position, if the source serves blocks. */
  default Optional<BlockSource> findBlockSource() {
    return Optional.empty();
  }

  /** Returns the lowest readable offset. */
  Floor getFloor();

  /**
   * Returns the offset after the last readable record. Only within a barrier's callback is it sure to reach the log's
   * end. There it may include records that have yet to arrive, whose reads then wait for them.
   */
  long getVisibleOffset();

  /** Returns the version of the log at the visible offset. */
  LogVersion getVersion();

  /** Returns whether the source is the log's leader. */
  boolean isLeader();

  /** Returns whether the source is known to hold a committed prefix, so that it may serve reads without a barrier. */
  boolean canServeReads();

  /**
   * Calls back with true once the source can serve reads and reflects all that is committed now, changes of the floor
   * included, or with false after a timeout.
   */
  void addReadBarrier(Consumer<Boolean> onDone);

  /**
   * Returns the failure for a read below the floor, of a deleted log, or by an evicted consumer. Called before and
   * after each {@link #readRecords}, because the floor may advance meanwhile.
   *
   * @param consumerName the consumer on whose behalf {@code offset} is read, or empty
   */
  Optional<Failure> checkRead(long offset, String consumerName);

  /**
   * Calls back with the failure to send for a {@code refusal} of {@link #checkRead}. A source that lacks its details,
   * such as the snapshot to start from, fetches them first.
   */
  default void explainRefusal(long offset, String consumerName, Failure refusal, Consumer<Failure> onExplained) {
    onExplained.accept(refusal);
  }

  /** Returns the leader epoch id of the record before {@code endOffset}, or {@link LeaderEpochIndex#UNKNOWN}. */
  long findLeaderEpochId(long endOffset);

  /**
   * Returns whether the records below {@code endOffset} are known to differ from those of a reader that last received
   * {@code leaderEpochId}. False for {@link LeaderEpochIndex#UNKNOWN}.
   */
  boolean hasDiverged(long endOffset, long leaderEpochId);

  /** Returns whether a read of {@code offset} needs no disk, so that it is neither queued nor charged to a budget. */
  boolean isCached(long offset);

  /** Returns whether all reads of a cached {@code offset} get the same buffer, whose memory then counts only once. */
  default boolean hasSingleCopy(long offset) {
    return true;
  }

  /**
   * Returns whether {@link #readRecords} may be called for {@code offset} now. If not, the source fetches that record
   * while the reader holds no memory, and calls back in a later task: with true to be asked again, or with false if it
   * cannot supply the record.
   */
  default boolean prepareRead(long offset, Consumer<Boolean> onDone) {
    return true;
  }

  /** Reads visible records from {@code offset} on. Only the first chunk may exceed {@code maxBytes}. */
  void readRecords(long offset, int maxBytes, Consumer<ReadResult> onRead);

  /**
   * Returns for how long the source has been unable to confirm that it is current, or to make committed records
   * visible. It is called on each {@link FanOut#onActivity}, and may measure from the first call that sees a delay.
   */
  long measureStalenessNanos(long nowNanos);

  /** Returns the retriable failure that makes a reader continue on another source. */
  Failure createUnavailableFailure();
}
