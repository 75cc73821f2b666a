package io.tidemark.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import io.tidemark.core.log.Entry;
import io.tidemark.storage.fs.RealFileSystem;
import io.tidemark.storage.io.FileOperations;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Recovery from arbitrarily edited segment files yields a prefix of the log that can be extended. Random bytes would
 * never pass a checksum, so the input is a list of edits to valid files. {@code JAZZER_FUZZ=1} searches for new inputs.
 */
class SegmentRecoveryFuzzTest {
  private static final int ENTRIES_PER_SEGMENT = 4;
  private static final int EDIT_BYTES = 8;
  private static final List<Entry> LOG = RealReplica.createLog(ENTRIES_PER_SEGMENT,
      IntStream.range(0, 3 * ENTRIES_PER_SEGMENT).map(i -> i * 977 % 2000));

  static Stream<byte[]> createInputs() {
    return IntStream.range(0, 30).mapToObj(seed -> {
      byte[] input = new byte[seed % 4 * EDIT_BYTES];
      new SplittableRandom(seed).nextBytes(input);
      return input;
    });
  }

  @MethodSource("createInputs")
  @FuzzTest(maxDuration = "2m")
  void recoversExtensiblePrefix(byte[] input) throws IOException {
    Path root = Files.createTempDirectory("tidemark-fuzz");
    try {
      try (RealReplica replica = new RealReplica(root, true)) {
        replica.writeDurably(store -> LOG.forEach(store::appendEntry));
      }
      int intactSegmentCount = editSegments(root, ByteBuffer.wrap(input));
      try (RealReplica replica = new RealReplica(root, true)) {
        int entryCount = (int) replica.getRecoveredLog().tail().getIndex();
        assertThat(entryCount).isGreaterThanOrEqualTo(intactSegmentCount * ENTRIES_PER_SEGMENT);
        assertThat(replica.readRange(1, entryCount)).isEqualTo(LOG.subList(0, entryCount));
        replica.writeDurably(store -> LOG.subList(entryCount, LOG.size()).forEach(store::appendEntry));
      }
      try (RealReplica replica = new RealReplica(root, true)) {
        assertThat(replica.getRecoveredLog().tail().getIndex()).isEqualTo(LOG.size());
        assertThat(replica.readRange(1, LOG.size())).isEqualTo(LOG);
      }
    } finally {
      FileOperations.deleteRecursively(new RealFileSystem(), root);
    }
  }

  /** Applies the edits and returns the number of leading segments that none of them touched. */
  private static int editSegments(Path root, ByteBuffer edits) throws IOException {
    List<Path> files;
    try (Stream<Path> paths = Files.walk(root)) {
      files = paths.filter(path -> path.toString().endsWith(".segment")).sorted().toList();
    }
    List<byte[]> originals = new ArrayList<>();
    for (Path file : files) {
      originals.add(Files.readAllBytes(file));
    }
    int intactSegmentCount = files.size();
    while (edits.remaining() >= EDIT_BYTES) {
      int target = Byte.toUnsignedInt(edits.get()) % files.size();
      applyEdit(files.get(target), originals, edits);
      intactSegmentCount = Math.min(intactSegmentCount, target);
    }
    return intactSegmentCount;
  }

  private static void applyEdit(Path file, List<byte[]> originals, ByteBuffer edit) throws IOException {
    int kind = Byte.toUnsignedInt(edit.get());
    byte[] content = Files.exists(file) ? Files.readAllBytes(file) : new byte[0];
    int position = edit.getChar() % (content.length + 1);
    int length = edit.getChar() % (content.length - position + 1);
    int argument = edit.getChar();
    switch (kind % 6) {
      case 0 -> content = Arrays.copyOf(content, argument % (2 * content.length + 1));
      case 1 -> Arrays.fill(content, position, position + length, (byte) argument);
      case 2 -> {
        byte[] source = originals.get(kind / 6 % originals.size());
        int sourcePosition = argument % source.length;
        System.arraycopy(source, sourcePosition, content, position, Math.min(length, source.length - sourcePosition));
      }
      case 3 -> content = originals.get(argument % originals.size());
      default -> Arrays.fill(content, position, Math.min(position + 1, content.length), (byte) argument);
    }
    Files.write(file, content);
    if (kind % 6 == 5 && kind > 200) {
      Files.delete(file);
    }
  }
}
