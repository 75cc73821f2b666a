package io.tidemark.protocol.record;

import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;

/** The 64-bit hashes of the keys of one batch's records. They are never stored or sent, so the function may change. */
public final class KeyHashes {
  /** The hash of a record without a key, and of no other. */
  public static final long NO_KEY = 0;

  /** A hash takes 8 bytes, but a node's heap is smaller than the direct memory against which batches count. */
  public static final int QUOTA_BYTES_PER_RECORD = 32;

  private final long[] hashes;

  /** Decodes the valid batch in the readable bytes of {@code batch}. */
  public KeyHashes(ByteBuf batch) {
    hashes = new long[RecordBatches.getRecordCount(batch, batch.readerIndex())];
    RecordCursor cursor = new RecordCursor(batch.nioBuffer());
    for (int index = 0; cursor.advance(); index++) {
      hashes[index] = computeHash(cursor);
    }
  }

  /** Returns the hash of the key of the cursor's record. */
  public static long computeHash(RecordCursor cursor) {
    if (cursor.getKeyLength() < 0) {
      return NO_KEY;
    }
    ByteBuffer buffer = cursor.getBuffer();
    int index = cursor.getKeyIndex();
    int endIndex = index + cursor.getKeyLength();
    long hash = RecordDigests.mixBits(cursor.getKeyLength() + 1L);
    for (; index + Long.BYTES <= endIndex; index += Long.BYTES) {
      hash = RecordDigests.mixBits(hash ^ buffer.getLong(index));
    }
    long remainder = 0;
    for (; index < endIndex; index++) {
      remainder = remainder << Byte.SIZE | Byte.toUnsignedLong(buffer.get(index));
    }
    hash = RecordDigests.mixBits(hash ^ remainder);
    return hash == NO_KEY ? 1 : hash;
  }

  public long getHash(int recordIndex) {
    return hashes[recordIndex];
  }
}
