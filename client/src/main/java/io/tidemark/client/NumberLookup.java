package io.tidemark.client;

import io.tidemark.protocol.message.Response.NumberedBatches;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongFunction;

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
    if (offset < cachedStartOffset || offset >= cachedEndOffset) {
      NumberedBatches page = listBatches.apply(offset);
      batchesByLastOffset.clear();
      page.batches().forEach(batch -> batchesByLastOffset.put(batch.lastOffset(), batch));
      cachedStartOffset = offset;
      cachedEndOffset = page.endOffset();
    }
    Map.Entry<Long, NumberedBatches.Batch> entry = batchesByLastOffset.ceilingEntry(offset);
    return entry != null && entry.getValue().firstOffset() <= offset
        ? entry.getValue().lastNumber() - (entry.getKey() - offset)
        : AppendSession.NO_NUMBER;
  }
}
