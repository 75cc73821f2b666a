package io.tidemark.bench.load;

import io.tidemark.bench.verify.ReadVerifier;
import io.tidemark.bench.verify.RecordLayout;
import io.tidemark.bench.verify.RecordView;
import io.tidemark.client.BatchCursor;
import io.tidemark.client.RecordBatch;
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
    CursorView view = new CursorView(batch.openCursor());
    while (view.cursor.advance()) {
      long intendedNanos = verifier.checkRecord(view);
      if (intendedNanos != ReadVerifier.CORRUPT) {
        action.accept(intendedNanos);
      }
    }
    verifier.finishBatch();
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
    if (cursor.getKeyLength() > key.length) {
      key = new byte[cursor.getKeyLength()];
    }
    checksum.update(key, 0, Math.max(cursor.copyKey(key), 0));
    cursor.updateChecksum(checksum, valueIndex, cursor.getValueLength() - valueIndex);
  }
}
