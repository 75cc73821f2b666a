package io.tidemark.storage.io;

import io.tidemark.storage.fs.FileSystem;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;

/** A checksummed file that holds one value and is replaced atomically. Its methods block. */
public final class ValueFile<T> {
  private final FileSystem fileSystem;
  private final Path file;
  private final FileFormat<T> format;

  /** {@code magic} is four ASCII letters that identify the kind of file. */
  public ValueFile(FileSystem fileSystem, Path file, String magic, Class<T> type) {
    this.fileSystem = fileSystem;
    this.file = file;
    format = new FileFormat<>(magic, type);
  }

  /** Returns the value; empty if the file is missing or damaged. */
  public Optional<T> readValue() throws IOException {
    return format.readFile(fileSystem, file);
  }

  /** Durably removes the value. */
  public void deleteValue() throws IOException {
    fileSystem.delete(file);
    fileSystem.flushDirectory(file.resolveSibling(""));
  }

  /** Durably replaces the value. */
  public void writeValue(T value) throws IOException {
    format.writeFile(fileSystem, file, value);
  }
}
