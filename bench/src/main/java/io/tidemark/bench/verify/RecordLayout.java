package io.tidemark.bench.verify;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * The layout of generated records. The key is 8 bytes. The value starts with this header:
 *
 * <pre>
 * int   CRC-32C of the key and the rest of the value
 * int   tag of the log, which is random per run
 * long  record id: producer index and the producer's sequence number in this log
 * long  intended send time in nanoseconds since the start of the run
 * </pre>
 *
 * <p>Each id is generated once per log, so a record with a valid checksum and tag is identified by its id alone.
 */
public final class RecordLayout {
  public static final int KEY_BYTES = Long.BYTES;
  public static final int HEADER_BYTES = 24;
  public static final int MIN_RECORD_BYTES = KEY_BYTES + HEADER_BYTES;

  static final int TAG_INDEX = 4;
  static final int ID_INDEX = 8;
  static final int TIME_INDEX = 16;

  private RecordLayout() {}

  public static long createRecordId(int producerIndex, int sequence) {
    return (long) producerIndex << Integer.SIZE | sequence;
  }

  /** Overwrites the start of {@code value} with the header. */
  public static void writeHeader(byte[] key, byte[] value, int logTag, long recordId, long intendedNanos) {
    ByteBuffer header = ByteBuffer.wrap(value).putInt(TAG_INDEX, logTag).putLong(ID_INDEX, recordId)
        .putLong(TIME_INDEX, intendedNanos);
    CRC32C checksum = new CRC32C();
    checksum.update(key);
    checksum.update(value, TAG_INDEX, value.length - TAG_INDEX);
    header.putInt(0, (int) checksum.getValue());
  }

  static int getProducerIndex(long recordId) {
    return (int) (recordId >>> Integer.SIZE);
  }

  static int getSequence(long recordId) {
    return (int) recordId;
  }

  static String describeRecord(long recordId) {
    return "record " + getSequence(recordId) + " of producer " + getProducerIndex(recordId);
  }
}
