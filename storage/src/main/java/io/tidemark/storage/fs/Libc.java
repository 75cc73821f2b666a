package io.tidemark.storage.fs;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.VarHandle;
import java.nio.charset.Charset;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Locale;

/**
 * The C library's file functions on 64-bit Linux. Unlike {@code FileChannel}, they report the exact errno, offer
 * {@code fallocate}, and do not close the file when the calling thread is interrupted.
 */
@SuppressWarnings("restricted")
enum Libc {
  OPEN, CLOSE, PREAD, PWRITE, LSEEK, FDATASYNC, FSYNC, FTRUNCATE, FALLOCATE, POSIX_FADVISE, FLOCK, FCNTL, MKDIR, RENAME,
  MMAP, MUNMAP, SYSCALL;

  static final int ENOENT = 2;
  static final int EINTR = 4;
  static final int EIO = 5;
  static final int EWOULDBLOCK = 11;
  static final int EACCES = 13;
  static final int EEXIST = 17;
  static final int EINVAL = 22;
  static final int ENFILE = 23;
  static final int EMFILE = 24;
  static final int ENOSPC = 28;
  static final int ENODATA = 61;
  static final int EBADMSG = 74;
  static final int EILSEQ = 84;
  static final int EOPNOTSUPP = 95;
  static final int EUCLEAN = 117;
  static final int EDQUOT = 122;

  private static final Charset PATH_CHARSET = Charset.forName(System.getProperty("sun.jnu.encoding"));

  private static volatile boolean quotaExceeded;

  private final MemorySegment address = Downcall.findFunction(name().toLowerCase(Locale.ROOT));

  /** Calls the function, again after EINTR, and returns its result or the negated errno. */
  long call(long first, long second, long third, long fourth) {
    return call(first, second, third, fourth, 0, 0);
  }

  long call(long first, long second, long third, long fourth, long fifth, long sixth) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment state = arena.allocate(Downcall.STATE_LAYOUT);
      while (true) {
        long register = Downcall.invoke(address, state, first, second, third, fourth, fifth, sixth);
        long result = this == PREAD || this == PWRITE || this == LSEEK || this == MMAP ? register : (int) register;
        int errno = (int) Downcall.ERRNO.get(state, 0L);
        if (result != -1) {
          return result;
        }
        // Linux releases the descriptor even if close is interrupted.
        if (errno != EINTR || this == CLOSE) {
          return -errno;
        }
      }
    }
  }

  /** Like {@link #call}, for a function whose first parameter is a path. */
  long callWithPath(Path path, long second, long third) {
    try (Arena arena = Arena.ofConfined()) {
      return call(encodePath(arena, path), second, third, 0);
    }
  }

  /** Returns the address of {@code path} as a C string, in the charset with which {@code java.nio.file} encodes it. */
  static long encodePath(Arena arena, Path path) {
    return arena.allocateFrom(JAVA_BYTE, (path + "\0").getBytes(PATH_CHARSET)).address();
  }

  /** Returns the text of {@code errno} in the process's locale, as the JDK's exceptions contain it. */
  static String describeErrno(int errno) {
    return Downcall.describeErrno(errno);
  }

  /** Returns whether any call of this process has failed because of a disk quota. */
  static boolean hasExceededQuota() {
    return quotaExceeded;
  }

  private static void recordExceededQuota() {
    quotaExceeded = true;
  }

  /** Returns a result of {@link #call} that is not an errno. */
  long checkResult(long result, Path path) throws IOException {
    if (result >= 0) {
      return result;
    }
    int errno = (int) -result;
    if (errno == EDQUOT) {
      recordExceededQuota();
    }
    String reason = name().toLowerCase(Locale.ROOT) + " failed: " + Downcall.describeErrno(errno);
    throw switch (errno) {
      case ENOENT -> new NoSuchFileException(path.toString(), null, reason);
      case EACCES -> new AccessDeniedException(path.toString(), null, reason);
      case EMFILE, ENFILE -> new OpenFileLimitException(path + ": " + reason);
      case ENOSPC, EDQUOT -> new DiskFullException(path + ": " + reason);
      // Direct I/O reports a medium error as ENODATA and failed integrity data as EILSEQ. File systems report their own
      // failed checks as EBADMSG or EUCLEAN.
      case EIO, ENODATA, EBADMSG, EILSEQ, EUCLEAN ->
          this == PREAD ? new UnreadableBlockException(path + ": " + reason) : new IOException(path + ": " + reason);
      default -> new IOException(path + ": " + reason);
    };
  }

  /**
   * One method handle for all functions, because linking a signature costs startup time. On x86-64 and AArch64 the
   * first six integer or pointer arguments each take one register, and a callee ignores those it does not declare.
   */
  private static final class Downcall {
    static final MemoryLayout STATE_LAYOUT = Linker.Option.captureStateLayout();
    static final VarHandle ERRNO = STATE_LAYOUT.varHandle(MemoryLayout.PathElement.groupElement("errno"));

    private static final long RTLD_DEFAULT = 0;
    private static final MethodHandle HANDLE = Linker.nativeLinker().downcallHandle(
        FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG),
        Linker.Option.captureCallState("errno"));

    /** Resolves like the dynamic linker; the JDK's default lookup would skip a library in {@code LD_PRELOAD}. */
    static MemorySegment findFunction(String name) {
      try (Arena arena = Arena.ofConfined()) {
        MemorySegment dlsym = Linker.nativeLinker().defaultLookup().findOrThrow("dlsym");
        long found =
            invoke(dlsym, arena.allocate(STATE_LAYOUT), RTLD_DEFAULT, arena.allocateFrom(name).address(), 0, 0, 0, 0);
        if (found == 0) {
          throw new IllegalStateException("the C library has no function " + name);
        }
        return MemorySegment.ofAddress(found);
      }
    }

    static String describeErrno(int errno) {
      try (Arena arena = Arena.ofConfined()) {
        long text = invoke(findFunction("strerror"), arena.allocate(STATE_LAYOUT), errno, 0, 0, 0, 0, 0);
        // getString accepts only the standard charsets. ISO-8859-1 preserves each byte.
        String bytes = MemorySegment.ofAddress(text).reinterpret(Long.MAX_VALUE).getString(0, ISO_8859_1);
        return new String(bytes.getBytes(ISO_8859_1), PATH_CHARSET);
      }
    }

    static long invoke(MemorySegment function, MemorySegment state, long first, long second, long third, long fourth,
        long fifth, long sixth) {
      try {
        return (long) HANDLE.invokeExact(function, state, first, second, third, fourth, fifth, sixth);
      } catch (Throwable e) {
        throw new IllegalStateException("the native call of " + function + " failed", e);
      }
    }
  }
}
