package io.tidemark.cli;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.WritableByteChannel;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/** Waits for a standard stream that another process has made non-blocking. The JDK cannot poll or reset it. */
public final class BlockingStreams {
  private static final long RETRY_DELAY_NANOS = Duration.ofMillis(1).toNanos();
  /** The JDK reports EAGAIN only by its text. */
  private static final String EAGAIN_MESSAGE = "Resource temporarily unavailable";

  private BlockingStreams() {}

  /** Like {@link InputStream#read(byte[], int, int)}, but waits while a non-blocking {@code input} is empty. */
  public static int readBytes(InputStream input, byte[] buffer, int start, int length) throws IOException {
    while (true) {
      try {
        return input.read(buffer, start, length);
      } catch (IOException e) {
        if (!String.valueOf(e.getMessage()).contains(EAGAIN_MESSAGE)) {
          throw e;
        }
        LockSupport.parkNanos(RETRY_DELAY_NANOS);
      }
    }
  }

  /** Returns a stream that waits while {@code channel} is full. Unlike a stream, a channel reports a partial write. */
  static OutputStream createOutput(WritableByteChannel channel) {
    return new OutputStream() {
      @Override
      public void write(int value) throws IOException {
        write(new byte[]{(byte) value}, 0, 1);
      }

      @Override
      public void write(byte[] bytes, int start, int length) throws IOException {
        ByteBuffer remaining = ByteBuffer.wrap(bytes, start, length);
        while (remaining.hasRemaining()) {
          if (channel.write(remaining) == 0) {
            LockSupport.parkNanos(RETRY_DELAY_NANOS);
          }
        }
      }
    };
  }
}
