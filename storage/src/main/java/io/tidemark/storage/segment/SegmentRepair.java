package io.tidemark.storage.segment;

import io.tidemark.core.log.Entry;
import io.tidemark.core.log.LogTail;
import io.tidemark.storage.fs.FileHandle;
import io.tidemark.storage.fs.FileSystem;
import io.tidemark.storage.fs.FileSystem.OpenOption;
import io.tidemark.storage.io.BlockWriter;
import io.tidemark.storage.io.StorageContext;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongConsumer;
import java.util.random.RandomGenerator;

/**
 * Rewrites committed frames in place, recreating a segment's file and header as needed. It runs on the write queue,
 * because a frame may share a block with the end of the log.
 *
 * @param onUnreadableBlock receives the first index of a segment in which frames next to the rewritten ones or to the
 *        header may have been erased
 */
public record SegmentRepair(StorageContext context, LogDirectory directory, RandomGenerator saltGenerator,
    LongConsumer onUnreadableBlock) {
  /** Durably rewrites those of the consecutive entries that are within the log that ends at {@code tail}. */
  public void rewriteEntries(List<Entry> entries, LogTail tail) throws IOException {
    Map<Segment, List<Entry>> entriesBySegment = new LinkedHashMap<>();
    for (Entry entry : entries) {
      if (entry.getIndex() > tail.getIndex()) {
        break;
      }
      if (entry.header().startsSegment()) {
        directory.addSegment(new Segment(entry.header().getTailBefore()));
      }
      Segment segment = directory.findSegment(entry.getIndex());
      if (segment != null) {
        entriesBySegment.computeIfAbsent(segment, _ -> new ArrayList<>()).add(entry);
      }
    }
    for (Map.Entry<Segment, List<Entry>> group : entriesBySegment.entrySet()) {
      rewriteFrames(group.getKey(), group.getValue());
    }
    context.fileSystem().flushDirectory(directory.getPath());
  }

  private void rewriteFrames(Segment segment, List<Entry> entries) throws IOException {
    Path path = directory.getPath(segment);
    Runnable reportSegment = () -> onUnreadableBlock.accept(segment.getStartIndex() + 1);
    try (FileHandle file = context.fileSystem().openFile(path, OpenOption.CREATE, OpenOption.DIRECT)) {
      if (segment.readSalt(file, path).isEmpty()) {
        int salt = chooseSalt(segment, file, entries.getFirst());
        BlockWriter.createForRepair(file, context.allocator(), 0, reportSegment)
            .overwriteBytes(List.of(segment.encodeHeader(salt)));
        segment.setSalt(salt);
      }
      List<ByteBuffer> parts = new ArrayList<>();
      entries.forEach(entry -> Segment.encodeFrame(entry, segment.getKnownSalt().orElseThrow(), parts));
      long position = segment.getFilePosition(entries.getFirst().header().getTailBefore());
      BlockWriter.createForRepair(file, context.allocator(), position, reportSegment).overwriteBytes(parts);
      file.flush();
    }
    entries.forEach(entry -> segment.getCommittedTerms().addPosition(entry.header().getTailAfter().position()));
  }

  /** Prefers the old salt, which keeps the other frames valid. A stored frame and its original reveal it. */
  private int chooseSalt(Segment segment, FileHandle file, Entry entry) throws IOException {
    Optional<Integer> knownSalt = segment.getKnownSalt();
    if (knownSalt.isPresent()) {
      return knownSalt.get();
    }
    ByteBuffer block = ByteBuffer.allocate(FileSystem.BLOCK_BYTES);
    boolean firstFrameStored = entry.getIndex() == segment.getStartIndex() + 1
        && file.readOrZeroFill(block, 0) >= Segment.HEADER_BYTES + Integer.BYTES;
    return firstFrameStored ? block.getInt(Segment.HEADER_BYTES) ^ entry.frame().getInt(0) : saltGenerator.nextInt();
  }
}
