package io.tidemark.core.state;

import io.netty.buffer.ByteBuf;
import io.tidemark.core.log.Entry;
import io.tidemark.core.log.EntryHeader;
import io.tidemark.core.session.BatchRefusals;
import io.tidemark.core.session.SessionTable;
import io.tidemark.protocol.FormatVersion;
import io.tidemark.protocol.codec.Codec;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.SessionResponse;
import io.tidemark.protocol.model.NumberRange;
import io.tidemark.protocol.record.ProducerHeader;
import io.tidemark.protocol.record.RecordBatches;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/**
 * The payload of a data entry: the record batches as readers get them; then for each batch its session id, sequence and
 * last record number, 8 bytes each; then the number of batches in 4 bytes. From format 2 on, the sequence of a
 * session's batch has {@link #SPARSE_FLAG} if its numbers are not one for each record, consecutively. If a
 * batch then has numbers, the number of batches has {@link #DIGEST_FLAG} and {@link #NAME_FLAG}. Each adds 8 bytes to
 * every row: the digest of the records, and that of the session's name. With {@link #RANGE_FLAG}, the rows are
 * followed by the number ranges of the sparse batches and their count in 4 bytes. A range is the index of its first
 * record in the entry and its record count, 4 bytes each, and its last number in 8 bytes. With {@link #REFUSAL_FLAG},
 * an encoded list of {@link BatchRefusals} and its size in 4 bytes lie between the rows and the ranges.
 */
public final class DataEntries {
  private static final int ROW_BYTES = 3 * Long.BYTES;
  private static final long SPARSE_FLAG = 1L << 62;
  private static final int DIGEST_FLAG = 1 << 30;
  private static final int NAME_FLAG = 1 << 29;
  private static final int NUMBERED_FLAGS = DIGEST_FLAG | NAME_FLAG;
  private static final int RANGE_FLAG = 1 << 28;
  private static final int RANGE_BYTES = 2 * Integer.BYTES + Long.BYTES;
  private static final int REFUSAL_FLAG = 1 << 27;
  private static final Codec<BatchRefusals> REFUSALS_CODEC = Codec.of(BatchRefusals.class);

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

  /**
   * Returns the entry's numbered batches, except those that it attributes to another name than {@code sessionName}. A
   * sparse batch is replaced by its ranges; one from a client of 0.1.0 has none.
   */
  public static List<SessionResponse.NumberedBatches.Batch> listNumberedBatches(Entry entry, String sessionName) {
    ByteBuf frame = entry.frame();
    int tableIndex = findTable(entry);
    int rowBytes = getRowBytes(getCountField(entry));
    boolean hasNames = (getCountField(entry) & NAME_FLAG) != 0;
    long nameDigest = SessionTable.computeNameDigest(sessionName);
    List<SessionResponse.NumberedBatches.Batch> batches = new ArrayList<>();
    Deque<SessionResponse.NumberedBatches.Batch> ranges = readRanges(entry);
    int row = tableIndex;
    for (int start = EntryHeader.BYTES; start < tableIndex; start += RecordBatches.getSize(frame, start)) {
      long lastNumber = frame.getLong(row + 2 * Long.BYTES);
      long lastOffset = RecordBatches.getEndOffset(frame, start) - 1;
      boolean isListed = frame.getLong(row) > 0 && lastNumber != LogRequest.NO_NUMBER
          && (!hasNames || frame.getLong(row + rowBytes - Long.BYTES) == nameDigest);
      if (isListed && (frame.getLong(row + Long.BYTES) & SPARSE_FLAG) == 0) {
        batches
            .add(new SessionResponse.NumberedBatches.Batch(RecordBatches.getBaseOffset(frame, start), lastOffset,
                lastNumber));
      }
      while (!ranges.isEmpty() && ranges.getFirst().lastOffset() <= lastOffset) {
        SessionResponse.NumberedBatches.Batch range = ranges.removeFirst();
        if (isListed) {
          batches.add(range);
        }
      }
      row += rowBytes;
    }
    return batches;
  }

