package io.tidemark.server.read;

import io.netty.buffer.ByteBuf;
import io.tidemark.protocol.MalformedDataException;
import io.tidemark.protocol.model.RecordFilter;
import io.tidemark.protocol.record.Compression;
import io.tidemark.protocol.record.LargeBatchPermits;
import io.tidemark.protocol.record.RecordBatchBuilder;
import io.tidemark.protocol.record.RecordBatches;
import io.tidemark.protocol.record.RecordCursor;
import io.tidemark.protocol.record.RecordMatcher;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;

/**
 * Copies the matching records of one subscription into new batches. Those cover every scanned offset, so the reader
 * detects gaps and makes progress as without a filter. Not thread-safe.
 */
final class BatchFilter {
  /** Only a single record makes a batch larger, before compression. */
  private static final int MAX_BATCH_BYTES = 1 << 20;
  private static final int MAX_OFFSET_COUNT = 1 << 30;

  private final RecordMatcher matcher;
  private final DecompressedBatches decompressedBatches;
  /** The base offset of the next output batch. */
  private long nextOffset;
  private boolean holdsPermit;

  BatchFilter(RecordFilter filter, long startOffset, DecompressedBatches decompressedBatches) {
    this.decompressedBatches = decompressedBatches;
    matcher = new RecordMatcher(filter);
    nextOffset = startOffset;
  }

  /** Filters buffers of consecutive batches. Throws {@link MalformedDataException} if one is damaged. */
  void filterBatches(List<ByteBuf> inputs, ByteBuf output) {
    try {
      copyMatches(inputs, output);
    } finally {
      if (holdsPermit) {
        holdsPermit = false;
        LargeBatchPermits.releasePermit();
      }
    }
  }

  /** The permit is kept to the end of the message, because compressing a large record takes as much heap again. */
  private ByteBuffer decompressBatch(ByteBuf batch) {
    ByteBuffer records = decompressedBatches.decompressBatch(batch, holdsPermit);
    if (records != null) {
      return records;
    }
    acquirePermit();
    return Objects.requireNonNull(decompressedBatches.decompressBatch(batch, true));
  }

  private void acquirePermit() {
    if (!holdsPermit) {
      LargeBatchPermits.acquirePermit();
      holdsPermit = true;
    }
  }

  private void copyMatches(List<ByteBuf> inputs, ByteBuf output) {
    var builder = new RecordBatchBuilder(output);
    long scannedOffset = nextOffset;
    Compression compression = Compression.NONE;
    for (ByteBuf input : inputs) {
      ByteBuffer view = input.nioBuffer(0, input.writerIndex()).slice();
      RecordCursor cursor = new RecordCursor(view);
      for (int index = input.readerIndex(); index < input.writerIndex(); index += RecordBatches.getSize(input, index)) {
        int size = RecordBatches.getSize(input, index);
        if (RecordBatches.isGap(input, index)) {
          finishBatch(builder, scannedOffset, compression).writeBytes(input, index, size);
          scannedOffset = RecordBatches.getEndOffset(input, index);
          nextOffset = scannedOffset;
          builder = new RecordBatchBuilder(output);
          continue;
        }
        if (RecordBatches.getCompression(input, index) == Compression.NONE) {
          cursor.reset(view.limit(index + size).position(index));
        } else {
          compression = RecordBatches.getCompression(input, index);
          // The previous cursor would keep its batch's records while the next are decompressed.
          cursor = new RecordCursor(view);
          cursor.reset(decompressBatch(input.slice(index, size)));
        }
        boolean hasMatch = false;
        while (cursor.advance()) {
          if (cursor.getOffset() >= nextOffset && matcher.test(cursor)) {
            if (builder.getRecordCount() > 0 && builder.getSize() + cursor.getContentBytes() > MAX_BATCH_BYTES) {
              builder = new RecordBatchBuilder(finishBatch(builder, cursor.getOffset(), compression));
            }
            builder.skipOffsetsBelow((int) (cursor.getOffset() - nextOffset));
            builder.copyRecord(cursor);
            hasMatch = true;
          }
        }
        if (hasMatch) {
          // The output's checksum must not vouch for bytes that were damaged in this process.
          RecordBatches.verifyChecksum(input, index);
        }
        if (!hasMatch && scannedOffset - nextOffset > MAX_OFFSET_COUNT) {
          builder = new RecordBatchBuilder(finishBatch(builder, scannedOffset, compression));
        }
        scannedOffset = RecordBatches.getEndOffset(input, index);
      }
    }
    finishBatch(builder, scannedOffset, compression);
  }

  private ByteBuf finishBatch(RecordBatchBuilder builder, long endOffset, Compression compression) {
    builder.skipOffsetsBelow(Math.toIntExact(endOffset - nextOffset));
    ByteBuf output = builder.finishBatch();
    int startIndex = output.writerIndex() - builder.getSize();
    if (endOffset == nextOffset) {
      // Next to a gap batch, no offset may have been scanned.
      return output.writerIndex(startIndex);
    }
    RecordBatches.setBaseOffset(output, startIndex, nextOffset);
    if (compression != Compression.NONE && builder.getSize() > 2 * MAX_BATCH_BYTES) {
      acquirePermit();
    }
    RecordBatches.compressBatch(output, startIndex, builder.getRecordCount() == 0 ? Compression.NONE : compression);
    nextOffset = endOffset;
    return output;
  }
}
