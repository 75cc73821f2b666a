package io.tidemark.core.state;

import io.netty.buffer.ByteBuf;
import io.tidemark.core.log.EntryType;
import io.tidemark.core.retention.LeaderCommand;
import io.tidemark.core.retention.RetentionState;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.BatchCondition;
import io.tidemark.protocol.model.ConditionRefusal;
import io.tidemark.protocol.record.KeyHashes;
import io.tidemark.protocol.record.RecordBatches;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A request that waits for its place in the log. Its callback is called exactly once. */
public sealed interface Proposal {
  Consumer<Response> onResponse();

  int getSize();

  /**
   * A validated record batch. The proposal owns one reference to {@code bytes}.
   *
   * @param keyHashes null unless the thread that validated the batch has computed them
   */
  record Batch(LogRequest.Append append, ByteBuf bytes, int largestRecordBytes, List<BatchCondition> conditions,
      @Nullable KeyHashes keyHashes, Optional<LogRequest.ProducerClaim> claim,
      Consumer<Response> onResponse) implements Proposal {
    /** Proposes a batch without a claim. */
    public Batch(LogRequest.Append append, ByteBuf bytes, int largestRecordBytes, List<BatchCondition> conditions,
        @Nullable KeyHashes keyHashes, Consumer<Response> onResponse) {
      this(append, bytes, largestRecordBytes, conditions, keyHashes, Optional.empty(), onResponse);
    }

    /** Proposes a batch without conditions. */
    public Batch(LogRequest.Append append, ByteBuf bytes, int largestRecordBytes, Consumer<Response> onResponse) {
      this(append, bytes, largestRecordBytes, List.of(), null, onResponse);
    }

    @Override
    public int getSize() {
      return bytes.readableBytes();
    }

    public Batch withCallback(Consumer<Response> newOnResponse) {
      return new Batch(append, bytes, largestRecordBytes, conditions, keyHashes, claim, newOnResponse);
    }

    public int getRecordCount() {
      return RecordBatches.getRecordCount(bytes, bytes.readerIndex());
    }

    /** Returns whether {@code refusals} leave a record. */
    public boolean hasRemainder(List<ConditionRefusal> refusals) {
      return refusals.stream().mapToInt(refusal -> conditions.get(refusal.conditionIndex()).recordCount())
          .sum() < getRecordCount();
    }

    /** Releases this batch, and returns one of the records that {@code refusals} leave, if any. */
    public Optional<Batch> removeRecords(List<ConditionRefusal> refusals) {
      BitSet removedIndexes = new BitSet();
      for (ConditionRefusal refusal : refusals) {
        BatchCondition condition = conditions.get(refusal.conditionIndex());
        removedIndexes.set(condition.firstIndex(), condition.getEndIndex());
      }
      try {
        return removedIndexes.cardinality() == getRecordCount() ? Optional.empty()
            : Optional.of(new Batch(append,
                RecordBatches.copyBatchWithout(bytes, removedIndexes, bytes.alloc().buffer(getSize())),
                largestRecordBytes, onResponse));
      } finally {
        bytes.release();
      }
    }
  }

  /** An encoded command for an entry of {@code type}. {@code request} is null unless a client has asked for it. */
  record Control(LogRequest.@Nullable Control request, EntryType type, byte[] payload,
      Consumer<Response> onResponse) implements Proposal {
    /** Proposes a client's command. */
    public static Control ofRequest(LogRequest.Control request, Consumer<Response> onResponse) {
      return new Control(request, EntryType.CLIENT_COMMAND, LogState.CONTROL_CODEC.encode(request), onResponse);
    }

    /** Proposes the leader's {@code command}, in place of {@code request} unless that is null. */
    public static Control ofLeaderCommand(LogRequest.@Nullable Control request, LeaderCommand command,
        Consumer<Response> onResponse) {
      return new Control(request, EntryType.LEADER_COMMAND, RetentionState.encodeLeaderCommand(command), onResponse);
    }

    @Override
    public int getSize() {
      return payload.length;
    }
  }
}
