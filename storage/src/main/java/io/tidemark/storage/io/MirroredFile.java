package io.tidemark.storage.io;

import io.tidemark.storage.fs.FileHandle;
import io.tidemark.storage.fs.FileSystem;
import io.tidemark.storage.fs.FileSystem.OpenOption;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Optional;

/**
 * A small value in two copies that are overwritten in turn, which needs no free space. A write is complete only when
 * both hold it, so neither a torn write nor later damage to one copy brings back an older completed value.
 *
 * @param copyBytes the size of each copy, a multiple of the block size
 */
public record MirroredFile<T>(FileSystem fileSystem, Path file, FileFormat<T> format, int copyBytes) {
  /** Uses one block for each copy. */
  public MirroredFile(FileSystem fileSystem, Path file, FileFormat<T> format) {
    this(fileSystem, file, format, FileSystem.BLOCK_BYTES);
  }

  /** Returns the value, now durable in both blocks; empty if the file is missing or both blocks are damaged. */
  public Optional<T> recoverValue() throws IOException {
    if (!fileSystem.exists(file)) {
      return Optional.empty();
    }
    try (FileHandle handle = fileSystem.openFile(file, OpenOption.WRITE, OpenOption.DIRECT)) {
      handle.flush();
      Optional<T> first = readCopy(handle, 0);
      Optional<T> second = readCopy(handle, copyBytes);
      if (first.isPresent() && !first.equals(second)) {
        writeCopy(handle, copyBytes, first.get());
      } else if (first.isEmpty() && second.isPresent()) {
        writeCopy(handle, 0, second.get());
      }
      return first.or(() -> second);
    }
  }

  /** Returns the copy that is written first, unless it is damaged. Repairs nothing. */
  public Optional<T> readFirstCopy() throws IOException {
    try (FileHandle handle = fileSystem.openFile(file, OpenOption.DIRECT)) {
      return readCopy(handle, 0);
    }
  }

  /** Stores the value. If the file is new, the caller flushes its directory. */
  public void writeValue(T value) throws IOException {
    try (FileHandle handle = fileSystem.openFile(file, OpenOption.CREATE, OpenOption.DIRECT)) {
      writeCopy(handle, 0, value);
      writeCopy(handle, copyBytes, value);
    }
  }

  private Optional<T> readCopy(FileHandle handle, long position) throws IOException {
    ByteBuffer copy = ByteBuffer.allocate(copyBytes);
    handle.readOrZeroFill(copy, position);
    return format.decode(copy.array(), file);
  }

  private void writeCopy(FileHandle handle, long position, T value) throws IOException {
    handle.write(ByteBuffer.wrap(format.encodePadded(value, copyBytes)), position);
    handle.flush();
  }
}
