package io.tidemark.protocol.message;

import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.codec.WireTag;
import io.tidemark.protocol.model.LostPosition;
import io.tidemark.protocol.model.MissingRange;
import io.tidemark.protocol.record.CodecUnavailableException;
import java.util.Optional;

/**
 * The answer to a request that failed, or the end of a subscription.
 *
 * @param leaderId with {@link ErrorCode#NOT_LEADER}, the node that the sender believes to lead or to which it has just
 *        handed over; otherwise 0
 * @param missingRange present with {@link ErrorCode#BELOW_FLOOR} and {@link ErrorCode#CONSUMER_EVICTED}
 * @param unconfirmedVersion 0, unless the failure follows from a copy of the metadata log that the node could not
 *        confirm to be current; then a number that is higher for a newer copy, and another node may answer otherwise
 * @param conclusive whether every attempt of the command gets this answer, so that none can still take effect. With
 *        {@link ErrorCode#OUTCOME_UNKNOWN}, the command is older than what its log remembers
 * @param waitsForArchive whether the cause is an unavailable archive, and not the cluster
 * @param lostPosition present with {@link ErrorCode#HISTORY_DIVERGED} if the offset is inside a lost range
 */
@WireTag(100)
public record Failure(ErrorCode code, String message, int leaderId, Optional<MissingRange> missingRange,
    long unconfirmedVersion, boolean conclusive, boolean waitsForArchive,
    Optional<LostPosition> lostPosition) implements Response {
  /** Creates a failure that does not depend on an unconfirmed copy of the metadata log. */
  public Failure(ErrorCode code, String message, int leaderId, Optional<MissingRange> missingRange) {
    this(code, message, leaderId, missingRange, 0, false, false, Optional.empty());
  }
  /** Creates a failure without details. */
  public static Failure of(ErrorCode code, String message) {
    return new Failure(code, message, 0, Optional.empty());
  }

  /** Creates the refusal of an offset inside a lost range. */
  public static Failure ofLostPosition(String message, LostPosition position) {
    return new Failure(ErrorCode.HISTORY_DIVERGED, message, 0, Optional.empty(), 0, false, false,
        Optional.of(position));
  }

  /** Returns this failure as the answer of a node that could not confirm its copy of the metadata log. */
  public Failure withUnconfirmedVersion(long version) {
    return new Failure(code, message, leaderId, missingRange, version, conclusive, waitsForArchive, lostPosition);
  }

  /** Returns whether a node with a current copy of the metadata log may answer otherwise. */
  public boolean isUnconfirmed() {
    return unconfirmedVersion != 0;
  }

  /** Returns this failure as the answer to every attempt of its command. */
  public Failure toConclusive() {
    return new Failure(code, message, leaderId, missingRange, unconfirmedVersion, true, waitsForArchive, lostPosition);
  }

  /** Returns a failure with the same cause, and without the details that belong to the present code. */
  public Failure withCode(ErrorCode newCode) {
    return new Failure(newCode, message, 0, Optional.empty(), 0, false, waitsForArchive, Optional.empty());
  }

  /** Returns this failure as one that lasts until an archive is available. */
  public Failure toArchiveWait() {
    return new Failure(code, message, leaderId, missingRange, unconfirmedVersion, conclusive, true, lostPosition);
  }

  /** Returns whether the command was not applied because an earlier attempt of it could no longer be recognized. */
  public boolean isExpiry() {
    return conclusive && code == ErrorCode.OUTCOME_UNKNOWN;
  }

  /** Returns a node's answer to the producer of a batch that it cannot decompress. */
  public static Failure createCodecRefusal(CodecUnavailableException cause) {
    return of(ErrorCode.INVALID_ARGUMENT,
        "the node " + cause.getMessage() + ". Fix that and restart it, or send GZIP or uncompressed batches");
  }

  /** Returns the refusal of an {@code offset} above {@code restoredEndOffset} that names no history. */
  public static Failure createAmbiguousOffset(long offset, long restoredEndOffset) {
    return of(ErrorCode.HISTORY_DIVERGED, "the log was restored to offset " + restoredEndOffset + ", so offset "
        + offset + " may follow discarded records. Give the position token of the read that reached it; if the "
        + "offset is from after the restore, use --force or the log's current position token");
  }
}
