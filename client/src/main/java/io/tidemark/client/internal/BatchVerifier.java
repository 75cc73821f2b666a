package io.tidemark.client.internal;

import io.netty.buffer.ByteBuf;
import io.tidemark.protocol.MalformedDataException;
import io.tidemark.protocol.record.RecordBatches;
import io.tidemark.protocol.stripe.Slots;

/** Checks the checksums and offsets of a subscription's payloads, and throws {@link MalformedDataException}. */
final class BatchVerifier {
  private BatchVerifier() {}

  /**
   * Returns the offset that follows the payload, which must contain {@code nextOffset} and have no gap.
   *
   * @param isFirstPayload whether the first batch may begin before {@code nextOffset}
   */
  static long verifyConsecutiveBatches(ByteBuf payload, long nextOffset, boolean isFirstPayload) {
    long expectedOffset = nextOffset;
    int index = payload.readerIndex();
    do {
      int size = RecordBatches.verifyChecksum(payload, index);
      long baseOffset = RecordBatches.getBaseOffset(payload, index);
      long endOffset = RecordBatches.getEndOffset(payload, index);
      boolean mayStartEarlier = isFirstPayload && expectedOffset == nextOffset;
      if (baseOffset != expectedOffset && !(mayStartEarlier && baseOffset < expectedOffset)
          || endOffset <= expectedOffset) {
        throw new MalformedDataException(
            "received offsets [" + baseOffset + ", " + endOffset + "), expected offset " + expectedOffset);
      }
      expectedOffset = endOffset;
      index += size;
    } while (index < payload.writerIndex());
    return expectedOffset;
  }

  /**
   * Checks that the batches, if any, ascend below {@code scannedOffset} and belong to {@code slotMask}. A batch's
   * checksum excludes its base offset, and a stripe has gaps, so {@code baseOffsetSum} protects those offsets.
   */
  static void verifyStripe(ByteBuf payload, long slotMask, int blockBits, long scannedOffset, long baseOffsetSum) {
    long previousEndOffset = 0;
    long actualSum = 0;
    for (int index = payload.readerIndex(); index < payload.writerIndex();) {
      int size = RecordBatches.verifyChecksum(payload, index);
      long baseOffset = RecordBatches.getBaseOffset(payload, index);
      long endOffset = RecordBatches.getEndOffset(payload, index);
      if (baseOffset < previousEndOffset || endOffset <= baseOffset || endOffset > scannedOffset
          || !Slots.containsSlot(slotMask, Slots.computeSlot(baseOffset, blockBits))) {
        throw new MalformedDataException("received offsets [" + baseOffset + ", " + endOffset + "), expected a batch"
            + " of slotMask=" + Long.toHexString(slotMask) + " in [" + previousEndOffset + ", " + scannedOffset + ")");
      }
      previousEndOffset = endOffset;
      actualSum += baseOffset;
      index += size;
    }
    if (actualSum != baseOffsetSum) {
      throw new MalformedDataException("the base offsets sum to " + actualSum + ", expected " + baseOffsetSum);
    }
  }
}
