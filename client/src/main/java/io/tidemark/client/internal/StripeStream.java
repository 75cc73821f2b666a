package io.tidemark.client.internal;

import io.tidemark.protocol.Limits;
import io.tidemark.protocol.message.StreamControl;
import io.tidemark.protocol.model.Address;
import io.tidemark.protocol.stripe.SlotOffsets;
import io.tidemark.protocol.stripe.Slots;

/** The slots and the credit of one source of a {@link StripedReader}. */
final class StripeStream {
  private static final int STEPS_PER_WINDOW = 4;
  /** Peers may be this many windows further ahead of the receiver, and must still have its next batches then. */
  private static final int ROOT_WINDOW_COUNT = 2;
  private static final int MAX_LEADING_SLOT_COUNT = 8;

  final Address address;
  final boolean isReplica;
  final Exchange exchange;
  /** The offset up to which the source is known to have the subscription's history. */
  long agreedOffset;
  /** Whether the source has confirmed that it accepts stripes. */
  boolean isOpen;
  boolean isLeader;
  private long slotMask = Slots.ALL;
  private long creditBytes;
  private long bufferedBytes;
  private long windowBytes = Long.MAX_VALUE;

  StripeStream(Address address, boolean isReplica, Exchange exchange, long startOffset, long creditBytes) {
    this.address = address;
    this.isReplica = isReplica;
    this.exchange = exchange;
    this.creditBytes = creditBytes;
    agreedOffset = startOffset;
  }

  boolean hasCredit() {
    return creditBytes > 0;
  }

  /** Returns whether the source lacks credit because its batches wait for those of a slower source. */
  boolean isAhead() {
    return bufferedBytes > windowBytes / 2;
  }

  /** Tells the source of a changed mask. Added slots continue where their previous source has left them. */
  void assignSlots(long newMask, SlotOffsets receivedOffsets, long nextOffset, int blockBits) {
    if (newMask != slotMask) {
      long fromOffset = Math.max(nextOffset, receivedOffsets.findMinOffset(newMask & ~slotMask));
      exchange.sendControl(new StreamControl.AssignSlots(newMask, fromOffset, blockBits));
      slotMask = newMask;
    }
  }

  void recordPayload(int sizeBytes) {
    creditBytes -= sizeBytes;
    bufferedBytes += sizeBytes;
  }

  void releasePayload(int sizeBytes) {
    bufferedBytes -= sizeBytes;
  }

  /**
   * Refills the source's part of {@code totalWindowBytes}. Later batches may fill that part before the source is
   * assigned the batch that they wait for, so the source of {@code missingSlotMask} always gets some credit. The slots
   * of {@code rootSlotMask} get more, which lets them run ahead of the others.
   */
  void grantCredit(long totalWindowBytes, long rootSlotMask, long missingSlotMask) {
    int rootSlotCount = Math.min(Long.bitCount(slotMask & rootSlotMask), MAX_LEADING_SLOT_COUNT);
    windowBytes = Math.min(Limits.MAX_CREDIT_BYTES,
        totalWindowBytes * (Long.bitCount(slotMask) + ROOT_WINDOW_COUNT * rootSlotCount) / Slots.COUNT);
    long stepBytes = Math.max(1, windowBytes / STEPS_PER_WINDOW);
    long grantedBytes = windowBytes - bufferedBytes - creditBytes;
    if ((slotMask & missingSlotMask) != 0 && creditBytes <= 0) {
      grantedBytes = Math.max(grantedBytes, stepBytes - creditBytes);
    }
    if (grantedBytes >= stepBytes) {
      creditBytes += grantedBytes;
      exchange.sendControl(new StreamControl.AddCredit((int) grantedBytes));
    }
  }
}
