package io.tidemark.bench.fault;

import io.tidemark.bench.workload.WeightedSampler;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Measures, copies, deletes and damages directory trees. */
public final class DirectoryTrees {
  private static final int CORRUPTED_BYTES = 16;
  private static final int MAX_CORRUPTION_ATTEMPTS = 10_000;
  /** A spare segment waits for reuse, so damage to it would test nothing. */
  private static final String SPARE_SUFFIX = ".spare";

  private DirectoryTrees() {}

  /** Returns the total size of the files under {@code root}, which a running node may be changing. */
  public static long measureBytes(Path root) throws IOException {
    return listFileSizes(root).values().stream().mapToLong(Long::longValue).sum();
  }

  /** Deletes {@code root} and its content, if it exists. */
  public static void delete(Path root) throws IOException {
    if (Files.exists(root)) {
      for (Path path : listPaths(root).reversed()) {
        Files.delete(path);
      }
    }
  }

  public static void copy(Path source, Path destination) throws IOException {
    for (Path path : listPaths(source)) {
      Files.copy(path, destination.resolve(source.relativize(path)));
    }
  }

  /** Inverts a few bytes at a random position that is not zero-filled, and returns a description of the position. */
  static String corruptRandomBytes(Path root, RandomGenerator random) throws IOException {
    List<Map.Entry<Path, Long>> files = listFileSizes(root).entrySet().stream()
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

  private static List<Path> listPaths(Path root) throws IOException {
    try (Stream<Path> paths = Files.walk(root)) {
      return paths.toList();
    }
  }

  private static SortedMap<Path, Long> listFileSizes(Path root) throws IOException {
    SortedMap<Path, Long> sizes = new TreeMap<>();
    Files.walkFileTree(root, new SimpleFileVisitor<>() {
      @Override
      public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
        sizes.put(file, attributes.size());
        return FileVisitResult.CONTINUE;
      }

      @Override
      public FileVisitResult visitFileFailed(Path file, IOException error) throws IOException {
        return error instanceof NoSuchFileException ? FileVisitResult.CONTINUE : super.visitFileFailed(file, error);
      }
    });
    return sizes;
  }
}
