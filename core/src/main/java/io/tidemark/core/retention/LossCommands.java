package io.tidemark.core.retention;

import io.tidemark.core.log.EntryHeader;
import io.tidemark.core.log.EntryType;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.model.Decision;
import io.tidemark.protocol.model.LostRange;
import java.util.Optional;

/** Applies the entries that announce and commit a log's lost ranges. */
public final class LossCommands {
  private final RetentionData data;

  public LossCommands(RetentionState state) {
    this(state.getData());
  }

  LossCommands(RetentionData data) {
    this.data = data;
  }

  /** Returns the loss whose range must precede the next record. A deleted log gets none. */
  public Optional<PendingLoss> findPendingLoss() {
    return data.deleted ? Optional.empty() : data.pendingLoss;
  }

  /** Records that acknowledged records may be gone. The metadata log has no readers that store only an offset. */
  public void announceLoss(PendingLoss loss) {
    if (!data.isMetadataLog()) {
      data.pendingLoss = data.pendingLoss.map(earlier -> earlier.mergeLater(loss)).or(() -> Optional.of(loss));
    }
  }

  /** Applies an {@link EntryType#LOST_RANGE}. See {@link LostRange#sharedOffset} for {@code sharedOffset}. */
  public void applyLostRange(EntryHeader entry, long sharedOffset) {
    long decisionId = new DecisionWriter(data, entry, DecisionWriter.SYSTEM_ACTOR).addDecision(
        Decision.Type.POLICY_CHANGE, data.getLogName(), "offsets [" + entry.firstOffset() + ", " + entry.getEndOffset()
            + ") are lost: a restore or a trusted disk has given up any records that had them");
    data.lostRanges =
        data.lostRanges.withRange(new LostRange(entry.firstOffset(), entry.getEndOffset(), sharedOffset, decisionId));
    data.pendingLoss = Optional.empty();
    data.invalidateCaches();
  }

  /** Returns the refusal of a position inside a lost range. {@code consumerName} selects the snapshot, or is empty. */
  public Optional<Failure> checkPosition(long offset, String consumerName) {
    return data.lostRanges.findRange(offset).map(range -> ReadFailures.createLost(data, offset, range,
        ShardSet.findConsumer(data, consumerName).map(ConsumerRecord::snapshotKind).orElse("")));
  }
}