  public static int computePayloadBytes(int batchCount, int totalBatchBytes, boolean hasDigests, int rangeCount) {
    return totalBatchBytes + batchCount * getRowBytes(hasDigests ? NUMBERED_FLAGS : 0) + computeRangeBytes(rangeCount)
        + Integer.BYTES;
  }

  public static int computeRangeBytes(int rangeCount) {
    return rangeCount == 0 ? 0 : rangeCount * RANGE_BYTES + Integer.BYTES;
  }

  /** Returns an upper bound of what the refusals of {@code conditionCount} conditions of a batch add to a payload. */
  public static int computeRefusalBytes(int conditionCount) {
    return conditionCount == 0 ? 0 : 29 + 17 * conditionCount;
  }

  public static List<NumberRange> getStoredRanges(Proposal.Batch batch, int formatVersion) {
    return hasDigest(batch, formatVersion) ? batch.append().numberRanges() : List.of();
  }

  public static boolean hasDigest(Proposal.Batch batch, int formatVersion) {
    LogRequest.Append append = batch.append();
    return hasNumbers(append.sessionId(), append.lastNumber(), formatVersion);
  }

  /** Copies the batches into {@code frame} and numbers their records from {@code firstOffset}. */
  public static void writePayload(ByteBuf frame, long firstOffset, List<Proposal.Batch> batches, int formatVersion,
      boolean hasDigests, SessionTable sessions, List<BatchRefusals> refusals) {
    long offset = firstOffset;
    for (Proposal.Batch batch : batches) {
      int start = frame.writerIndex();
      frame.writeBytes(batch.bytes(), batch.bytes().readerIndex(), batch.bytes().readableBytes());
      RecordBatches.setBaseOffset(frame, start, offset);
      offset += batch.getRecordCount();
    }
    for (Proposal.Batch batch : batches) {
      LogRequest.Append append = batch.append();
      boolean isSparse = hasNumbers(append.sessionId(), append.lastNumber(), formatVersion)
          && (!append.numberRanges().isEmpty()
              || append.lastNumber() - append.firstNumber() != batch.getRecordCount() - 1);
      frame.writeLong(append.sessionId()).writeLong(append.sequence() | (isSparse ? SPARSE_FLAG : 0))
          .writeLong(append.lastNumber());
      if (hasDigests) {
        frame.writeLong(append.digest()).writeLong(sessions.getNameDigest(append.sessionId()));
      }
    }
    if (!refusals.isEmpty()) {
      int start = frame.writerIndex();
      refusals.forEach(batch -> REFUSALS_CODEC.write(frame, batch));
      frame.writeInt(frame.writerIndex() - start);
    }
    boolean hasRanges = writeRanges(frame, batches, formatVersion);
    frame.writeInt(batches.size() | (hasDigests ? NUMBERED_FLAGS : 0) | (hasRanges ? RANGE_FLAG : 0)
        | (refusals.isEmpty() ? 0 : REFUSAL_FLAG));
  }

  /** Writes the payload of a lost range: its gap batch, with the row of no session. */
  public static ByteBuf writeGapPayload(ByteBuf frame, long fromOffset, long toOffset) {
    return RecordBatches.writeGap(frame, fromOffset, toOffset).writeZero(ROW_BYTES).writeInt(1);
  }

  /** Returns whether a batch has ranges. Otherwise nothing is written. */
  private static boolean writeRanges(ByteBuf frame, List<Proposal.Batch> batches, int formatVersion) {
    int rangeCount = 0;
    int baseIndex = 0;
    for (Proposal.Batch batch : batches) {
      for (NumberRange range : getStoredRanges(batch, formatVersion)) {
        frame.writeInt(baseIndex + range.firstIndex()).writeInt(range.recordCount()).writeLong(range.getLastNumber());
        rangeCount++;
      }
      baseIndex += batch.getRecordCount();
    }
    if (rangeCount > 0) {
      frame.writeInt(rangeCount);
    }
    return rangeCount > 0;
  }

