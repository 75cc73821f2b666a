package io.tidemark.server.read;

import io.netty.buffer.ByteBuf;
import io.tidemark.protocol.block.BlockPart;
import io.tidemark.protocol.block.Blocks;
import io.tidemark.protocol.message.StreamControl.FetchBlocks;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The open requests of one subscription for blocks, and the division of entries into their parts. */
final class BlockCursor {
  /** A proxy passes a part on when it has all of it, so a smaller one crosses several hosts sooner. */
  private static final int MAX_PART_BYTES = 64 << 10;
  /** Empty parts use no credit, so this bounds the answer to one read. */
  private static final int MAX_PART_COUNT = 256;

  /**
   * What remains of one request.
   *
   * @param isOffsetExact whether {@code fromOffset} is known to be the end of the log at {@code position}
   */
  record Fetch(long fetchId, long position, long endPosition, long fromOffset, boolean isOffsetExact) {}

  /** A part with unretained views of its batches. */
  record Part(BlockPart header, List<ByteBuf> batches, long sizeBytes) {}

  private final Map<Long, Fetch> fetches = new LinkedHashMap<>();

  /** Returns false if {@code request} is invalid, repeats the id of an open one, or exceeds their limit. */
  boolean addFetch(FetchBlocks request) {
    boolean hasRange = request.fromPosition() == FetchBlocks.AT_OFFSET
        || request.fromPosition() >= 0 && request.fromPosition() < request.endPosition();
    return hasRange && request.fromOffset() >= 0 && fetches.size() < FetchBlocks.MAX_OPEN_COUNT
        && fetches.putIfAbsent(request.fetchId(),
            new Fetch(request.fetchId(), request.fromPosition(), request.endPosition(), request.fromOffset(),
                false)) == null;
  }

  void removeFetch(long fetchId) {
    fetches.remove(fetchId);
  }

  /** Returns false if the request of {@code fetch} has been cancelled or has advanced. */
  boolean isOpen(Fetch fetch) {
    return fetch.equals(fetches.get(fetch.fetchId()));
  }

  /** Returns the oldest request whose next entry is visible. */
  @Nullable
  Fetch selectFetch(long visibleOffset, long visiblePosition) {
    for (Fetch fetch : fetches.values()) {
      if (fetch.position() == FetchBlocks.AT_OFFSET
          ? fetch.fromOffset() < visibleOffset
          : fetch.position() < visiblePosition) {
        return fetch;
      }
    }
    return null;
  }

  /** Returns the size of a disk read that covers the block of {@code fetch}, and adjoining requests. */
  int computeReadBytes(Fetch fetch, int maxBytes) {
    if (fetch.position() == FetchBlocks.AT_OFFSET) {
      return Blocks.SIZE_BYTES;
    }
    long endPosition = fetch.endPosition();
    for (Fetch other : fetches.values()) {
      endPosition = other.position() == endPosition ? other.endPosition() : endPosition;
    }
    long limitPosition = fetch.position() + maxBytes;
    return (int) (Math.min(limitPosition, Blocks.findEndPosition(Math.min(endPosition, limitPosition) - 1))
        - fetch.position());
  }

  /**
   * Returns the next parts of {@code fetch}, the last of which may exceed {@code creditBytes}.
   *
   * @param chunks one for each entry, from the one that covers the position of {@code fetch} or holds its offset.
   *        Entries without records may be missing between them
   */
  static List<Part> createParts(Fetch fetch, List<RecordChunk> chunks, long creditBytes) {
    long firstPosition = chunks.getFirst().getSpan().fromPosition();
    boolean isAtOffset = fetch.position() == FetchBlocks.AT_OFFSET;
    long position = isAtOffset ? Blocks.getStartPosition(Blocks.getNumber(firstPosition)) : fetch.position();
    long endPosition = Math.min(chunks.getLast().getSpan().endPosition(),
        isAtOffset ? Blocks.findEndPosition(position) : fetch.endPosition());
    List<Part> parts = new ArrayList<>();
    long remainingBytes = creditBytes;
    int index = 0;
    while (position < endPosition && remainingBytes > 0 && parts.size() < MAX_PART_COUNT) {
      while (index < chunks.size() && chunks.get(index).getSpan().fromPosition() < position) {
        index++;
      }
      Part part = createPart(position, Math.min(endPosition, Blocks.findEndPosition(position)), fetch.fromOffset(),
          chunks, index, position < firstPosition && !fetch.isOffsetExact() || isAtOffset && parts.isEmpty());
      parts.add(part);
      position = part.header().endPosition();
      remainingBytes -= part.sizeBytes();
    }
    return parts;
  }

  /** Advances the open {@code fetch} beyond {@code last}. */
  void recordSent(Fetch fetch, BlockPart last) {
    long endPosition =
        fetch.position() == FetchBlocks.AT_OFFSET ? Blocks.findEndPosition(last.fromPosition()) : fetch.endPosition();
    if (last.endPosition() < endPosition) {
      fetches.put(fetch.fetchId(),
          new Fetch(fetch.fetchId(), last.endPosition(), endPosition, Math.max(fetch.fromOffset(), last.endOffset()),
              last.endOffset() >= fetch.fromOffset()));
    } else {
      fetches.remove(fetch.fetchId());
    }
  }

  /** {@code firstIndex} is that of the first chunk at or after {@code position}, or the number of chunks. */
  private static Part createPart(long position, long maxEndPosition, long fromOffset, List<RecordChunk> chunks,
      int firstIndex, boolean lacksEntries) {
    boolean isAfterChunks = firstIndex == chunks.size();
    long firstOffset = isAfterChunks ? chunks.getLast().endOffset() : chunks.get(firstIndex).firstOffset();
    long previousEpochId =
        isAfterChunks ? chunks.getLast().leaderEpochId() : chunks.get(firstIndex).getSpan().previousLeaderEpochId();
    long endOffset = firstOffset;
    long epochId = previousEpochId;
    long endPosition = maxEndPosition;
    boolean isTrimmed = lacksEntries;
    List<ByteBuf> batches = new ArrayList<>();
    long sizeBytes = 0;
    for (RecordChunk chunk : chunks.subList(firstIndex, chunks.size())) {
      boolean exceedsPart = !batches.isEmpty()
          && (sizeBytes + chunk.batches().readableBytes() > MAX_PART_BYTES || chunk.leaderEpochId() != epochId);
      if (chunk.getSpan().fromPosition() >= endPosition || exceedsPart || chunk.firstOffset() != endOffset) {
        endPosition = Math.min(endPosition, chunk.getSpan().fromPosition());
        break;
      }
      endOffset = chunk.endOffset();
      epochId = chunk.leaderEpochId();
      if (!chunk.batches().isReadable()) {
        continue;
      }
      ByteBuf selected = chunk.batches();
      if (chunk.firstOffset() < fromOffset) {
        long batchOffset = chunk.findBatchOffset(fromOffset);
        if (batchOffset > chunk.firstOffset()) {
          isTrimmed = true;
          firstOffset = batchOffset;
          previousEpochId = epochId;
        }
        if (batchOffset == endOffset) {
          continue;
        }
        selected = chunk.sliceFrom(fromOffset).batches();
      }
      batches.add(selected);
      sizeBytes += selected.readableBytes();
    }
    return new Part(new BlockPart(position, endPosition, firstOffset, endOffset, previousEpochId, epochId, isTrimmed, 0)
        .withChecksum(batches), batches, sizeBytes);
  }
}
