package io.tidemark.server.read;

import io.tidemark.transport.FileSlice;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/** Prototype: copies each push into a file in memory. Sockets refer to its pages, so none is ever overwritten. */
final class TailFiles {
  private static final int FILE_BYTES = 4 << 20;
  private static final int FILE_COUNT = 64;
  private final Deque<FileChannel> files = new ArrayDeque<>();
  private long position = FILE_BYTES;

  List<RecordChunk> moveToFile(List<RecordChunk> chunks) {
    try {
      if (position >= FILE_BYTES) {
        files.add(FileChannel.open(Files.createTempFile(Path.of("/dev/shm"), "tidemark-tail", ""),
            StandardOpenOption.READ, StandardOpenOption.WRITE, StandardOpenOption.DELETE_ON_CLOSE));
        position = 0;
        if (files.size() > FILE_COUNT) {
          files.removeFirst().close();
        }
      }
      int length = (int) files.getLast()
          .write(chunks.stream().map(chunk -> chunk.batches().nioBuffer()).toArray(ByteBuffer[]::new));
      RecordChunk.releaseAll(chunks);
      position += length;
      return List.of(new RecordChunk(chunks.getFirst().firstOffset(), chunks.getLast().endOffset(),
          new FileSlice(files.getLast(), position - length, length)));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
