package io.tidemark.bench.fault;

import io.tidemark.bench.cluster.DirectoryTrees;
import io.tidemark.bench.workload.WeightedSampler;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
/** Damages the files of a node. */
final class FileCorruption {
  private static final int CORRUPTED_BYTES = 16;
  private static final int MAX_CORRUPTION_ATTEMPTS = 10_000;
  /** A spare segment waits for reuse, so damage to it would test nothing. */
  private static final String SPARE_SUFFIX = ".spare";

  private FileCorruption() {}

  /** Inverts a few bytes at a random position that is not zero-filled, and returns a description of the position. */
  static String corruptRandomBytes(Path root, RandomGenerator random) throws IOException {
    List<Map.Entry<Path, Long>> files = DirectoryTrees.listFileSizes(root).entrySet().stream()
        .filter(file -> file.getValue() >= CORRUPTED_BYTES && !file.getKey().toString().endsWith(SPARE_SUFFIX))
        .toList();
    WeightedSampler sampler = new WeightedSampler(files.stream().mapToDouble(Map.Entry::getValue).toArray());
    byte[] bytes = new byte[CORRUPTED_BYTES];
    for (int attempt = 0; attempt < MAX_CORRUPTION_ATTEMPTS && !files.isEmpty(); attempt++) {
      Path path = files.get(sampler.drawIndex(random)).getKey();
      try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
        long position = random.nextLong(file.length() - CORRUPTED_BYTES + 1);
        file.seek(position);
        file.readFully(bytes);
        if (!Arrays.equals(bytes, new byte[CORRUPTED_BYTES])) {
          for (int index = 0; index < bytes.length; index++) {
            bytes[index] = (byte) ~bytes[index];
          }
          file.seek(position);
          file.write(bytes);
          return root.relativize(path) + " at byte " + position;
        }
      }
    }
    throw new IOException("found no data to corrupt under " + root);
  }
}
