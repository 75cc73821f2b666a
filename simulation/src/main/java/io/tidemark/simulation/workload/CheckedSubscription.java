package io.tidemark.simulation.workload;

import io.netty.buffer.ByteBuf;
import io.tidemark.client.TidemarkException;
import io.tidemark.client.internal.AsyncSubscription;
import io.tidemark.client.internal.SubscriptionListener;
import io.tidemark.client.internal.SubscriptionSpec;
import io.tidemark.protocol.record.RecordBatches;
import io.tidemark.simulation.invariant.InvariantViolation;
import org.jspecify.annotations.Nullable;

/** A subscription that checks that the client delivers consecutive offsets, across every change of replica. */
final class CheckedSubscription implements SubscriptionListener {
  private static final double BLOCKS_CHANCE = 0.5;

  private final Actor owner;
  private final AsyncSubscription subscription;
  private final long maxCreditDelayNanos;
  private long nextOffset;
  private @Nullable TidemarkException failure;

  CheckedSubscription(Actor owner, SubscriptionSpec spec) {
    this(owner, spec, BLOCKS_CHANCE);
  }

  CheckedSubscription(Actor owner, SubscriptionSpec spec, double blocksChance) {
    this.owner = owner;
    nextOffset = owner.context.log().resolveOffset(spec.fromOffset());
    maxCreditDelayNanos = owner.random.drawNanos(0.1, 500);
    subscription = owner.client.getAsyncClient().subscribe(owner.context.log(), spec, this);
    if (owner.random.drawChance(blocksChance)) {
      subscription.preferBlocks();
    }
  }

  long getNextOffset() {
    return nextOffset;
  }

  boolean hasFailed() {
    return failure != null;
  }

  void close() {
    subscription.close();
  }

  @Override
  public void onOpened(long startOffset, long endOffset) {
    if (nextOffset < 0) {
      nextOffset = startOffset;
    }
  }

  @Override
  public void onRecords(ByteBuf batches, long fromOffset, long toOffset, long visibleOffset) {
    long baseOffset = RecordBatches.getBaseOffset(batches, batches.readerIndex());
    if (fromOffset != nextOffset || baseOffset > fromOffset || toOffset <= fromOffset) {
      throw new InvariantViolation("ReadsAreDense", "a reader at offset " + nextOffset + " was given [" + fromOffset
          + ", " + toOffset + ") in batches from offset " + baseOffset, null);
    }
    for (int index = batches.readerIndex(); index < batches.writerIndex();) {
      if (RecordBatches.getBaseOffset(batches, index) != baseOffset) {
        throw new InvariantViolation("ReadsAreDense", "the batches of [" + fromOffset + ", " + toOffset
            + ") lack offset " + baseOffset, null);
      }
      baseOffset = RecordBatches.getEndOffset(batches, index);
      index += RecordBatches.verifyChecksum(batches, index);
    }
    nextOffset = toOffset;
    int byteCount = batches.readableBytes();
    owner.scheduleStep(maxCreditDelayNanos, () -> subscription.returnCredit(byteCount));
  }

  @Override
  public void onFailure(TidemarkException exception) {
    failure = exception;
  }
}
