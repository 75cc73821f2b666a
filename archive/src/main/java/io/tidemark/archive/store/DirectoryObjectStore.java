package io.tidemark.archive.store;

import java.io.IOException;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Objects as files below a directory, which all nodes must share. */
final class DirectoryObjectStore extends PooledObjectStore {
  private static final String TEMPORARY_PREFIX = ".";

  /** The JDK copies a heap buffer through a direct one of the same size, which it keeps for each thread. */
  private static final int MAX_TRANSFER_BYTES = 256 << 10;

  /** No write takes this long, so the node that began an older temporary file was killed. */
  private static final Duration TEMPORARY_FILE_TIMEOUT = Duration.ofHours(1);
  private static final Pattern TEMPORARY_NAME = Pattern.compile("\\.[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}");

  /** The temporary files that listings have shown. The next write deletes the old ones, so a reader changes nothing. */
  private final Set<Path> temporaryFiles = ConcurrentHashMap.newKeySet();
  private final Path root;

  /** Shared by the stores of one root. No thread uses a directory before its creator has flushed the parent. */
  private final Object directoryLock;

  DirectoryObjectStore(String uri, CallPool pool) {
    super(uri, pool);
    root = Path.of(URI.create(uri));
    directoryLock = pool;
  }

  @Override
  public CompletableFuture<Void> putObject(String key, List<byte[]> parts) {
    return submitWrite(key, () -> {
      Path file = root.resolve(key);
      Path directory = Objects.requireNonNull(file.getParent());
      // A renamed or unmounted root must stay absent, so that it can return. Only a marker creates it.
      synchronized (directoryLock) {
        createDirectories(directory, key.startsWith(MARKER_DIRECTORY + "/") ? root.getRoot() : root);
      }
      Path temporary = directory.resolve(TEMPORARY_PREFIX + UUID.randomUUID());
      try {
        writeFile(temporary, parts);
        Files.move(temporary, file, StandardCopyOption.ATOMIC_MOVE);
      } finally {
        Files.deleteIfExists(temporary);
      }
      flushDirectory(directory);
      deleteAbandonedFiles();
    });
  }

  @Override
  public CompletableFuture<byte[]> readObject(String key, int position, int maxBytes) {
    return submitRead(key, () -> {
      try (FileChannel channel = FileChannel.open(root.resolve(key))) {
        try {
          return readBytes(channel, position, maxBytes);
        } catch (ClosedChannelException e) {
          throw e;
        } catch (IOException e) {
          throw new UnreadableContentException(e.toString());
        }
      }
    });
  }

  @Override
  void readMarker() throws IOException {
    try (Stream<Path> markers = Files.list(root.resolve(MARKER_DIRECTORY))) {
      Files.readAllBytes(markers.filter(path -> !String.valueOf(path.getFileName()).startsWith(TEMPORARY_PREFIX))
          .findFirst().orElseThrow());
    } catch (NoSuchFileException e) {
      throw new IOException("the file is unreadable, and the store has no marker", e);
    }
  }

  private static byte[] readBytes(FileChannel channel, int position, int maxBytes) throws IOException {
    ByteBuffer buffer = ByteBuffer.allocate(Math.clamp(channel.size() - position, 0, maxBytes));
    while (buffer.position() < buffer.capacity()) {
      buffer.limit(Math.min(buffer.capacity(), buffer.position() + MAX_TRANSFER_BYTES));
      if (channel.read(buffer, (long) position + buffer.position()) < 0) {
        throw new IOException("the file was truncated during the read");
      }
    }
    return buffer.array();
  }

  @Override
  public CompletableFuture<List<String>> listNames(String directory, String afterName, int maxCount) {
    return submitCall(directory, () -> {
      TreeSet<String> names = new TreeSet<>();
      try (Stream<Path> paths = Files.list(root.resolve(directory))) {
        paths.forEach(path -> {
          String name = String.valueOf(path.getFileName());
          if (name.startsWith(TEMPORARY_PREFIX)) {
            if (TEMPORARY_NAME.matcher(name).matches()) {
              temporaryFiles.add(path);
            }
          } else if (name.compareTo(afterName) > 0 && names.add(name) && names.size() > maxCount) {
            names.pollLast();
          }
        });
      } catch (NoSuchFileException | NotDirectoryException _) {
        return List.of();
      }
      return List.copyOf(names);
    });
  }

  @Override
  public CompletableFuture<Void> deleteObject(String key) {
    return submitWrite(key, () -> Files.deleteIfExists(root.resolve(key)));
  }

  /** Without the root, the file system is probably not mounted, which says nothing about the object. */
  @Override
  ArchiveException translateFailure(String key, Exception cause) {
    if (!(cause instanceof NoSuchFileException)) {
      return new ArchiveException(ArchiveException.Kind.UNAVAILABLE, getUri(), key, cause.toString());
    }
    return Files.isDirectory(root)
        ? new ArchiveException(ArchiveException.Kind.MISSING, getUri(), key, "")
        : new ArchiveException(ArchiveException.Kind.UNAVAILABLE, getUri(), key,
            "the archive's directory " + root + " does not exist; mount it, or move it back");
  }

  private void deleteAbandonedFiles() {
    for (Path file : List.copyOf(temporaryFiles)) {
      temporaryFiles.remove(file);
      try {
        if (Files.getLastModifiedTime(file).toInstant().isBefore(Instant.now().minus(TEMPORARY_FILE_TIMEOUT))) {
          Files.delete(file);
        }
      } catch (IOException _) {
        // Its write has ended, or the next listing shows it again.
      }
    }
  }

  private static void writeFile(Path file, List<byte[]> parts) throws IOException {
    try (FileChannel channel = FileChannel.open(file, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE)) {
      for (byte[] part : parts) {
        for (int position = 0; position < part.length;) {
          position +=
              channel.write(ByteBuffer.wrap(part, position, Math.min(MAX_TRANSFER_BYTES, part.length - position)));
        }
      }
      channel.force(false);
    }
  }

  /** Creates the missing directories below {@code base}. */
  private static void createDirectories(Path directory, Path base) throws IOException {
    Path parent = directory.getParent();
    if (parent != null && !directory.equals(base) && !Files.isDirectory(directory)) {
      createDirectories(parent, base);
      try {
        Files.createDirectory(directory);
      } catch (FileAlreadyExistsException _) {
        // Another node has created it.
      }
      flushDirectory(parent);
    }
  }

  private static void flushDirectory(Path directory) throws IOException {
    try (FileChannel channel = FileChannel.open(directory)) {
      channel.force(true);
    }
  }
}
