package io.tidemark.storage.fs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.tidemark.storage.fs.FileSystem.OpenOption;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import org.assertj.core.data.Offset;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The native calls keep the contract of the interface. */
class RealFileSystemTest {
  private final FileSystem fileSystem = new RealFileSystem();

  @TempDir
  Path directory;

  @Test
  void countsOwnFilesAndFreeSpaceAsCapacity() throws IOException {
    // Sparse files change the directory's size without changing the free space, which other processes also use.
    FileStore store = Files.getFileStore(directory);
    long occupiedBytes = store.getTotalSpace() - store.getUsableSpace();
    Offset<Long> tolerance = Offset.offset(Math.max(occupiedBytes / 4, 64 << 20));
    Path link = Files.createSymbolicLink(directory.resolve("link"), Files.createDirectory(directory.resolve("data")));
    assertThat(store.getTotalSpace() - fileSystem.getCapacityBytes(link)).isCloseTo(occupiedBytes, tolerance);

    Path segment = Files.createDirectories(link.resolve("logs/1")).resolve("0.segment");
    try (FileHandle file = fileSystem.openFile(segment, OpenOption.CREATE)) {
      file.truncate(occupiedBytes / 4 * 3);
    }

    assertThat(store.getTotalSpace() - fileSystem.getCapacityBytes(link)).isCloseTo(occupiedBytes / 4, tolerance);
  }

  @Test
  void readsDirectlyUpToUnalignedEndOfFile() throws IOException {
    try (FileHandle file = fileSystem.openFile(directory.resolve("a"), OpenOption.CREATE, OpenOption.DIRECT)) {
      file.write(ByteBuffer.allocate(8192).put(4999, (byte) 7), 0);
      file.truncate(5000);
      file.flush();
      ByteBuffer content = ByteBuffer.allocateDirect(16_384);

      assertThat(file.read(content, 0)).isEqualTo(5000);
      assertThat(content.get(4999)).isEqualTo((byte) 7);
      assertThat(file.getSize()).isEqualTo(5000);
    }
  }

  @Test
  void fallsBackToPageCacheWhenDirectTransferIsRefused() throws IOException {
    try (FileHandle file = fileSystem.openFile(directory.resolve("a"), OpenOption.CREATE, OpenOption.DIRECT)) {
      // An unaligned length causes the same EINVAL as a file system without direct I/O.
      file.write(StandardCharsets.US_ASCII.encode("text"), 0);
    }
    assertThat(directory.resolve("a")).hasContent("text");
  }

  @Test
  void writesToRenamedFileAfterDirectTransferIsRefused() throws IOException {
    try (FileHandle file = fileSystem.openFile(directory.resolve("a"), OpenOption.CREATE, OpenOption.DIRECT)) {
      fileSystem.rename(directory.resolve("a"), directory.resolve("b"));
      file.write(StandardCharsets.US_ASCII.encode("text"), 0);
    }
    assertThat(directory.resolve("b")).hasContent("text");
    assertThat(directory.resolve("a")).doesNotExist();
  }

  @Test
  void keepsFileOpenOnInterruptedThread() throws IOException {
    try (FileHandle file = fileSystem.openFile(directory.resolve("a"), OpenOption.CREATE)) {
      Thread.currentThread().interrupt();
      try {
        file.write(ByteBuffer.allocate(10), 0);
        file.flush();
      } finally {
        assertThat(Thread.interrupted()).isTrue();
      }
      assertThat(file.read(ByteBuffer.allocate(20), 0)).isEqualTo(10);
    }
  }

  @Test
  void findsRoomAgainAfterAQuotaErrorAndLeavesNoFile() throws IOException {
    assertThatIOException().isThrownBy(() -> Libc.PWRITE.checkResult(-Libc.EDQUOT, directory))
        .isInstanceOf(DiskFullException.class);

    assertThat(fileSystem.hasCapacity(directory, 1 << 20)).isTrue();
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void distinguishesMissingFileAndFullDisk() {
    Path missing = directory.resolve("missing");
    assertThatIOException().isThrownBy(() -> fileSystem.openFile(missing)).isInstanceOf(NoSuchFileException.class)
        .withMessageContaining(missing.toString());
    assertThatIOException().isThrownBy(() -> Libc.PWRITE.checkResult(-Libc.ENOSPC, missing))
        .isInstanceOf(DiskFullException.class);
  }
}
