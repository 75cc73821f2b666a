package io.tidemark.server.read;

import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;

/** Copies consecutive small chunks into one buffer, so that each reader is sent a few buffers instead of many. */
final class ChunkJoiner {
  /** A reader with any credit is sent a whole chunk. */
  private static final int MAX_JOINED_BYTES = 256 << 10;

  private ChunkJoiner() {}

  /** Takes over one reference to each of {@code chunks}, and returns chunks with the same records. */
  static List<RecordChunk> joinChunks(List<RecordChunk> chunks) {
    List<RecordChunk> joined = new ArrayList<>();
    int startIndex = 0;
    int sizeBytes = 0;
    for (int index = 0; index < chunks.size(); index++) {
      sizeBytes += chunks.get(index).batches().readableBytes();
      if (index == chunks.size() - 1 || !canAppend(chunks.get(index), chunks.get(index + 1), sizeBytes)) {
        joined.add(
            startIndex == index ? chunks.get(index) : copyChunks(chunks.subList(startIndex, index + 1), sizeBytes));
        startIndex = index + 1;
        sizeBytes = 0;
      }
    }
    return joined;
  }

  private static boolean canAppend(RecordChunk last, RecordChunk next, int sizeBytes) {
    return next.firstOffset() == last.endOffset() && next.leaderEpochId() == last.leaderEpochId()
        && next.batches().readableBytes() <= MAX_JOINED_BYTES - sizeBytes;
  }

  private static RecordChunk copyChunks(List<RecordChunk> chunks, int sizeBytes) {
    ByteBuf copy = chunks.getFirst().batches().alloc().ioBuffer(sizeBytes, sizeBytes);
    for (RecordChunk chunk : chunks) {
      copy.writeBytes(chunk.batches(), chunk.batches().readerIndex(), chunk.batches().readableBytes());
    }
    RecordChunk.releaseAll(chunks);
    return new RecordChunk(chunks.getFirst().firstOffset(), chunks.getLast().endOffset(),
        chunks.getLast().leaderEpochId(), copy);
  }
}
