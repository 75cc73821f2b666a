package io.tidemark.cli.stream;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidemark.cli.command.BlockingStreams;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ReadableByteChannel;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Splits a byte stream at line feeds, without decoding it. A carriage return belongs to its line. */
final class LineReader {
  private static final int INITIAL_BUFFER_BYTES = 64 << 10;

  private final ReadableByteChannel input;
  private final int maxLineBytes;
  private final ReadListener listener;
  private byte[] buffer = new byte[INITIAL_BUFFER_BYTES];
  /** Searches {@code buffer} eight bytes at a time. */
  private ByteBuf view = Unpooled.wrappedBuffer(buffer);
  private int lineStart;
  private int dataEnd;
  private boolean endOfInput;

  /** A line is longer than the limit. The rest of it has not been read. */
  static final class LineTooLongException extends IOException {}

  /** Runs before each read of the input, which may block. */
  interface ReadListener {
    void beforeRead() throws IOException;
  }

  LineReader(ReadableByteChannel input, int maxLineBytes) {
    this(input, maxLineBytes, () -> {});
  }

  LineReader(ReadableByteChannel input, int maxLineBytes, ReadListener listener) {
    this.listener = listener;
    this.input = input;
    this.maxLineBytes = maxLineBytes;
  }

  /** Returns the next line without its line feed, or null at the end. The last line needs no line feed. */
  byte @Nullable [] readLine() throws IOException {
    int length = 0;
    while (true) {
      int lineFeedIndex = view.indexOf(lineStart + length, dataEnd, (byte) '\n');
      length = (lineFeedIndex < 0 ? dataEnd : lineFeedIndex) - lineStart;
      if (length > maxLineBytes) {
        throw new LineTooLongException();
      }
      if (lineStart + length < dataEnd) {
        return takeLine(length, 1);
      }
      if (endOfInput) {
        return length == 0 ? null : takeLine(length, 0);
      }
      fillBuffer();
    }
  }

  private byte[] takeLine(int length, int terminatorLength) {
    byte[] line = Arrays.copyOfRange(buffer, lineStart, lineStart + length);
    lineStart += length + terminatorLength;
    return line;
  }

  private void fillBuffer() throws IOException {
    if (lineStart > 0) {
      System.arraycopy(buffer, lineStart, buffer, 0, dataEnd - lineStart);
      dataEnd -= lineStart;
      lineStart = 0;
    } else if (dataEnd == buffer.length) {
      buffer = Arrays.copyOf(buffer, 2 * buffer.length);
      view = Unpooled.wrappedBuffer(buffer);
    }
    listener.beforeRead();
    int readBytes = BlockingStreams.readBytes(input, ByteBuffer.wrap(buffer, dataEnd, buffer.length - dataEnd));
    endOfInput = readBytes < 0;
    dataEnd += Math.max(0, readBytes);
  }
}
