package io.tidemark.client;

import io.tidemark.protocol.message.SessionResponse.NumberedBatches;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** Reads from the log which records one session name has stored under which numbers. Not thread-safe. */
public final class NumberLookup {
  private final LongFunction<NumberedBatches> listBatches;
  private final NavigableMap<Long, NumberedBatches.Batch> batchesByLastOffset = new TreeMap<>();
  private long cachedStartOffset;
  private long cachedEndOffset;

  NumberLookup(LongFunction<NumberedBatches> listBatches) {
    this.listBatches = listBatches;
  }

  /**
   * Returns the number of the record at {@code offset}, given that the numbers within its batch are consecutive, or a
   * negative value if it is not the session's. Calls with ascending offsets share queries.
   *
   * @throws BelowFloorException if the record is deleted
   */
  public long findNumber(long offset) {
    NumberedBatches.Batch batch = findFirstBatch(offset, offset);
    return batch == null ? AppendSession.NO_NUMBER : batch.lastNumber() - (batch.lastOffset() - offset);
  }

  /**
   * Returns the offset of {@code number}, if it is from {@code minOffset} to {@code maxOffset}. Those records must be
   * of format 2, in which the numbers ascend with the offsets. A match at or next after {@code minOffset} is cheapest.
   *
   * @throws BelowFloorException if the search reaches a deleted record
   */
  public OptionalLong findOffset(long number, long minOffset, long maxOffset) {
    long lowerOffset = minOffset;
    long upperOffset = maxOffset;
    for (long probeOffset = minOffset; lowerOffset <= upperOffset; probeOffset = (lowerOffset + upperOffset) >>> 1) {
      NumberedBatches.Batch batch = findFirstBatch(probeOffset, upperOffset);
      if (batch != null && batch.lastNumber() < number) {
        lowerOffset = batch.lastOffset() + 1;
      } else if (batch != null && batch.lastNumber() - number <= batch.lastOffset() - batch.firstOffset()) {
        return OptionalLong.of(batch.lastOffset() - (batch.lastNumber() - number));
      } else {
        upperOffset = probeOffset - 1;
      }
    }
    return OptionalLong.empty();
  }

  /** Returns the first batch that has a record from {@code minOffset} to {@code maxOffset}. */
  private NumberedBatches.@Nullable Batch findFirstBatch(long minOffset, long maxOffset) {
    for (long offset = minOffset; offset <= maxOffset; offset = cachedEndOffset) {
      loadPage(offset);
      Map.Entry<Long, NumberedBatches.Batch> entry = batchesByLastOffset.ceilingEntry(offset);
      if (entry != null) {
        return entry.getValue().firstOffset() <= maxOffset ? entry.getValue() : null;
      }
    }
    return null;
  }

  private void loadPage(long offset) {
    if (offset < cachedStartOffset || offset >= cachedEndOffset) {
      NumberedBatches page = listBatches.apply(offset);
      batchesByLastOffset.clear();
      page.batches().forEach(batch -> batchesByLastOffset.put(batch.lastOffset(), batch));
      cachedStartOffset = offset;
      cachedEndOffset = page.endOffset();
    }
  }
}
