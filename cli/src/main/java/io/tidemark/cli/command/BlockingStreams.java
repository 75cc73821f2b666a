package io.tidemark.cli.command;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.ReadableByteChannel;
import java.nio.channels.WritableByteChannel;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/** Waits for a standard stream that another process has made non-blocking. The JDK cannot poll or reset it. */
public final class BlockingStreams {
  private static final long RETRY_DELAY_NANOS = Duration.ofMillis(1).toNanos();

  private BlockingStreams() {}

  /**
   * Reads at least one byte into {@code target}, which has room, or returns -1 at the end. A channel reports EAGAIN
   * as a count of 0, whereas a stream reports it only by a text that depends on the locale.
   */
  public static int readBytes(ReadableByteChannel channel, ByteBuffer target) throws IOException {
    while (true) {
      int byteCount = channel.read(target);
      if (byteCount != 0) {
        return byteCount;
      }
      LockSupport.parkNanos(RETRY_DELAY_NANOS);
    }
  }

  /** Returns a stream that waits while standard output is full. Only its {@code channel} reports a partial write. */
  public static OutputStream createOutput(WritableByteChannel channel) {
    return new OutputStream() {
      @Override
      public void write(int value) throws IOException {
        write(new byte[]{(byte) value}, 0, 1);
      }

      @Override
      public void write(byte[] bytes, int start, int length) throws IOException {
        ByteBuffer remaining = ByteBuffer.wrap(bytes, start, length);
        while (remaining.hasRemaining()) {
          if (writeBytes(channel, remaining) == 0) {
            LockSupport.parkNanos(RETRY_DELAY_NANOS);
          }
        }
      }
    };
  }

  private static int writeBytes(WritableByteChannel channel, ByteBuffer source) throws IOException {
    try {
      return channel.write(source);
    } catch (IOException e) {
      // The exception has no errno, and the text of EPIPE depends on the locale.
      if (StandardOutputCalls.isReaderClosed()) {
        throw new Output.ClosedPipeException(e);
      }
      throw e;
    }
  }
}
