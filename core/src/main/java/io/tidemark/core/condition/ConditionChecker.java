package io.tidemark.core.condition;

import io.tidemark.core.consensus.RaftReplica;
import io.tidemark.core.consensus.ReplicaHost;
import io.tidemark.core.state.LeaderEpochIndex;
import io.tidemark.core.state.LogState;
import io.tidemark.core.state.Proposal;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.FormatVersion;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.model.BatchCondition;
import io.tidemark.protocol.model.ConditionRefusal;
import io.tidemark.protocol.record.KeyHashes;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides the conditions of batches during one term of leadership, against all earlier records of the leader's log,
 * committed or not. Every batch that the leader appends passes through {@link #admitBatch}, in order.
 */
public final class ConditionChecker {
  private record TrackedKeys(KeyTable table, KeyLoader loader) {}

  private final RaftReplica raft;
  private final LogState state;
  private final ReplicaHost host;
  private @Nullable TrackedKeys keys;

  public ConditionChecker(RaftReplica raft, LogState state, ReplicaHost host) {
    this.raft = raft;
    this.state = state;
    this.host = host;
  }

  /** Follows the setting {@code key-conditions}, and loads keys. No admitted record may be outside the log yet. */
  public void updateKeyTable() {
    if (keys != null && !keys.table().yieldMemory()) {
      close();
    }
    if (!state.getRetention().getSettings().keyConditions()) {
      close();
    } else if (keys == null) {
      KeyTable table = new KeyTable(raft.getTail().getEndOffset(),
          host.getReplicationMemory().getKeyMemory().openAccount(host::requestDrainFromAnyThread));
      keys = new TrackedKeys(table, new KeyLoader(table, raft, host,
          state.getRetention().getLostRanges().findDenseStartOffset(table.getStartOffset())));
    } else {
      keys.loader().loadStep();
    }
  }

  /** Returns why the conditions of {@code batch} cannot be decided now, or null. */
  public @Nullable Failure checkReadiness(Proposal.Batch batch) {
    if (batch.conditions().isEmpty()) {
      return null;
    }
    if (state.getRetention().getFormatVersion() < FormatVersion.V3) {
      return Failure.of(ErrorCode.UNSUPPORTED_VERSION, "the log cannot check conditions until every node is upgraded");
    }
    for (BatchCondition condition : batch.conditions()) {
      if (keys != null && keys.loader().requestKeys(resolveOffset(condition.keyOffset()))) {
        return Failure.of(ErrorCode.OVERLOADED,
            "the leader is loading the keys from offset " + condition.keyOffset() + "; retry the append");
      }
    }
    return null;
  }

  /** Returns the conditions that do not hold. The caller must append the other records from {@code baseOffset}. */
  public List<ConditionRefusal> admitBatch(Proposal.Batch batch, long baseOffset) {
    if (keys == null && batch.conditions().isEmpty()) {
      return List.of();
    }
    KeyHashes hashes = keys == null || batch.keyHashes() != null ? batch.keyHashes() : new KeyHashes(batch.bytes());
    List<ConditionRefusal> refusals = new ArrayList<>();
    long endOffset = baseOffset;
    int recordIndex = 0;
    for (int index = 0; index < batch.conditions().size(); index++) {
      BatchCondition condition = batch.conditions().get(index);
      addKeys(hashes, recordIndex, condition.firstIndex(), endOffset);
      endOffset += condition.firstIndex() - recordIndex;
      ConditionRefusal refusal = checkCondition(index, condition, hashes, endOffset);
      if (refusal != null) {
        refusals.add(refusal);
      }
      recordIndex = refusal == null ? condition.firstIndex() : condition.getEndIndex();
    }
    addKeys(hashes, recordIndex, batch.getRecordCount(), endOffset);
    return refusals;
  }

  /** Frees the table of keys. */
  public void close() {
    if (keys != null) {
      keys.loader().close();
      keys.table().close();
      keys = null;
    }
  }

  private void addKeys(@Nullable KeyHashes hashes, int firstIndex, int endIndex, long firstOffset) {
    if (keys == null || hashes == null) {
      return;
    }
    for (int index = firstIndex; index < endIndex; index++) {
      if (hashes.getHash(index) != KeyHashes.NO_KEY) {
        keys.table().addKey(hashes.getHash(index), firstOffset + index - firstIndex);
      }
    }
  }

  private @Nullable ConditionRefusal checkCondition(int conditionIndex, BatchCondition condition,
      @Nullable KeyHashes hashes, long endOffset) {
    long readOffset = Math.max(condition.endOffset(), condition.keyOffset());
    if (mayFollowDiscardedRecords(condition, readOffset)) {
      return new ConditionRefusal(conditionIndex, ConditionRefusal.Reason.HISTORY_DIVERGED, readOffset);
    }
    if (condition.endOffset() != BatchCondition.NO_OFFSET && resolveOffset(condition.endOffset()) != endOffset) {
      return new ConditionRefusal(conditionIndex, ConditionRefusal.Reason.END_DIFFERS, endOffset);
    }
    if (condition.keyOffset() == BatchCondition.NO_OFFSET) {
      return null;
    }
    if (keys == null || hashes == null) {
      return new ConditionRefusal(conditionIndex, ConditionRefusal.Reason.KEYS_NOT_TRACKED, endOffset);
    }
    if (condition.keyOffset() > endOffset) {
      return new ConditionRefusal(conditionIndex, ConditionRefusal.Reason.BEYOND_END, endOffset);
    }
    KeyTable table = keys.table();
    for (int index = condition.firstIndex(); index < condition.getEndIndex(); index++) {
      long hash = hashes.getHash(index);
      long lastOffset = hash == KeyHashes.NO_KEY ? -1 : table.findLastOffset(hash, condition.keyOffset());
      if (lastOffset >= 0) {
        return new ConditionRefusal(conditionIndex, ConditionRefusal.Reason.KEY_CHANGED, lastOffset);
      }
    }
    return resolveOffset(condition.keyOffset()) < table.getStartOffset()
        ? new ConditionRefusal(conditionIndex, ConditionRefusal.Reason.TOO_OLD, table.getStartOffset())
        : null;
  }

  /** As in a read, 0 stands for the first offset of a log that was created again. */
  private long resolveOffset(long offset) {
    return offset == 0 ? state.getRetention().getFirstOffset() : offset;
  }

  private boolean mayFollowDiscardedRecords(BatchCondition condition, long offset) {
    if (state.getRetention().getLostRanges().findRange(offset).isPresent()) {
      return true;
    }
    return condition.leaderEpochId() == LeaderEpochIndex.UNKNOWN
        ? !condition.isForced() && state.getHistory().isAboveRestore(offset)
        : state.getHistory().hasDiverged(offset, condition.leaderEpochId());
  }
}
