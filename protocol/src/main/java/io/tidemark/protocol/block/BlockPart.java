package io.tidemark.protocol.block;

import io.netty.buffer.ByteBuf;
import io.tidemark.protocol.MalformedDataException;
import io.tidemark.protocol.record.RecordBatches;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * Describes the record batches of the committed entries whose positions are in [{@code fromPosition},
 * {@code endPosition}), within one {@linkplain Blocks block}. Sources divide a block into different parts. A holder
 * passes a part on unchanged, so that its checksum reaches from the replica to the last receiver.
 *
 * <p>
 * A part {@linkplain #follows follows} another if their offsets and leader epoch ids meet. Two logs that have the same
 * leadership's record at one offset have the same records below it, so a chain of parts is of one history, whichever
 * sources supplied them.
 *
 * @param firstOffset the end of the log before the part's first batch
 * @param endOffset the end of the log before the first entry at or after {@code endPosition}; equal to
 *        {@code firstOffset} in an empty part. Never derive it from record counts
 * @param previousLeaderEpochId identifies the leadership that wrote the record before {@code firstOffset}; 0 if unknown
 * @param leaderEpochId the same for {@code endOffset}; that leadership wrote all records of the part
 * @param isTrimmed whether the block may have batches below {@code firstOffset} from {@code fromPosition} on, which
 *        were omitted because the request began at a higher offset
 * @param checksum covers these fields, and each batch's offset, length and own checksum
 */
public record BlockPart(long fromPosition, long endPosition, long firstOffset, long endOffset,
    long previousLeaderEpochId, long leaderEpochId, boolean isTrimmed, int checksum) {
  /** The start of a batch that its own checksum does not cover, and that checksum. */
  private static final int BATCH_PREFIX_BYTES = 21;
  private static final int FIELD_BYTES = 6 * Long.BYTES + 1;

  /** Returns this part with the checksum of {@code batches}, each of which holds whole batches. */
  public BlockPart withChecksum(List<ByteBuf> batches) {
    return new BlockPart(fromPosition, endPosition, firstOffset, endOffset, previousLeaderEpochId, leaderEpochId,
        isTrimmed, computeChecksum(batches));
  }

  /** Returns whether this part continues records that end at {@code offset}, the last of them with {@code epochId}. */
  public boolean follows(long offset, long epochId) {
    return firstOffset == offset && previousLeaderEpochId == epochId;
  }

  /**
   * Checks every byte of this part and of its {@code batches}.
   *
   * @throws MalformedDataException if one is damaged
   */
  public void verifyBatches(ByteBuf batches) {
    for (int index = batches.readerIndex(); index < batches.writerIndex();) {
      index += RecordBatches.verifyChecksum(batches, index);
    }
    if (checksum != computeChecksum(List.of(batches))) {
      throw new MalformedDataException("the checksum of " + this + " does not match");
    }
  }

  private int computeChecksum(List<ByteBuf> buffers) {
    var crc = new CRC32C();
    ByteBuffer scratch = ByteBuffer.allocate(FIELD_BYTES).putLong(fromPosition).putLong(endPosition)
        .putLong(firstOffset).putLong(endOffset).putLong(previousLeaderEpochId).putLong(leaderEpochId)
        .put((byte) (isTrimmed ? 1 : 0));
    byte[] bytes = scratch.array();
    crc.update(bytes);
    for (ByteBuf batches : buffers) {
      for (int index = batches.readerIndex(); index < batches.writerIndex();) {
        batches.getBytes(index, bytes, 0, BATCH_PREFIX_BYTES);
        crc.update(bytes, 0, BATCH_PREFIX_BYTES);
        index += RecordBatches.getSize(batches, index);
      }
    }
    return (int) crc.getValue();
  }
}
