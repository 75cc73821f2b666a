package io.tidemark.storage.segment;

import io.tidemark.core.log.Entry;
import io.tidemark.storage.fs.FileHandle;
import io.tidemark.storage.fs.FileSystem.OpenOption;
import io.tidemark.storage.io.BlockWriter;
import io.tidemark.storage.io.FileOperations;
import io.tidemark.storage.io.StorageContext;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Writes entries of the shared segments into the space that their own segments have reserved. It runs on the write
 * queue, because a frame may share a block with the end of the log.
 */
public record SegmentWriteBack(StorageContext context, LogDirectory directory) {
  /** Durably writes the entries, which are in ascending order. Those of deleted or lost segments are left out. */
  public void writeEntries(List<Entry> entries) throws IOException {
    Map<Segment, List<Entry>> entriesBySegment = new LinkedHashMap<>();
    for (Entry entry : entries) {
      Segment segment = directory.findSegment(entry.getIndex());
      // An outdated file of epochs can bring back truncated entries, which must not overwrite a later segment.
      if (segment != null && entry.header().term() >= segment.getStart().position().term()
          && entry.header().bytePosition() >= segment.getStart().bytePosition()) {
        entriesBySegment.computeIfAbsent(segment, _ -> new ArrayList<>()).add(entry);
      }
    }
    for (Map.Entry<Segment, List<Entry>> group : entriesBySegment.entrySet()) {
      try {
        writeFrames(group.getKey(), group.getValue());
      } catch (NoSuchFileException _) {
        // The maintenance queue has deleted the segment meanwhile, or a repair must fetch all of it.
      }
    }
  }

  private void writeFrames(Segment segment, List<Entry> entries) throws IOException {
    Path path = directory.getPath(segment);
    FileOperations.unshareFile(context.fileSystem(), path);
    try (FileHandle file = context.fileSystem().openFile(path, OpenOption.WRITE, OpenOption.DIRECT)) {
      Optional<Integer> salt =
          segment.getKnownSalt().isPresent() ? segment.getKnownSalt() : segment.readSalt(file, path);
      if (salt.isEmpty()) {
        return;
      }
      List<ByteBuffer> parts = new ArrayList<>();
      int first = 0;
      for (int next = 1; next <= entries.size(); next++) {
        Segment.encodeFrame(entries.get(next - 1), salt.get(), parts);
        if (next == entries.size() || entries.get(next).getIndex() != entries.get(next - 1).getIndex() + 1) {
          long position = segment.getFilePosition(entries.get(first).header().getTailBefore());
          // The other frames in an unreadable block stay damaged when it is replaced.
          BlockWriter.createForRepair(file, context.allocator(), position, () -> {}).overwriteBytes(parts);
          parts.clear();
          first = next;
        }
      }
      file.flush();
    }
  }
}
