package io.tidemark.bench.load;

import io.tidemark.bench.verify.FilterVerifier;
import io.tidemark.bench.verify.ReadVerifier;
import io.tidemark.bench.verify.RecordLayout;
import io.tidemark.bench.verify.RecordView;
import io.tidemark.client.BatchCursor;
import io.tidemark.client.RecordBatch;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.zip.CRC32C;

/** The record at a cursor of the client. */
final class CursorView implements RecordView {
  private final BatchCursor cursor;
  private byte[] key = new byte[RecordLayout.KEY_BYTES];

  private CursorView(BatchCursor cursor) {
    this.cursor = cursor;
  }

  /** Verifies each record of {@code batch}, and passes the intended send time of each valid one to {@code action}. */
  static void verifyBatch(RecordBatch batch, ReadVerifier verifier, LongConsumer action) {
    verifyRecords(batch, _ -> verifier, action);
    verifier.finishBatch();
  }

  /** Like {@link #verifyBatch}, without finishing it. Returns the size of the keys and values. */
  static long verifyRecords(RecordBatch batch, Function<CursorView, ReadVerifier> selectVerifier, LongConsumer action) {
    CursorView view = new CursorView(batch.openCursor());
    long sizeBytes = 0;
    while (view.cursor.advance()) {
      sizeBytes += view.cursor.getKeyLength() + view.getValueLength();
      long intendedNanos = selectVerifier.apply(view).checkRecord(view);
      if (intendedNanos != ReadVerifier.CORRUPT) {
        action.accept(intendedNanos);
      }
    }
    return sizeBytes;
  }

  long hashKey() {
    int length = copyKey();
    return FilterVerifier.hashKey(key, length);
  }

  @Override
  public long getOffset() {
    return cursor.getOffset();
  }

  @Override
  public int getValueLength() {
    return cursor.getValueLength();
  }

  @Override
  public int getValueInt(int index) {
    return cursor.getValueInt(index);
  }

  @Override
  public long getValueLong(int index) {
    return cursor.getValueLong(index);
  }

  @Override
  public void updateChecksum(CRC32C checksum, int valueIndex) {
    int length = copyKey();
    checksum.update(key, 0, length);
    cursor.updateChecksum(checksum, valueIndex, cursor.getValueLength() - valueIndex);
  }

  private int copyKey() {
    if (cursor.getKeyLength() > key.length) {
      key = new byte[cursor.getKeyLength()];
    }
    return Math.max(cursor.copyKey(key), 0);
  }
}
