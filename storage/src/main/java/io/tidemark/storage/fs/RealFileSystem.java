package io.tidemark.storage.fs;

import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileStore;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The file system of a Linux host on x86-64 or AArch64. */
public final class RealFileSystem implements FileSystem {
  private static final Logger LOGGER = LoggerFactory.getLogger(RealFileSystem.class);
  private static final int OWNER_ALL_GROUP_READ_SEARCH = 0b111_101_000;

  private final AtomicBoolean directIo;
  private final @Nullable PacedDeleter deleter;
  private volatile @Nullable RealFileHandle lastLock;

  /** Creates a file system that uses O_DIRECT. */
  public RealFileSystem() {
    this(true);
  }

  /** Creates a file system that uses the page cache for all files unless {@code directIo} is set. */
  public RealFileSystem(boolean directIo) {
    this(directIo, null);
  }

  /** Creates a file system that deletes through {@code deleter}, if there is one. */
  public RealFileSystem(boolean directIo, @Nullable PacedDeleter deleter) {
    String platform = System.getProperty("os.name") + "/" + System.getProperty("os.arch");
    if (!Set.of("Linux/amd64", "Linux/aarch64").contains(platform)) {
      throw new UnsupportedOperationException("a node needs Linux on amd64 or aarch64, but this is " + platform);
    }
    this.directIo = new AtomicBoolean(directIo);
    this.deleter = deleter;
  }

  @Override
  public FileHandle openFile(Path file, OpenOption... options) throws IOException {
    int flags = RealFileHandle.O_RDONLY;
    for (OpenOption option : options) {
      flags |= switch (option) {
        case WRITE -> RealFileHandle.O_RDWR;
        case CREATE -> RealFileHandle.O_RDWR | RealFileHandle.O_CREAT;
        case DIRECT -> directIo.get() ? RealFileHandle.O_DIRECT : 0;
        case UNCACHED -> 0;
      };
    }
    RealFileHandle handle = openHandle(file, flags);
    boolean needsDeviceContent = List.of(options).contains(OpenOption.UNCACHED)
        || (flags & RealFileHandle.O_RDWR) != 0 && List.of(options).contains(OpenOption.DIRECT);
    if (needsDeviceContent && !handle.isDirect()) {
      handle.evictCachedPages();
    }
    return handle;
  }

  @Override
  public void createDirectory(Path directory) throws IOException {
    long result = Libc.MKDIR.callWithPath(directory, OWNER_ALL_GROUP_READ_SEARCH, 0);
    if (result != -Libc.EEXIST || !Files.isDirectory(directory)) {
      Libc.MKDIR.checkResult(result, directory);
    }
  }

  @Override
  public boolean exists(Path path) {
    // A path whose status cannot be read must not pass as missing, which would be taken for lost data.
    return !Files.notExists(path);
  }

  @Override
  public Optional<DirectoryIdentity> identifyDirectory(Path directory) throws IOException {
    createDirectory(directory);
    Path machineIdFile = Path.of("/etc/machine-id");
    return Optional.of(new DirectoryIdentity(
        Files.readAttributes(directory, BasicFileAttributes.class).creationTime().to(TimeUnit.NANOSECONDS),
        Files.isReadable(machineIdFile) ? Files.readString(machineIdFile).strip() : ""));
  }

  @Override
  public FileStatus getStatus(Path file) throws IOException {
    try {
      Map<String, Object> attributes = Files.readAttributes(file, "unix:size,nlink");
      return new FileStatus((Long) Objects.requireNonNull(attributes.get("size")),
          (Integer) Objects.requireNonNull(attributes.get("nlink")));
    } catch (NoSuchFileException _) {
      return FileStatus.MISSING;
    }
  }

  @Override
  public List<String> listDirectory(Path directory) throws IOException {
    try (Stream<Path> entries = Files.list(directory)) {
      return entries.map(entry -> entry.getFileName().toString()).sorted().toList();
    }
  }

  @Override
  public void rename(Path source, Path target) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      long targetAddress = Libc.encodePath(arena, target);
      Libc.RENAME.checkResult(Libc.RENAME.callWithPath(source, targetAddress, 0), source);
    }
  }

  @Override
  public void delete(Path path) throws IOException {
    if (deleter == null) {
      Files.deleteIfExists(path);
    } else {
      deleter.deletePath(path);
    }
  }

  @Override
  public void flushDirectory(Path directory) throws IOException {
    try (RealFileHandle handle = openHandle(directory, RealFileHandle.O_RDONLY)) {
      handle.flushMetadata();
    }
  }

  @Override
  public Optional<Closeable> tryLock(Path file) throws IOException {
    RealFileHandle handle = openHandle(file, RealFileHandle.O_RDWR | RealFileHandle.O_CREAT);
    boolean locked = false;
    try {
      locked = handle.tryLock();
      lastLock = locked ? handle : lastLock;
      return locked ? Optional.of(handle) : Optional.empty();
    } finally {
      if (!locked) {
        handle.close();
      }
    }
  }

  /** Opens an io_uring for {@code eventLoop}. The caller holds the lock of the last successful {@link #tryLock}. */
  public IoUring openIoUring(Executor eventLoop) throws IOException {
    return new IoUring(Objects.requireNonNull(lastLock), eventLoop);
  }

  @Override
  public long getCapacityBytes(Path directory) throws IOException {
    FileStore store = Files.getFileStore(directory);
    // A sparse or compressed file occupies less than its size.
    return Math.min(store.getTotalSpace(), store.getUsableSpace() + measureDirectoryBytes(directory));
  }

  @Override
  public long getFreeBytes(Path directory) {
    return directory.toFile().getUsableSpace();
  }

  /**
   * statvfs omits the quotas of users and groups, so a trial allocation tests them. It briefly takes space from other
   * writes, and therefore runs only once a quota is known to exist.
   */
  @Override
  public boolean hasCapacity(Path directory, long sizeBytes) throws IOException {
    return getFreeBytes(directory) >= sizeBytes && !(Libc.hasExceededQuota() && exceedsQuota(directory, sizeBytes));
  }

  private boolean exceedsQuota(Path directory, long sizeBytes) {
    try (RealFileHandle file = openHandle(directory, RealFileHandle.O_RDWR | RealFileHandle.O_TMPFILE)) {
      return file.exceedsQuota(sizeBytes);
    } catch (IOException e) {
      // Without O_TMPFILE, the quota is unknown.
      return e instanceof DiskFullException;
    }
  }

  /** Returns the total size of the files under {@code directory}, which may change meanwhile. */
  static long measureDirectoryBytes(Path directory) throws IOException {
    var sizeCounter = new SimpleFileVisitor<Path>() {
      long totalBytes;

      @Override
      public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
        totalBytes += attributes.size();
        return FileVisitResult.CONTINUE;
      }

      // A directory that this user cannot read, such as lost+found, holds no space that the node can reuse.
      @Override
      public FileVisitResult visitFileFailed(Path file, IOException cause) throws IOException {
        return cause instanceof AccessDeniedException || cause instanceof NoSuchFileException ? FileVisitResult.CONTINUE
            : super.visitFileFailed(file, cause);
      }
    };
    Files.walkFileTree(directory.toRealPath(), sizeCounter);
    return sizeCounter.totalBytes;
  }

  private RealFileHandle openHandle(Path path, int flags) throws IOException {
    return new RealFileHandle(path, flags, () -> {
      if (directIo.getAndSet(false)) {
        LOGGER.warn("The file system of {} refuses O_DIRECT; continuing with the page cache", path);
      }
    });
  }
}
