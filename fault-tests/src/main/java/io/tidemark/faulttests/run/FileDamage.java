package io.tidemark.faulttests.run;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Bytes of a file that were inverted, and the records of shared segments that depend on them. */
record FileDamage(Path file, long position, byte[] damagedBytes, List<SharedRecord> sharedRecords) {
  private static final int DAMAGED_BYTE_COUNT = 8;
  private static final int MAX_ATTEMPT_COUNT = 10_000;

  /**
   * Damages a file of a stopped node. Each type of file is equally likely, so that small metadata files are hit as
   * often as segments. Zero-filled space is skipped.
   */
  static FileDamage damageRandomFile(Path dataDirectory, RandomGenerator random, Set<Path> excludedFiles)
      throws IOException {
    List<List<Path>> filesByType;
    try (Stream<Path> paths = Files.walk(dataDirectory)) {
      filesByType = List.copyOf(paths.filter(path -> Files.isRegularFile(path) && !getType(path).endsWith("spare"))
          .filter(path -> path.toFile().length() > DAMAGED_BYTE_COUNT && !excludedFiles.contains(path)).sorted()
          .collect(Collectors.groupingBy(FileDamage::getType, TreeMap::new, Collectors.toList())).values());
    }
    List<Path> files = filesByType.get(random.nextInt(filesByType.size()));
    for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
      Path file = files.get(random.nextInt(files.size()));
      long position = random.nextLong(Files.size(file) - DAMAGED_BYTE_COUNT);
      byte[] bytes = readBytes(file, position);
      if (!Arrays.equals(bytes, new byte[DAMAGED_BYTE_COUNT])) {
        List<SharedRecord> sharedRecords = SharedRecord.findDependentRecords(file, position, position + bytes.length);
        for (int index = 0; index < bytes.length; index++) {
          bytes[index] = (byte) ~bytes[index];
        }
        try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
          channel.write(ByteBuffer.wrap(bytes), position);
        }
        return new FileDamage(file, position, bytes, sharedRecords);
      }
    }
    throw new IOException("found only zeros in " + files);
  }

  /**
   * Returns whether an active node no longer depends on the damaged bytes. The file has to be rewritten or deleted,
   * except that a repair of a shared entry writes another file.
   */
  boolean isRepaired() {
    try {
      return !Arrays.equals(readBytes(file, position), damagedBytes)
          || SharedRecord.isSharedFile(file) && SharedRecord.areReplaced(sharedRecords);
    } catch (NoSuchFileException _) {
      // A running node may also have deleted another file while it was examined.
      return Files.notExists(file);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static String getType(Path file) {
    return file.getFileName().toString().replaceAll("\\d", "");
  }

  private static byte[] readBytes(Path file, long position) throws IOException {
    ByteBuffer buffer = ByteBuffer.allocate(DAMAGED_BYTE_COUNT);
    try (FileChannel channel = FileChannel.open(file)) {
      channel.read(buffer, position);
    }
    return buffer.array();
  }
}
