package io.tidemark.server.metadata;

import io.tidemark.storage.fs.FileHandle;
import io.tidemark.storage.fs.FileSystem;
import io.tidemark.storage.io.StorageContext;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Tests whether the data directory's disk completes a flush, which an idle replica cannot tell. */
public final class DiskProbe {
  private final StorageContext storage;
  private final Path file;
  private final Executor eventLoop;
  private CompletableFuture<String> result = CompletableFuture.completedFuture("");

  public DiskProbe(StorageContext storage, Path dataDirectory, Executor eventLoop) {
    this.storage = storage;
    this.eventLoop = eventLoop;
    file = dataDirectory.resolve("disk-probe");
  }

  /**
   * Completes with the I/O error, or an empty string. Called and completed on {@code eventLoop}. Concurrent calls share
   * one flush, so a hung disk blocks one thread.
   */
  public CompletableFuture<String> probeDisk() {
    if (result.isDone()) {
      result = CompletableFuture.supplyAsync(this::flushFile, storage.writeExecutor())
          .whenCompleteAsync((_, _) -> {}, eventLoop);
    }
    return result;
  }

  private String flushFile() {
    try {
      try (FileHandle handle = storage.fileSystem().openFile(file, FileSystem.OpenOption.CREATE)) {
        handle.write(ByteBuffer.allocate(1), 0);
        handle.flush();
      }
      storage.fileSystem().delete(file);
      return "";
    } catch (IOException e) {
      return e.toString();
    }
  }
}
