package io.tidemark.storage.fs;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.ref.Reference;
import java.nio.ByteBuffer;
import java.nio.file.Path;

/** A file descriptor. If the file system refuses O_DIRECT, at open or at a transfer, it uses the page cache. */
final class RealFileHandle implements FileHandle {
  static final int O_RDONLY = 0;
  static final int O_RDWR = 2;
  static final int O_CREAT = 0x40;
  static final int O_DIRECT = System.getProperty("os.arch").equals("aarch64") ? 0x10000 : 0x4000;
  static final int O_TMPFILE = System.getProperty("os.arch").equals("aarch64") ? 0x404000 : 0x410000;

  private static final int O_CLOEXEC = 0x80000;
  private static final int OWNER_READ_WRITE_GROUP_READ = 0b110_100_000;
  private static final int F_SETFL = 4;
  private static final int SEEK_END = 2;
  private static final int POSIX_FADV_DONTNEED = 4;
  private static final int LOCK_EX_NB = 2 | 4;

  private final Path path;
  private final Runnable onDirectIoRefused;
  private int flags;
  private long descriptor;

  RealFileHandle(Path path, int flags, Runnable onDirectIoRefused) throws IOException {
    this.path = path;
    this.flags = flags;
    this.onDirectIoRefused = onDirectIoRefused;
    long result = openDescriptor();
    if (clearRefusedDirectFlag(result)) {
      result = openDescriptor();
    }
    descriptor = Libc.OPEN.checkResult(result, path);
  }

  @Override
  public int read(ByteBuffer target, long position) throws IOException {
    return transfer(Libc.PREAD, target, position);
  }

  @Override
  public void write(ByteBuffer source, long position) throws IOException {
    transfer(Libc.PWRITE, source, position);
    if (source.hasRemaining()) {
      checkWriteResult(0, source);
    }
  }

  @Override
  public void flush() throws IOException {
    callChecked(Libc.FDATASYNC, 0, 0);
  }

  @Override
  public long getSize() throws IOException {
    return callChecked(Libc.LSEEK, 0, SEEK_END);
  }

  @Override
  public void truncate(long size) throws IOException {
    callChecked(Libc.FTRUNCATE, size, 0);
  }

  @Override
  public boolean allocate(long size) throws IOException {
    long result = Libc.FALLOCATE.call(descriptor, 0, 0, size);
    return result != -Libc.EOPNOTSUPP && Libc.FALLOCATE.checkResult(result, path) == 0;
  }

  @Override
  public void close() throws IOException {
    if (descriptor >= 0) {
      long result = Libc.CLOSE.call(descriptor, 0, 0, 0);
      descriptor = -1;
      Libc.CLOSE.checkResult(result, path);
    }
  }

  /** A file system that answers EINVAL, such as a read-only image, has nothing to flush. */
  void flushMetadata() throws IOException {
    long result = Libc.FSYNC.call(descriptor, 0, 0, 0);
    if (result != -Libc.EINVAL) {
      Libc.FSYNC.checkResult(result, path);
    }
  }

  /** Allocates {@code size} bytes, and returns whether a disk quota has prevented that. */
  boolean exceedsQuota(long size) {
    return Libc.FALLOCATE.call(descriptor, 0, 0, size) == -Libc.EDQUOT;
  }

  boolean tryLock() throws IOException {
    long result = Libc.FLOCK.call(descriptor, LOCK_EX_NB, 0, 0);
    return result != -Libc.EWOULDBLOCK && Libc.FLOCK.checkResult(result, path) == 0;
  }

  /** Evicts the file's clean pages, which include those whose writeback failed. */
  void evictCachedPages() {
    Libc.POSIX_FADVISE.call(descriptor, 0, 0, POSIX_FADV_DONTNEED);
  }

  int getDescriptor() {
    return (int) descriptor;
  }

  /** Fails unless {@code result}, a byte count or a negated errno, shows that a part of {@code source} was written. */
  void checkWriteResult(long result, ByteBuffer source) throws IOException {
    if (Libc.PWRITE.checkResult(result, path) == 0) {
      throw new IOException(path + ": pwrite made no progress with " + source.remaining() + " bytes remaining");
    }
  }

  boolean isDirect() {
    return (flags & O_DIRECT) != 0;
  }

  private int transfer(Libc function, ByteBuffer buffer, long position) throws IOException {
    MemorySegment memory = MemorySegment.ofBuffer(buffer);
    int count;
    if (memory.isNative() && (!isDirect() || memory.address() % FileSystem.BLOCK_BYTES == 0)) {
      try {
        count = transferNative(function, memory, position);
      } finally {
        Reference.reachabilityFence(buffer);
      }
    } else {
      try (Arena arena = Arena.ofConfined()) {
        MemorySegment copy = arena.allocate(memory.byteSize(), FileSystem.BLOCK_BYTES);
        count = transferNative(function, function == Libc.PWRITE ? copy.copyFrom(memory) : copy, position);
        if (function == Libc.PREAD) {
          memory.copyFrom(copy.asSlice(0, count));
        }
      }
    }
    buffer.position(buffer.position() + count);
    return count;
  }

  private int transferNative(Libc function, MemorySegment memory, long position) throws IOException {
    int total = 0;
    while (total < memory.byteSize()) {
      long result = function.call(descriptor, memory.address() + total, memory.byteSize() - total, position + total);
      if (clearRefusedDirectFlag(result)) {
        // The path may name another file by now, so the descriptor is changed and not reopened.
        callChecked(Libc.FCNTL, F_SETFL, flags);
        evictCachedPages();
        continue;
      }
      total += (int) function.checkResult(result, path);
      // A direct read stops within a block only at the end of the file, and cannot continue from there.
      if (result == 0 || function == Libc.PREAD && isDirect() && total % FileSystem.BLOCK_BYTES != 0) {
        break;
      }
    }
    return total;
  }

  private boolean clearRefusedDirectFlag(long result) {
    if (result != -Libc.EINVAL || !isDirect()) {
      return false;
    }
    flags &= ~O_DIRECT;
    onDirectIoRefused.run();
    return true;
  }

  private long openDescriptor() {
    return Libc.OPEN.callWithPath(path, flags | O_CLOEXEC, OWNER_READ_WRITE_GROUP_READ);
  }

  private long callChecked(Libc function, long second, long third) throws IOException {
    return function.checkResult(function.call(descriptor, second, third, 0), path);
  }
}
