package io.tidemark.core.replica;

import io.netty.buffer.ByteBuf;
import io.tidemark.core.log.Entry;
import io.tidemark.core.log.EntryHeader;
import io.tidemark.core.session.SessionTable;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.record.ProducerHeader;
import io.tidemark.protocol.record.RecordBatches;
import java.util.List;

/**
 * The payload of a data entry: the record batches as readers get them; then for each batch its session id, sequence and
 * last record number, 8 bytes each; then the number of batches in 4 bytes.
 */
public final class DataEntries {
  private static final int ROW_BYTES = 3 * Long.BYTES;

  private DataEntries() {}

  /** Returns a retained view of the entry's batches from the one that holds {@code fromOffset}. */
  public static ByteBuf retainBatches(Entry entry, long fromOffset) {
    ByteBuf frame = entry.frame();
    int start = EntryHeader.BYTES;
    while (RecordBatches.getEndOffset(frame, start) <= fromOffset) {
      start += RecordBatches.getSize(frame, start);
    }
    return frame.slice(start, findTable(entry) - start).retain();
  }

  static int computePayloadBytes(int batchCount, int totalBatchBytes) {
    return totalBatchBytes + batchCount * ROW_BYTES + Integer.BYTES;
  }

  /** Copies the batches into {@code frame} and numbers their records from {@code firstOffset}. */
  static void writePayload(ByteBuf frame, long firstOffset, List<Proposal.Batch> batches) {
    long offset = firstOffset;
    for (Proposal.Batch batch : batches) {
      int start = frame.writerIndex();
      frame.writeBytes(batch.bytes(), batch.bytes().readerIndex(), batch.bytes().readableBytes());
      RecordBatches.setBaseOffset(frame, start, offset);
      offset += batch.getRecordCount();
    }
    for (Proposal.Batch batch : batches) {
      LogRequest.Append append = batch.append();
      frame.writeLong(append.sessionId()).writeLong(append.sequence()).writeLong(append.lastNumber());
    }
    frame.writeInt(batches.size());
  }

  static void recordBatches(Entry entry, SessionTable sessions) {
    ByteBuf frame = entry.frame();
    int tableIndex = findTable(entry);
    int row = tableIndex;
    for (int start = EntryHeader.BYTES; start < tableIndex; start += RecordBatches.getSize(frame, start)) {
      sessions.recordNumbers(frame.getLong(row), frame.getLong(row + 2 * Long.BYTES),
          RecordBatches.getBaseOffset(frame, start), RecordBatches.getRecordCount(frame, start));
      sessions.recordBatch(frame.getLong(row), frame.getLong(row + Long.BYTES), frame.getLong(row + 2 * Long.BYTES),
          RecordBatches.getBaseOffset(frame, start), ProducerHeader.readHeader(frame, start));
      row += ROW_BYTES;
    }
  }

  private static int findTable(Entry entry) {
    int countIndex = entry.getSize() - Integer.BYTES;
    return countIndex - entry.frame().getInt(countIndex) * ROW_BYTES;
  }
}
