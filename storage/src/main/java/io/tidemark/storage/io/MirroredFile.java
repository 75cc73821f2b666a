package io.tidemark.storage.io;

import io.tidemark.storage.fs.FileHandle;
import io.tidemark.storage.fs.FileSystem;
import io.tidemark.storage.fs.FileSystem.OpenOption;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Optional;

/**
 * A small value in two blocks that are overwritten in turn, which needs no free space. A write is complete only when
 * both hold it, so neither a torn write nor later damage to one block brings back an older completed value.
 */
public record MirroredFile<T>(FileSystem fileSystem, Path file, FileFormat<T> format) {
  /** Returns the value, now durable in both blocks; empty if the file is missing or both blocks are damaged. */
  public Optional<T> recoverValue() throws IOException {
    if (!fileSystem.exists(file)) {
      return Optional.empty();
    }
    try (FileHandle handle = fileSystem.openFile(file, OpenOption.WRITE, OpenOption.DIRECT)) {
      handle.flush();
      Optional<T> first = format.readBlock(handle, 0, file);
      Optional<T> second = format.readBlock(handle, FileSystem.BLOCK_BYTES, file);
      if (first.isPresent() && !first.equals(second)) {
        writeBlock(handle, FileSystem.BLOCK_BYTES, first.get());
      } else if (first.isEmpty() && second.isPresent()) {
        writeBlock(handle, 0, second.get());
      }
      return first.or(() -> second);
    }
  }

  /** Stores the value. If the file is new, the caller flushes its directory. */
  public void writeValue(T value) throws IOException {
    try (FileHandle handle = fileSystem.openFile(file, OpenOption.CREATE, OpenOption.DIRECT)) {
      writeBlock(handle, 0, value);
      writeBlock(handle, FileSystem.BLOCK_BYTES, value);
    }
  }

  private void writeBlock(FileHandle handle, long position, T value) throws IOException {
    handle.write(ByteBuffer.wrap(format.encodePadded(value, FileSystem.BLOCK_BYTES)), position);
    handle.flush();
  }
}
