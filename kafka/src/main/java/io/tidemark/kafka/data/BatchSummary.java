package io.tidemark.kafka.data;

import io.netty.buffer.ByteBuf;
import java.util.function.Consumer;

/**
 * The content of a batch in constant space. The hashes are made of the records' {@link StoredRecords.Digest}s.
 *
 * @param orderedHash depends on the order of the records
 * @param hashSum adds up to the same value however the records are divided among batches
 */
record BatchSummary(int sequence, long timestamp, int recordCount, int keylessCount, long orderedHash, long hashSum,
    long firstHash, long lastHash) {
  private static final class Accumulator implements Consumer<StoredRecords.Digest> {
    int recordCount;
    int keylessCount;
    long orderedHash;
    long hashSum;
    long firstHash;
    long lastHash;

    @Override
    public void accept(StoredRecords.Digest digest) {
      lastHash = digest.hash();
      firstHash = recordCount++ == 0 ? lastHash : firstHash;
      keylessCount += digest.hasKey() ? 0 : 1;
      orderedHash = orderedHash * 31 + lastHash;
      hashSum += lastHash;
    }
  }

  /** Stands for a batch that was cut, and so may have had any of the request's records. */
  static final BatchSummary UNKNOWN = new BatchSummary(0, 0, 0, 0, 0, 0, 0, 0);

  /** Throws as {@link StoredRecords#visitDigests} does. */
  static BatchSummary summarizeBatch(ByteBuf batch) {
    var totals = new Accumulator();
    StoredRecords.visitDigests(batch, totals);
    var header = ProduceHandler.readHeader(batch);
    return new BatchSummary(header.sequence(), header.firstTimestamp(), totals.recordCount, totals.keylessCount,
        totals.orderedHash, totals.hashSum, totals.firstHash, totals.lastHash);
  }

  boolean isUnknown() {
    return recordCount == 0;
  }

  int getNextSequence() {
    return (sequence + recordCount) & Integer.MAX_VALUE;
  }

  /** Returns the summary of these records in a batch that ends before {@code nextSequence}. */
  BatchSummary withPosition(int nextSequence, long newTimestamp) {
    return new BatchSummary((nextSequence - recordCount) & Integer.MAX_VALUE, newTimestamp, recordCount, keylessCount,
        orderedHash, hashSum, firstHash, lastHash);
  }

  /** Returns whether this batch has all sequences of {@code other}, and more. */
  boolean exceedsSequencesOf(BatchSummary other) {
    int startIndex = (other.sequence - sequence) & Integer.MAX_VALUE;
    return !other.isUnknown() && other.recordCount < recordCount && startIndex <= recordCount - other.recordCount;
  }

  /** Returns whether {@code batch} has these records under the same sequences. */
  boolean isContainedIn(ByteBuf batch) {
    var totals = new Accumulator();
    StoredRecords.computeDigests(batch).stream()
        .skip((sequence - ProduceHandler.readHeader(batch).sequence()) & Integer.MAX_VALUE).limit(recordCount)
        .forEach(totals);
    return totals.recordCount == recordCount && totals.orderedHash == orderedHash;
  }

  boolean hasFirstRecordIn(ByteBuf batch) {
    return StoredRecords.computeDigests(batch).stream().anyMatch(digest -> digest.hash() == firstHash);
  }

  /** Ignores the timestamp, which kafkajs changes for a retry. */
  boolean isSameBatch(BatchSummary other) {
    return sequence == other.sequence && recordCount == other.recordCount && orderedHash == other.orderedHash;
  }
}
