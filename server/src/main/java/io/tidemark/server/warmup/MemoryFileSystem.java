package io.tidemark.server.warmup;

import io.tidemark.storage.fs.FileHandle;
import io.tidemark.storage.fs.FileSystem;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The files of one node on the heap. Unlike other file systems, it is confined to one thread. */
final class MemoryFileSystem implements FileSystem {
  private final long capacityBytes;
  /** A directory has an empty value. */
  private final Map<Path, Optional<MemoryFile>> entries = new HashMap<>();

  MemoryFileSystem(long capacityBytes) {
    this.capacityBytes = capacityBytes;
    entries.put(Path.of("/"), Optional.empty());
  }

  @Override
  public FileHandle openFile(Path file, OpenOption... options) throws IOException {
    if (List.of(options).contains(OpenOption.CREATE)) {
      entries.putIfAbsent(file, Optional.of(new MemoryFile()));
    }
    return getEntry(file).orElseThrow(() -> new IOException(file + " is a directory"));
  }

  @Override
  public void createDirectory(Path directory) {
    entries.putIfAbsent(directory, Optional.empty());
  }

  @Override
  public boolean exists(Path path) {
    return entries.containsKey(path);
  }

  @Override
  public List<String> listDirectory(Path directory) throws IOException {
    if (getEntry(directory).isPresent()) {
      throw new NotDirectoryException(directory.toString());
    }
    return entries.keySet().stream().filter(path -> directory.equals(path.getParent()))
        .map(path -> directory.relativize(path).toString()).sorted().toList();
  }

  @Override
  public void rename(Path source, Path target) throws IOException {
    getEntry(source);
    for (Path path : entries.keySet().stream().filter(candidate -> candidate.startsWith(source)).toList()) {
      entries.put(target.resolve(source.relativize(path)), entries.remove(path));
    }
  }

  @Override
  public void delete(Path path) {
    entries.remove(path);
  }

  @Override
  public void flushDirectory(Path directory) {}

  @Override
  public Optional<Closeable> tryLock(Path file) throws IOException {
    return Optional.of(openFile(file, OpenOption.CREATE));
  }

  @Override
  public long getCapacityBytes(Path directory) {
    return capacityBytes;
  }

  @Override
  public long getFreeBytes(Path directory) {
    return capacityBytes;
  }

  @Override
  public FileStatus getStatus(Path file) {
    return entries.getOrDefault(file, Optional.empty()).map(found -> new FileStatus(found.getSize(), 1))
        .orElse(FileStatus.MISSING);
  }

  private Optional<MemoryFile> getEntry(Path path) throws NoSuchFileException {
    Optional<MemoryFile> entry = entries.get(path);
    if (entry == null) {
      throw new NoSuchFileException(path.toString());
    }
    return entry;
  }

  private static final class MemoryFile implements FileHandle {
    /** Zero from {@code size} on. */
    private byte[] content = new byte[0];
    private int size;

    @Override
    public int read(ByteBuffer target, long position) {
      int length = Math.clamp(size - position, 0, target.remaining());
      target.put(content, (int) Math.min(position, size), length);
      return length;
    }

    @Override
    public void write(ByteBuffer source, long position) {
      allocate(position + source.remaining());
      source.get(content, (int) position, source.remaining());
    }

    @Override
    public void flush() {}

    @Override
    public long getSize() {
      return size;
    }

    @Override
    public void truncate(long newSize) {
      Arrays.fill(content, (int) newSize, size, (byte) 0);
      size = (int) newSize;
    }

    @Override
    public boolean allocate(long newSize) {
      size = Math.max(size, Math.toIntExact(newSize));
      if (size > content.length) {
        content = Arrays.copyOf(content, Math.max(size, 2 * content.length));
      }
      return true;
    }

    @Override
    public void close() {}
  }
}
