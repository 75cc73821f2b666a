package io.tidemark.simulation.cluster;

import io.tidemark.simulation.disk.SimulatedFileSystem;
import io.tidemark.storage.fs.FileHandle;
import io.tidemark.storage.fs.FileSystem;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Objects;

/** What {@link SimulatedNode#damageFile} does. */
public enum FileDamage {
  DELETED, TRUNCATED, BLOCK_ZEROED;

  void damageFile(SimulatedFileSystem fileSystem, Path file, int position) {
    int sizeBytes = (int) fileSystem.getFileSize(file);
    try (FileHandle handle = fileSystem.openFile(file, FileSystem.OpenOption.WRITE)) {
      switch (this) {
        case DELETED -> fileSystem.delete(file);
        case TRUNCATED -> handle.truncate(position);
        case BLOCK_ZEROED ->
            handle.write(ByteBuffer.allocate(Math.min(sizeBytes - position, FileSystem.BLOCK_BYTES)), position);
      }
      handle.flush();
      fileSystem.flushDirectory(Objects.requireNonNull(file.getParent()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
