package io.tidemark.cli.stream;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;

import io.tidemark.cli.Output;
import java.io.FileDescriptor;
import java.io.FileInputStream;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/** Waits until printed records have left the kernel's buffers, so that a checkpoint may cover them (journal/82). */
final class OutputDelivery {
  private static final int S_IFMT = 0xF000;
  private static final int S_IFIFO = 0x1000;
  private static final int S_IFREG = 0x8000;
  private static final long MIN_PAUSE_NANOS = Duration.ofNanos(20_000).toNanos();
  private static final long MAX_PAUSE_NANOS = Duration.ofMillis(10).toNanos();

  private final Output output;
  private final int fileType;
  /** Its {@code available} method is the FIONREAD ioctl, which Linux answers on either end of a pipe. */
  private final FileInputStream pipe = new FileInputStream(FileDescriptor.out);

  OutputDelivery(Output output) throws IOException {
    this.output = output;
    fileType = (int) Files.getAttribute(Path.of("/dev/stdout"), "unix:mode") & S_IFMT;
  }

  /**
   * Flushes the output. Returns once a file has it on disk, or the reader of a pipe has asked for its last byte.
   *
   * @throws Output.ClosedPipeException if the reader exits before that
   */
  void deliverOutput() throws IOException {
    if (fileType == S_IFIFO) {
      // A reader such as head takes a whole buffer and uses a part. It reads again only if it needs the last record.
      output.flushExceptLastByte();
      waitUntilPipeIsEmpty();
      output.flush();
      waitUntilPipeIsEmpty();
    } else {
      output.flush();
      if (fileType == S_IFREG) {
        FileDescriptor.out.sync();
      }
    }
  }

  private void waitUntilPipeIsEmpty() throws IOException {
    for (long pauseNanos = MIN_PAUSE_NANOS; pipe.available() > 0;) {
      // The reader may empty the pipe and exit between the first check and the poll.
      if (pauseNanos == MAX_PAUSE_NANOS && Poll.isReaderClosed() && pipe.available() > 0) {
        throw new Output.ClosedPipeException(new IOException("the reader closed the pipe"));
      }
      LockSupport.parkNanos(pauseNanos);
      pauseNanos = Math.min(pauseNanos + pauseNanos / 4, MAX_PAUSE_NANOS);
    }
  }

  /** Linked only if a reader is slow or has exited, because linking adds to the start time. */
  private static final class Poll {
    private static final int STDOUT_FILENO = 1;
    private static final int POLLERR = 0x8;
    private static final long POLLFD_BYTES = 8;
    private static final long REVENTS_OFFSET = 6;
    @SuppressWarnings("restricted")
    private static final MethodHandle POLL = Linker.nativeLinker().downcallHandle(
        Linker.nativeLinker().defaultLookup().findOrThrow("poll"),
        FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_LONG, JAVA_INT));

    /** poll(2) reports POLLERR on the write end of a pipe whose read end is closed. */
    static boolean isReaderClosed() throws IOException {
      try (Arena arena = Arena.ofConfined()) {
        MemorySegment descriptor = arena.allocate(POLLFD_BYTES, Integer.BYTES);
        descriptor.set(JAVA_INT, 0, STDOUT_FILENO);
        int readyCount = (int) POLL.invokeExact(descriptor, 1L, 0);
        return readyCount > 0 && (descriptor.get(JAVA_SHORT, REVENTS_OFFSET) & POLLERR) != 0;
      } catch (Throwable e) {
        throw new IOException("cannot poll standard output", e);
      }
    }
  }
}
