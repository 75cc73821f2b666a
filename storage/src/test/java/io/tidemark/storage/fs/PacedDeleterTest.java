package io.tidemark.storage.fs;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(30)
class PacedDeleterTest {
  private static final int STEP_BYTES = PacedDeleter.STEP_BYTES;

  @TempDir
  private Path root;

  @Test
  void freesLargeFileInSteps() throws Exception {
    Path file = createFile("segment", 3 * STEP_BYTES + 5);
    Set<Long> observedSizes = ConcurrentHashMap.newKeySet();
    try (var deleter = new PacedDeleter(root, () -> {
      listDeletedFiles().forEach(deleted -> observedSizes.add(deleted.length()));
      return false;
    })) {
      deleter.start("deleter");
      deleter.deletePath(file);
      assertThat(file).doesNotExist();
      waitUntilFreed();
    }
    assertThat(observedSizes).containsOnly(3L * STEP_BYTES + 5, 2L * STEP_BYTES + 5, STEP_BYTES + 5L, 5L);
  }

  @Test
  void freesEverythingAtOnceWhenSpaceBecomesLow() throws Exception {
    AtomicBoolean isSpaceLow = new AtomicBoolean();
    try (var deleter = new PacedDeleter(root, isSpaceLow::get)) {
      deleter.start("deleter");
      // In steps, these files would take far longer than the test's timeout.
      deleter.deletePath(createFile("first", 10_000L * STEP_BYTES));
      deleter.deletePath(createFile("second", 10_000L * STEP_BYTES));
      assertThat(listDeletedFiles()).hasSize(2);
      isSpaceLow.set(true);
      waitUntilFreed();

      deleter.deletePath(createFile("third", 10_000L * STEP_BYTES));
      assertThat(listDeletedFiles()).isEmpty();
      assertThat(root.resolve("third")).doesNotExist();
    }
  }

  @Test
  void pacesTheRestOfACutOnceSpaceIsNoLongerLow() throws IOException {
    List<Path> files = List.of(createFile("first", 400L << 20), createFile("second", 400L << 20));
    try (var deleter = new PacedDeleter(root, new FreeSpaceMonitor(root, 1L << 30))) {
      deleter.start("deleter");
      deleter.deletePath(files.getFirst());
      assertThat(listDeletedFiles()).isEmpty();
      deleter.deletePath(files.getLast());
      assertThat(listDeletedFiles()).hasSize(1);
    }
  }

  @Test
  void freesFilesThatAnEarlierProcessLeft() throws Exception {
    Files.createDirectory(root.resolve(PacedDeleter.DIRECTORY_NAME));
    createFile(PacedDeleter.DIRECTORY_NAME + "/left", 2 * STEP_BYTES);
    try (var deleter = new PacedDeleter(root, () -> false)) {
      deleter.start("deleter");
      waitUntilFreed();
    }
    assertThat(root.resolve(PacedDeleter.DIRECTORY_NAME)).isEmptyDirectory();
  }

  @Test
  void keepsContentThatAnotherLinkRefersTo() throws Exception {
    Path file = createFile("segment", 2 * STEP_BYTES);
    Path backup = Files.createLink(root.resolve("backup"), file);
    try (var deleter = new PacedDeleter(root, () -> false)) {
      deleter.start("deleter");
      deleter.deletePath(file);
      deleter.deletePath(Files.createSymbolicLink(root.resolve("link"), backup));
      waitUntilFreed();
    }
    assertThat(root.toFile().list()).containsExactly("backup");
    assertThat(backup).hasSize(2 * STEP_BYTES);
  }

  @Test
  void spaceIsLowNearTheConfiguredCapacity() throws IOException {
    createFile("segment", 800L << 20);
    assertThat(new FreeSpaceMonitor(root, 1L << 30).isSpaceLow()).isTrue();
    assertThat(new FreeSpaceMonitor(root, 2L << 30).isSpaceLow()).isFalse();
    assertThat(new FreeSpaceMonitor(root, Long.MAX_VALUE).isSpaceLow()).as("larger than the file system").isTrue();
  }

  private Path createFile(String name, long sizeBytes) throws IOException {
    try (RandomAccessFile file = new RandomAccessFile(root.resolve(name).toFile(), "rw")) {
      file.setLength(sizeBytes);
    }
    return root.resolve(name);
  }

  private List<File> listDeletedFiles() {
    File[] files = root.resolve(PacedDeleter.DIRECTORY_NAME).toFile().listFiles();
    return files == null ? List.of() : List.of(files);
  }

  private void waitUntilFreed() throws InterruptedException {
    while (!listDeletedFiles().isEmpty()) {
      Thread.sleep(5);
    }
  }
}
