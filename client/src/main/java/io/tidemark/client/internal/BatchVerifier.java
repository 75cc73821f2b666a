package io.tidemark.client.internal;

import io.netty.buffer.ByteBuf;
import io.tidemark.protocol.MalformedDataException;
import io.tidemark.protocol.record.RecordBatches;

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
}
