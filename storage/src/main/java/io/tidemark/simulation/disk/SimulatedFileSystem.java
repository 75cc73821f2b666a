package io.tidemark.simulation.disk;

import io.tidemark.storage.fs.DiskFullException;
import io.tidemark.storage.fs.FileHandle;
import io.tidemark.storage.fs.FileSystem;
import io.tidemark.storage.fs.UnreadableBlockException;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One host's disk in memory, as unreliable as {@link FileSystem} permits. The seed decides every fault's outcome. Not
 * thread-safe. After {@link #killProcess} or {@link #losePower} the caller discards the old process's tasks.
 */
public final class SimulatedFileSystem implements FileSystem {
  private static final long DEFAULT_CAPACITY_BYTES = 1L << 40;
  private static final long NEVER = Long.MAX_VALUE;

  /** A copy of the whole disk. */
  public static final class Image {
    private final DirectoryInode root;

    private Image(DirectoryInode root) {
      this.root = root;
    }
  }

  private final RandomGenerator random;
  private final Set<Inode> lockedFiles = new HashSet<>();
  private DirectoryInode root = new DirectoryInode();
  private long capacityBytes = DEFAULT_CAPACITY_BYTES;
  private boolean capacityIsQuota;
  private boolean allocationDisabled;
  private long processNumber;
  private long operationCount;
  private long crashOperationCount = NEVER;
  private boolean crashed;
  private boolean nextFlushFails;
  private long flushCount;
  private int openHandleCount;

  public SimulatedFileSystem(long seed) {
    random = new SplittableRandom(seed);
  }

  /** Invalidates all handles and locks and cancels the pending faults. Unflushed changes stay visible and unflushed. */
  public void killProcess() {
    processNumber++;
    lockedFiles.clear();
    openHandleCount = 0;
    crashed = false;
    cancelFaults();
  }

  /** Cancels the crash and the flush failure that have not happened yet. */
  public void cancelFaults() {
    crashOperationCount = NEVER;
    nextFlushFails = false;
  }

  /** Kills the process and keeps none, all or a random subset of the unflushed sectors, sizes and directory changes. */
  public void losePower() {
    killProcess();
    double survivalProbability = List.of(0.0, 0.0, 0.5, 0.9, 1.0).get(random.nextInt(5));
    root.losePower(() -> random.nextDouble() < survivalProbability);
  }

  /** Lets {@code count} more changing operations succeed; then every operation fails until the process is killed. */
  public void crashAfterOperations(long count) {
    crashOperationCount = operationCount + count;
  }

  /** Returns whether the point that {@link #crashAfterOperations} set was reached. */
  public boolean hasCrashed() {
    return crashed;
  }

  /** Returns the number of changing operations so far, flushes included. */
  public long getOperationCount() {
    return operationCount;
  }

  public int getOpenHandleCount() {
    return openHandleCount;
  }

  /** Returns the number of flushes of files and directories so far. */
  public long getFlushCount() {
    return flushCount;
  }

  /** Fails the next flush of a file or directory. A file loses some of its unflushed sectors; reads still show them. */
  public void failNextFlush() {
    nextFlushFails = true;
  }

  /** Sets the size of the disk. At or below {@link #getUsedBytes}, every operation that needs space fails. */
  public void setCapacityBytes(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  /** Like {@link #setCapacityBytes}, for a user's disk quota, which {@link #getFreeBytes} does not show. */
  public void setQuotaBytes(long quotaBytes) {
    capacityBytes = quotaBytes;
    capacityIsQuota = true;
  }

  /** Behaves from now on like a file system without fallocate. */
  void disableAllocation() {
    allocationDisabled = true;
  }

  public long getUsedBytes() {
    return root.getUsedBytes();
  }

  /** Returns the space that the files would take on a file system that allocates whole blocks. */
  public long getAllocatedBytes() {
    return listFiles().stream().mapToLong(file -> Math.ceilDiv(getFileSize(file), BLOCK_BYTES) * BLOCK_BYTES).sum();
  }

  /** Inverts a random bit of the byte at {@code position}, which is within the file. */
  public void flipBit(Path file, long position) {
    Objects.checkIndex(position, getFileSize(file));
    getExistingFile(file).flipBit((int) position, random.nextInt(Byte.SIZE));
  }

  /** Like {@link #flipBit} for a flushed file, but the page cache keeps the intact content. */
  public void flipBitOnDevice(Path file, long position) {
    getExistingFile(file).flipBitOnDevice(Math.toIntExact(position));
  }

  /** Fails every read of the block that contains {@code position}, until a write replaces the whole block. */
  public void markUnreadable(Path file, long position) {
    markUnreadable(file, position, Integer.MAX_VALUE);
  }

  /** Like {@link #markUnreadable(Path, long)}, but the block is readable again after {@code readCount} reads. */
  public void markUnreadable(Path file, long position, int readCount) {
    getExistingFile(file).getUnreadableBlocks().put(position / BLOCK_BYTES, readCount);
  }

  public long getFileSize(Path file) {
    return getExistingFile(file).getSize();
  }

  /**
   * Returns the flushed content of a file, valid until the next operation and not to be changed. Empty unless the file
   * and its ancestors have durable directory entries; an unflushed rename does not count against them.
   */
  public Optional<ByteBuffer> readDurable(Path file) {
    return findDurableInode(file) instanceof FileInode durable ? Optional.of(durable.readDurable()) : Optional.empty();
  }

  /** Returns whether a power loss would leave {@code content} at {@code position} of a file below the directory. */
  public boolean containsDurably(Path directory, long position, ByteBuffer content) {
    Inode inode = findDurableInode(directory);
    return inode != null && inode.containsDurably(position, content);
  }

  /** Returns the absolute paths of all files, in a fixed order. */
  public List<Path> listFiles() {
    List<Path> files = new ArrayList<>();
    collectFiles(Path.of("/"), root, files);
    return files;
  }

  /** Copies the visible state, like an atomic snapshot of the volume. */
  public Image copyImage() {
    return new Image(root.copyInode());
  }

  /** Kills the process and replaces the disk's content. */
  public void restoreImage(Image image) {
    killProcess();
    root = image.root.copyInode();
  }

  /** Kills the process and empties the disk. */
  public void erase() {
    restoreImage(new Image(new DirectoryInode()));
  }

  @Override
  public FileHandle openFile(Path file, OpenOption... options) throws IOException {
    List<OpenOption> optionList = List.of(options);
    if (optionList.contains(OpenOption.CREATE) && !exists(file)) {
      createInode(file, new FileInode());
    }
    if (!(getInode(file) instanceof FileInode inode)) {
      throw new IOException(file + " is a directory");
    }
    boolean writable = optionList.contains(OpenOption.CREATE) || optionList.contains(OpenOption.WRITE);
    boolean direct = optionList.contains(OpenOption.DIRECT);
    if (writable && direct || optionList.contains(OpenOption.UNCACHED)) {
      inode.evictCleanSectors();
    }
    openHandleCount++;
    return new Handle(file, inode, writable, direct);
  }

  @Override
  public void createDirectory(Path directory) throws IOException {
    if (!exists(directory)) {
      createInode(directory, new DirectoryInode());
    } else if (getInode(directory) instanceof FileInode) {
      throw new FileAlreadyExistsException(directory.toString());
    }
  }

  @Override
  public boolean exists(Path path) throws IOException {
    checkRunning();
    return findInode(path) != null;
  }

  @Override
  public List<String> listDirectory(Path directory) throws IOException {
    return List.copyOf(getDirectory(directory).getEntries().keySet());
  }

  @Override
  public void rename(Path source, Path target) throws IOException {
    Inode inode = getInode(source);
    if (getParent(source) != getParent(target)) {
      throw new UnsupportedOperationException("a rename between directories is not simulated: " + source);
    }
    checkRemovable(target);
    countOperation();
    getParent(source).changeEntry(getName(source), getName(target), inode);
  }

  @Override
  public void delete(Path path) throws IOException {
    if (exists(path)) {
      checkRemovable(path);
      countOperation();
      getParent(path).changeEntry(getName(path), null, getInode(path));
    }
  }

  @Override
  public void flushDirectory(Path directory) throws IOException {
    DirectoryInode inode = getDirectory(directory);
    startFlush(directory, () -> {});
    inode.flush();
  }

  @Override
  public Optional<Closeable> tryLock(Path file) throws IOException {
    openFile(file, OpenOption.CREATE).close();
    Inode inode = getInode(file);
    long owner = processNumber;
    return !lockedFiles.add(inode) ? Optional.empty() : Optional.of(() -> {
      if (owner == processNumber) {
        lockedFiles.remove(inode);
      }
    });
  }

  @Override
  public long getCapacityBytes(Path directory) {
    return capacityBytes;
  }

  @Override
  public long getFreeBytes(Path directory) {
    return capacityIsQuota ? DEFAULT_CAPACITY_BYTES : getWritableBytes();
  }

  @Override
  public boolean hasCapacity(Path directory, long sizeBytes) {
    return getWritableBytes() >= sizeBytes;
  }

  private long getWritableBytes() {
    return capacityBytes == DEFAULT_CAPACITY_BYTES ? capacityBytes : Math.max(0, capacityBytes - getUsedBytes());
  }

  @Override
  public FileStatus getStatus(Path file) throws IOException {
    checkRunning();
    return findInode(file) instanceof FileInode inode ? new FileStatus(inode.getSize(), 1) : FileStatus.MISSING;
  }

  private void createInode(Path path, Inode inode) throws IOException {
    DirectoryInode parent = getParent(path);
    countOperation();
    checkSpace(path, 1);
    parent.changeEntry(null, getName(path), inode);
  }

  private void startFlush(Path path, Runnable onFailure) throws IOException {
    countOperation();
    flushCount++;
    if (nextFlushFails) {
      nextFlushFails = false;
      onFailure.run();
      throw new IOException(path + ": simulated flush failure");
    }
  }

  private void countOperation() throws IOException {
    crashed |= operationCount >= crashOperationCount;
    checkRunning();
    operationCount++;
  }

  private void checkRunning() throws IOException {
    if (crashed) {
      throw new IOException("simulated crash after operation " + operationCount);
    }
  }

  private void checkSpace(Path path, long addedBytes) throws DiskFullException {
    if (addedBytes > 0 && capacityBytes != DEFAULT_CAPACITY_BYTES && getUsedBytes() + addedBytes > capacityBytes) {
      throw new DiskFullException(path + ": no space left on the simulated disk of " + capacityBytes + " bytes");
    }
  }

  private void checkRemovable(Path path) throws DirectoryNotEmptyException {
    if (findInode(path) instanceof DirectoryInode directory && !directory.getEntries().isEmpty()) {
      throw new DirectoryNotEmptyException(path.toString());
    }
  }

  private @Nullable Inode findInode(Path path) {
    Inode inode = root;
    for (Path name : path) {
      inode = inode instanceof DirectoryInode directory ? directory.getEntries().get(name.toString()) : null;
    }
    return inode;
  }

  private @Nullable Inode findDurableInode(Path path) {
    Inode inode = root;
    for (Path name : path) {
      inode = inode instanceof DirectoryInode directory ? directory.findDurableEntry(name.toString()) : null;
    }
    return inode;
  }

  private Inode getInode(Path path) throws IOException {
    checkRunning();
    Inode inode = findInode(path);
    if (inode == null) {
      throw new NoSuchFileException(path.toString());
    }
    return inode;
  }

  private FileInode getExistingFile(Path file) {
    if (findInode(file) instanceof FileInode inode) {
      return inode;
    }
    throw new IllegalArgumentException(file + " is not a file");
  }

  private DirectoryInode getDirectory(Path path) throws IOException {
    if (getInode(path) instanceof DirectoryInode directory) {
      return directory;
    }
    throw new NotDirectoryException(path.toString());
  }

  private DirectoryInode getParent(Path path) throws IOException {
    return path.getParent() == null ? root : getDirectory(path.getParent());
  }

  private static String getName(Path path) {
    return path.getFileName().toString();
  }

  private static void collectFiles(Path path, Inode inode, List<Path> files) {
    if (inode instanceof DirectoryInode directory) {
      directory.getEntries().forEach((name, child) -> collectFiles(path.resolve(name), child, files));
    } else {
      files.add(path);
    }
  }

  private final class Handle implements FileHandle {
    private final long owner = processNumber;
    private final Path path;
    private final FileInode inode;
    private final boolean writable;
    private final boolean direct;
    private boolean closed;

    Handle(Path path, FileInode inode, boolean writable, boolean direct) {
      this.path = path;
      this.inode = inode;
      this.writable = writable;
      this.direct = direct;
    }

    @Override
    public int read(ByteBuffer target, long position) throws IOException {
      checkOpen();
      checkAlignment(target, position);
      long endPosition = Math.min(position + target.remaining(), inode.getSize());
      Long block = inode.getUnreadableBlocks().ceilingKey(position / BLOCK_BYTES);
      if (block != null && block * BLOCK_BYTES < endPosition) {
        inode.getUnreadableBlocks().computeIfPresent(block, (_, count) -> count > 1 ? count - 1 : null);
        throw new UnreadableBlockException(path + ": simulated read error at position " + position);
      }
      return inode.read(target, position);
    }

    @Override
    public void write(ByteBuffer source, long position) throws IOException {
      checkAlignment(source, position);
      startChange(position + source.remaining());
      inode.getUnreadableBlocks().keySet().removeIf(
          block -> block * BLOCK_BYTES >= position && (block + 1) * BLOCK_BYTES <= position + source.remaining());
      inode.write(source, Math.toIntExact(position));
    }

    @Override
    public void flush() throws IOException {
      checkOpen();
      startFlush(path, () -> inode.failFlush(random::nextBoolean));
      inode.flush();
    }

    @Override
    public long getSize() throws IOException {
      checkOpen();
      return inode.getSize();
    }

    @Override
    public void truncate(long size) throws IOException {
      startChange(size);
      inode.setSize(Math.toIntExact(size));
    }

    @Override
    public boolean allocate(long size) throws IOException {
      if (allocationDisabled) {
        return false;
      }
      startChange(size);
      inode.setSize(Math.max(inode.getSize(), Math.toIntExact(size)));
      return true;
    }

    @Override
    public void close() {
      if (!closed && owner == processNumber) {
        openHandleCount--;
      }
      closed = true;
    }

    private void startChange(long endPosition) throws IOException {
      checkOpen();
      if (!writable) {
        throw new IllegalStateException(path + " is not open for writing");
      }
      countOperation();
      checkSpace(path, endPosition - inode.getSize());
    }

    private void checkOpen() throws IOException {
      checkRunning();
      if (closed || owner != processNumber) {
        throw new IOException("the handle of " + path + " is closed");
      }
    }

    private void checkAlignment(ByteBuffer buffer, long position) {
      if (direct && (position % BLOCK_BYTES != 0 || buffer.remaining() % BLOCK_BYTES != 0)) {
        throw new IllegalArgumentException(
            "direct I/O on " + path + " with position=" + position + ", length=" + buffer.remaining());
      }
    }
  }
}
