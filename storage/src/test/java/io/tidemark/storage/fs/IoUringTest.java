package io.tidemark.storage.fs;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.storage.fs.FileSystem.OpenOption;
import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class IoUringTest {
  private final RealFileSystem fileSystem = new RealFileSystem();
  private final List<Optional<IOException>> results = new ArrayList<>();

  @TempDir
  private Path directory;
  private Closeable lock;
  private IoUring ring;

  @BeforeEach
  void openRing() throws IOException {
    lock = fileSystem.tryLock(directory.resolve("lock")).orElseThrow();
    try {
      ring = fileSystem.openIoUring(Runnable::run);
    } catch (IOException e) {
      ring = Assumptions.abort(e.getMessage());
    }
  }

  @AfterEach
  void releaseLock() throws IOException {
    lock.close();
  }

  @Test
  void writesMoreBlocksThanItsQueuesHold() throws IOException {
    int blockCount = 5 * IoUring.MAX_WRITE_COUNT;
    byte[] content = new byte[blockCount * FileSystem.BLOCK_BYTES];
    new SplittableRandom(1).nextBytes(content);
    try (IoUring _ = ring; Arena arena = Arena.ofConfined();
        FileHandle file = fileSystem.openFile(directory.resolve("data"), OpenOption.CREATE, OpenOption.DIRECT)) {
      ByteBuffer memory = arena.allocate(content.length, FileSystem.BLOCK_BYTES).asByteBuffer().put(content);
      for (int position = 0; position < content.length; position += FileSystem.BLOCK_BYTES) {
        if (!ring.hasCapacity()) {
          awaitResults(results.size() + 1);
        }
        startWrite(file, memory.slice(position, FileSystem.BLOCK_BYTES), position);
      }
      awaitResults(blockCount);
    }

    assertThat(results).allMatch(Optional::isEmpty);
    assertThat(Arrays.mismatch(Files.readAllBytes(directory.resolve("data")), content)).isEqualTo(-1);
  }

  @Test
  void reportsFailedWriteWithItsPath() throws IOException {
    Path path = Files.createFile(directory.resolve("read-only"));
    try (IoUring _ = ring; FileHandle file = fileSystem.openFile(path)) {
      startWrite(file, ByteBuffer.allocateDirect(1), 0);
      assertThat(results).isEmpty();
      awaitResults(1);
    }

    assertThat(results.getFirst().orElseThrow()).hasMessageContaining(path + ": pwrite failed");
  }

  @Test
  void holdsDirectoryLockUntilClosed() throws IOException {
    try (IoUring _ = ring) {
      lock.close();
      assertThat(fileSystem.tryLock(directory.resolve("lock"))).isEmpty();
    }

    lock = fileSystem.tryLock(directory.resolve("lock")).orElseThrow();
  }

  private void startWrite(FileHandle file, ByteBuffer source, long position) {
    ring.writeDurably(file, source, position, failure -> results.add(Optional.ofNullable(failure)));
  }

  private void awaitResults(int resultCount) {
    while (results.size() < resultCount && !Thread.currentThread().isInterrupted()) {
      ring.completeWrites();
    }
  }
}