  private static Deque<SessionResponse.NumberedBatches.Batch> readRanges(Entry entry) {
    ByteBuf frame = entry.frame();
    int rangeCount = getRangeCount(entry);
    Deque<SessionResponse.NumberedBatches.Batch> ranges = new ArrayDeque<>(rangeCount);
    int start = findRanges(entry);
    while (ranges.size() < rangeCount) {
      long firstOffset = entry.header().firstOffset() + frame.getInt(start);
      ranges.add(
          new SessionResponse.NumberedBatches.Batch(firstOffset, firstOffset + frame.getInt(start + Integer.BYTES) - 1,
              frame.getLong(start + 2 * Integer.BYTES)));
      start += RANGE_BYTES;
    }
    return ranges;
  }

  /** Adds the entry's refusals and batches to {@code sessions}, and returns the batches' highest timestamp. */
  static long recordBatches(Entry entry, SessionTable sessions, int formatVersion) {
    ByteBuf frame = entry.frame();
    int tableIndex = findTable(entry);
    int rowBytes = getRowBytes(getCountField(entry));
    boolean hasDigests = (getCountField(entry) & DIGEST_FLAG) != 0;
    int row = tableIndex;
    long maxTimestamp = Long.MIN_VALUE;
    int refusalBytes = getRefusalBytes(entry);
    if (refusalBytes > 0) {
      ByteBuf refusals = frame.slice(findRanges(entry) - refusalBytes, refusalBytes - Integer.BYTES);
      while (refusals.isReadable()) {
        sessions.recordRefusals(REFUSALS_CODEC.read(refusals), entry.header().firstOffset());
      }
    }
    for (int start = EntryHeader.BYTES; start < tableIndex; start += RecordBatches.getSize(frame, start)) {
      long sessionId = frame.getLong(row);
      long sequence = frame.getLong(row + Long.BYTES);
      long lastNumber = frame.getLong(row + 2 * Long.BYTES);
      long baseOffset = RecordBatches.getBaseOffset(frame, start);
      if (hasNumbers(sessionId, lastNumber, formatVersion)) {
        sessions.recordNumbers(sessionId, lastNumber, baseOffset, RecordBatches.getRecordCount(frame, start),
            (sequence & SPARSE_FLAG) != 0, hasDigests ? frame.getLong(row + ROW_BYTES) : 0);
        sequence &= ~SPARSE_FLAG;
      }
      ProducerHeader header = ProducerHeader.readHeader(frame, start);
      maxTimestamp = Math.max(maxTimestamp, header.maxTimestamp());
      sessions.recordBatch(sessionId, sequence, lastNumber, baseOffset, header,
          formatVersion >= FormatVersion.V4 ? entry.header().timeMillis() : 0);
      row += rowBytes;
    }
    return maxTimestamp;
  }

  private static boolean hasNumbers(long sessionId, long lastNumber, int formatVersion) {
    return formatVersion >= FormatVersion.V2 && sessionId > 0 && lastNumber != LogRequest.NO_NUMBER;
  }

  private static int findTable(Entry entry) {
    int countField = getCountField(entry);
    return findRanges(entry) - getRefusalBytes(entry)
        - (countField & ~(NUMBERED_FLAGS | RANGE_FLAG | REFUSAL_FLAG)) * getRowBytes(countField);
  }

  private static int findRanges(Entry entry) {
    return entry.getSize() - Integer.BYTES - computeRangeBytes(getRangeCount(entry));
  }

  /** Returns the size of the refusals, with the field that holds it. */
  private static int getRefusalBytes(Entry entry) {
    return (getCountField(entry) & REFUSAL_FLAG) == 0 ? 0
        : entry.frame().getInt(findRanges(entry) - Integer.BYTES) + Integer.BYTES;
  }

  private static int getRangeCount(Entry entry) {
    return (getCountField(entry) & RANGE_FLAG) == 0 ? 0 : entry.frame().getInt(entry.getSize() - 2 * Integer.BYTES);
  }

  private static int getCountField(Entry entry) {
    return entry.frame().getInt(entry.getSize() - Integer.BYTES);
  }

  private static int getRowBytes(int countField) {
    return ROW_BYTES + Integer.bitCount(countField & NUMBERED_FLAGS) * Long.BYTES;
  }
}
