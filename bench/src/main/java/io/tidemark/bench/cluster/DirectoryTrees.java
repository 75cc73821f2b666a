package io.tidemark.bench.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Measures, copies and deletes directory trees. */
public final class DirectoryTrees {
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

  /** Copies the directory of a paused process, whose threads may still be finishing their system calls. */
  public static void copyWhenUnchanged(Path source, Path destination) throws IOException {
    while (true) {
      SortedMap<Path, Long> sizes = listFileSizes(source);
      try {
        copy(source, destination);
        if (sizes.equals(listFileSizes(source))) {
          return;
        }
      } catch (NoSuchFileException | UncheckedIOException e) {
        if (sizes.equals(listFileSizes(source))) {
          throw e;
        }
      }
      delete(destination);
    }
  }

  private static List<Path> listPaths(Path root) throws IOException {
    try (Stream<Path> paths = Files.walk(root)) {
      return paths.toList();
    }
  }

  /** Returns the size of each file under {@code root}, which a running node may be changing. */
  public static SortedMap<Path, Long> listFileSizes(Path root) throws IOException {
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
