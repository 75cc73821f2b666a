package io.tidemark.cli.command;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/** Linux system calls on standard output. Linking adds to the start time, so a pipe with a fast reader uses none. */
public final class StandardOutputCalls {
  private static final int STDOUT_FILENO = 1;
  private static final int POLLERR = 0x8;
  private static final int POLLHUP = 0x10;
  private static final long POLLFD_BYTES = 8;
  private static final long REVENTS_OFFSET = 6;
  private static final long SIOCOUTQ = 0x5411;
  private static final int SOL_SOCKET = 1;
  private static final int SO_DOMAIN = 39;
  private static final int AF_UNIX = 1;
  private static final MethodHandle POLL =
      linkFunction("poll", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_LONG, JAVA_INT));
  private static final MethodHandle IOCTL = linkFunction("ioctl",
      FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, ADDRESS), Linker.Option.firstVariadicArg(2));
  private static final MethodHandle GETSOCKOPT =
      linkFunction("getsockopt", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT, ADDRESS, ADDRESS));
  private static final MethodHandle ISATTY = linkFunction("isatty", FunctionDescriptor.of(JAVA_INT, JAVA_INT));

  private StandardOutputCalls() {}

  /** poll(2) reports POLLERR if a pipe's read end is closed, or a Unix socket's peer closed with unread data. */
  public static boolean hasError() throws IOException {
    return hasEvent(POLLERR);
  }

  /** Returns whether standard output is a pipe or socket that its reader has closed. */
  public static boolean isReaderClosed() throws IOException {
    return hasEvent(POLLERR | POLLHUP);
  }

  public static boolean isTerminal() throws IOException {
    return callFunction(ISATTY, STDOUT_FILENO) == 1;
  }

  private static boolean hasEvent(int eventMask) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment descriptor = arena.allocate(POLLFD_BYTES, Integer.BYTES);
      descriptor.set(JAVA_INT, 0, STDOUT_FILENO);
      return callFunction(POLL, descriptor, 1L, 0) > 0 && (descriptor.get(JAVA_SHORT, REVENTS_OFFSET) & eventMask) != 0;
    }
  }

  /** Returns 0 once the peer of a Unix socket has read everything. */
  public static int getSendQueueBytes() throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment byteCount = arena.allocate(JAVA_INT);
      callFunction(IOCTL, STDOUT_FILENO, SIOCOUTQ, byteCount);
      return byteCount.get(JAVA_INT, 0);
    }
  }

  public static boolean isUnixSocket() throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment domain = arena.allocate(JAVA_INT);
      callFunction(GETSOCKOPT, STDOUT_FILENO, SOL_SOCKET, SO_DOMAIN, domain,
          arena.allocateFrom(JAVA_INT, Integer.BYTES));
      return domain.get(JAVA_INT, 0) == AF_UNIX;
    }
  }

  private static int callFunction(MethodHandle function, Object... arguments) throws IOException {
    int result;
    try {
      result = (int) function.invokeWithArguments(arguments);
    } catch (Throwable e) {
      throw new IOException("cannot query standard output", e);
    }
    if (result < 0) {
      throw new IOException("a query of standard output returned " + result);
    }
    return result;
  }

  @SuppressWarnings("restricted")
  private static MethodHandle linkFunction(String name, FunctionDescriptor descriptor, Linker.Option... options) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor, options);
  }
}
