package io.tidemark.core.log;

import io.netty.buffer.ByteBuf;
import io.tidemark.protocol.Checksums;
import io.tidemark.protocol.Limits;
import io.tidemark.protocol.MalformedDataException;
import io.tidemark.protocol.model.LogPosition;
import java.util.List;

/**
 * The fixed-size start of an entry's frame. Frames are identical on every replica and on the wire.
 *
 * <pre>
 *  0  int32  CRC-32C of bytes 4 to 67      16  int64  index          48  int64  byte position
 *  4  int32  CRC-32C of the payload        24  int64  term           56  int64  time in milliseconds
 *  8  int32  payload length                32  int64  previous term  64  int32  record count
 * 12  int8 version, int8 type, int16 flags 40  int64  first offset   68  payload
 * </pre>
 *
 * <p>
 * A lost range has no record count. That field and the high 15 bits of the flags hold its end, in units of
 * {@link #LOST_END_UNIT}.
 *
 * @param startsSegment whether every replica starts a segment file, and takes a state checkpoint, before this entry
 * @param firstOffset the offset of the entry's first record; for an entry without records, of the next record
 * @param bytePosition the total size of all earlier frames of the log
 * @param timeMillis the leader's wall clock; before format 3, never below that of the previous entry
 * @param lostEndOffset the end of an {@link EntryType#LOST_RANGE}; otherwise 0
 */
public record EntryHeader(EntryType type, boolean startsSegment, long index, long term, long previousTerm,
    long firstOffset, int recordCount, long bytePosition, long timeMillis, int payloadBytes,
    long lostEndOffset) {
  public static final int BYTES = 68;
  public static final long LOST_END_UNIT = 1000;

  static final int PAYLOAD_CRC_INDEX = 4;

  private static final int FORMAT_VERSION = 1;
  private static final int STARTS_SEGMENT_FLAG = 1;
  private static final List<EntryType> TYPES = List.of(EntryType.values());

  /** Creates the header of an entry that is no lost range. */
  public EntryHeader(EntryType type, boolean startsSegment, long index, long term, long previousTerm, long firstOffset,
      int recordCount, long bytePosition, long timeMillis, int payloadBytes) {
    this(type, startsSegment, index, term, previousTerm, firstOffset, recordCount, bytePosition, timeMillis,
        payloadBytes, 0);
  }

  /**
   * Decodes the header at {@code start}, without moving the buffer's indexes.
   *
   * @throws MalformedDataException if it is truncated or damaged
   */
  public static EntryHeader read(ByteBuf buffer, int start) {
    if (buffer.writerIndex() - start < BYTES || buffer.getInt(start) != computeCrc(buffer, start)) {
      throw new MalformedDataException("an entry header is truncated or its checksum does not match");
    }
    int payloadBytes = buffer.getInt(start + 8);
    int version = buffer.getUnsignedByte(start + 12);
    int type = buffer.getUnsignedByte(start + 13);
    if (version != FORMAT_VERSION || type >= TYPES.size() || payloadBytes < 0
        || payloadBytes > Limits.MAX_FRAME_BYTES) {
      throw new MalformedDataException(
          "unsupported entry header: version=" + version + ", type=" + type + ", payloadBytes=" + payloadBytes);
    }
    int flags = buffer.getUnsignedShort(start + 14);
    boolean isLostRange = type == EntryType.LOST_RANGE.ordinal();
    return new EntryHeader(TYPES.get(type), (flags & STARTS_SEGMENT_FLAG) != 0,
        buffer.getLong(start + 16), buffer.getLong(start + 24), buffer.getLong(start + 32), buffer.getLong(start + 40),
        isLostRange ? 0 : buffer.getInt(start + 64), buffer.getLong(start + 48), buffer.getLong(start + 56),
        payloadBytes,
        isLostRange ? ((long) (flags >>> 1) << Integer.SIZE | buffer.getUnsignedInt(start + 64)) * LOST_END_UNIT : 0);
  }

  /** Returns false if no header begins at {@code start}, without computing a checksum. */
  public static boolean hasKnownVersion(ByteBuf buffer, int start) {
    return buffer.getByte(start + 12) == FORMAT_VERSION;
  }

  public int getFrameBytes() {
    return BYTES + payloadBytes;
  }

  /** Returns the end of the log before this entry. */
  public LogTail getTailBefore() {
    return new LogTail(new LogPosition(index - 1, previousTerm, firstOffset), bytePosition, timeMillis);
  }

  /** Returns the end of the log after this entry. */
  public LogTail getTailAfter() {
    return new LogTail(getPosition(), bytePosition + getFrameBytes(), timeMillis);
  }

  public LogPosition getPosition() {
    return new LogPosition(index, term, getEndOffset());
  }

  public long getEndOffset() {
    return type == EntryType.LOST_RANGE ? lostEndOffset : firstOffset + recordCount;
  }

  /** Returns whether this entry directly follows {@code tail}. */
  public boolean follows(LogTail tail) {
    LogPosition previous = tail.position();
    return index == previous.index() + 1 && previousTerm == previous.term() && term >= previousTerm
        && firstOffset == previous.endOffset() && bytePosition == tail.bytePosition();
  }

  /** Fills in the first {@link #BYTES} of a frame whose payload is already written. */
  void write(ByteBuf frame) {
    frame.setInt(PAYLOAD_CRC_INDEX, Checksums.computeCrc(frame, BYTES, payloadBytes)).setInt(8, payloadBytes);
    long lostEndUnits = lostEndOffset / LOST_END_UNIT;
    frame.setByte(12, FORMAT_VERSION).setByte(13, type.ordinal());
    frame.setShort(14, (int) (lostEndUnits >>> Integer.SIZE) << 1 | (startsSegment ? STARTS_SEGMENT_FLAG : 0));
    frame.setLong(16, index).setLong(24, term).setLong(32, previousTerm).setLong(40, firstOffset);
    frame.setLong(48, bytePosition).setLong(56, timeMillis).setInt(64, recordCount | (int) lostEndUnits);
    frame.setInt(0, computeCrc(frame, 0));
  }

  private static int computeCrc(ByteBuf buffer, int start) {
    return Checksums.computeCrc(buffer, start + Integer.BYTES, BYTES - Integer.BYTES);
  }

  /** Returns the header that a command without a payload would have directly after {@code tail}. */
  public static EntryHeader createAfter(LogTail tail, long timeMillis) {
    long term = tail.position().term();
    return new EntryHeader(EntryType.CLIENT_COMMAND, false, tail.getIndex() + 1, term, term, tail.getEndOffset(), 0,
        tail.bytePosition(), timeMillis, 0);
  }
}
