package io.tidemark.cli.stream;

import io.tidemark.cli.command.Output;
import io.tidemark.cli.command.StandardOutputCalls;
import java.io.FileDescriptor;
import java.io.FileInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/**
 * Waits until printed records have left the kernel's buffers, so that a checkpoint may cover them
 * (journal/decisions/82-class-archive-and-caveats.md).
 */
final class OutputDelivery {
  private static final int S_IFSOCK = 0xC000;
  private static final int S_IFIFO = 0x1000;
  private static final int S_IFREG = 0x8000;
  private static final long MIN_PAUSE_NANOS = Duration.ofNanos(20_000).toNanos();
  private static final long MAX_PAUSE_NANOS = Duration.ofMillis(10).toNanos();

  private final Output output;
  private final int fileType;
  /** Its {@code available} method is the FIONREAD ioctl, which Linux answers on either end of a pipe. */
  private final FileInputStream pipe = new FileInputStream(FileDescriptor.out);

  OutputDelivery(Output output, CommitMode mode) throws IOException {
    this.output = output;
    fileType = (int) Files.getAttribute(Path.of("/dev/stdout"), "unix:mode") & Output.S_IFMT;
    if (mode == CommitMode.ON_DELIVERY && fileType != S_IFREG && !StandardOutputCalls.isTerminal()) {
      throw new IllegalArgumentException("standard output is " + (fileType == S_IFIFO ? "a pipe, " : "")
          + "not a terminal or a regular file, so --commit cannot tell whether the records are processed; add --exec "
          + "COMMAND to checkpoint after that command succeeds, or pass --commit=on-write to accept their loss");
    }
    if (fileType == S_IFSOCK && !StandardOutputCalls.isUnixSocket()) {
      throw new IllegalArgumentException("--commit cannot tell what the peer of a network socket has read; use "
          + "--exec COMMAND, or run 'consumer checkpoint' once the peer has confirmed the records");
    }
  }

  /**
   * Flushes the output. Returns once a file has it on disk, or the reader of a pipe or socket has asked for its last
   * byte.
   *
   * @throws Output.ClosedPipeException if the reader exits before that
   */
  void deliverOutput() throws IOException {
    if (fileType == S_IFIFO || fileType == S_IFSOCK) {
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
    for (long pauseNanos = MIN_PAUSE_NANOS; getUnreadBytes() > 0;) {
      // The reader may empty the pipe and exit between the first check and the poll.
      if (pauseNanos == MAX_PAUSE_NANOS && StandardOutputCalls.hasError() && getUnreadBytes() > 0) {
        throw new Output.ClosedPipeException(new IOException("the reader closed the pipe"));
      }
      LockSupport.parkNanos(pauseNanos);
      pauseNanos = Math.min(pauseNanos + pauseNanos / 4, MAX_PAUSE_NANOS);
    }
    // Closing a socket discards what it has not read, and sets an error on this end.
    if (fileType == S_IFSOCK && StandardOutputCalls.hasError()) {
      throw new Output.ClosedPipeException(new IOException("the reader closed the socket"));
    }
  }

  private int getUnreadBytes() throws IOException {
    return fileType == S_IFSOCK ? StandardOutputCalls.getSendQueueBytes() : pipe.available();
  }
}
