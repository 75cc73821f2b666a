package io.tidemark.cli.command;

import io.tidemark.api.JsonObject;
import java.io.Console;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.StreamWriteFeature;
import tools.jackson.core.json.JsonFactory;

/**
 * A command's standard output, buffered and in UTF-8, and its standard error. One thread at a time may use it. A failed
 * write throws {@link UncheckedIOException}.
 */
public final class Output {
  /** The bits of a file mode that give the file type. */
  public static final int S_IFMT = 0xF000;
  private static final int S_IFCHR = 0x2000;
  private static final int BUFFER_BYTES = 64 << 10;

  private final OutputStream standardOutput;
  private final PrintStream standardError;
  private final boolean json;
  private boolean redirected;
  private @Nullable Integer partition;
  private final byte[] buffer = new byte[BUFFER_BYTES];
  private int bufferedBytes;
  private @Nullable JsonGenerator generator;

  /** The process that read standard output has closed it. */
  public static final class ClosedPipeException extends UncheckedIOException {
    public ClosedPipeException(IOException cause) {
      super(cause);
    }
  }

  public Output(OutputStream standardOutput, PrintStream standardError, boolean json) {
    this.standardOutput = standardOutput;
    this.standardError = standardError;
    this.json = json;
  }

  /** Returns an output with the same format that writes to {@code pipe}. */
  public Output redirectTo(OutputStream pipe) {
    var output = new Output(pipe, standardError, json);
    output.redirected = true;
    return output;
  }

  /** Returns whether {@code --json} was given. */
  public boolean isJson() {
    return json;
  }

  /** Returns whether standard input and standard output are both a terminal. */
  @SuppressWarnings("SystemConsoleNull") // Since JDK 25 the console is null again if a stream is redirected.
  public boolean isTerminal() {
    Console console = System.console();
    return console != null && console.isTerminal();
  }

  /** Returns whether standard output may be a terminal, whatever standard input is. */
  public boolean mayReachTerminal() {
    if (redirected) {
      return false;
    }
    try {
      Path stream = Path.of("/dev/stdout");
      return ((int) Files.getAttribute(stream, "unix:mode") & S_IFMT) == S_IFCHR
          && !Files.isSameFile(stream, Path.of("/dev/null"));
    } catch (IOException | UnsupportedOperationException _) {
      return isTerminal();
    }
  }

  /** Prints {@code object} with {@code --json}, and {@code text} otherwise. */
  public void printResult(JsonObject object, String text) {
    if (json) {
      printJson(object);
    } else {
      printLine(text);
    }
  }

  /** Prints one object per item with {@code --json}, and otherwise one row of {@code table} per item. */
  public <T> void printList(List<T> items, Function<T, JsonObject> toJson, Table table, BiConsumer<Table, T> addRow) {
    if (json) {
      items.forEach(item -> printJson(toJson.apply(item)));
    } else {
      items.forEach(item -> addRow.accept(table, item));
      printLine(table.formatRows());
    }
  }

  /** Labels the following results with a partition: each object with {@code --json}, and otherwise by a heading. */
  public void startPartition(int index) {
    partition = index;
    if (!json) {
      printLine((index == 0 ? "" : "\n") + "Partition " + index + ":");
    }
  }

  /** Prints an object on one line. */
  public void printJson(JsonObject object) {
    printJson((partition == null ? object : object.put("partition", partition))::writeTo);
  }

  /** Prints the one JSON value that {@code writer} generates, on one line. */
  public void printJson(Consumer<JsonGenerator> writer) {
    if (generator == null) {
      generator = createGenerator();
    }
    writer.accept(generator);
    generator.flush();
    writeByte('\n');
  }

  /** Prints text and a line feed. */
  public void printLine(String text) {
    writeBytes(text.getBytes(StandardCharsets.UTF_8));
    writeByte('\n');
  }

  /** Prints a line on standard error, unbuffered. */
  public void printNotice(String text) {
    standardError.println(text);
  }

  /** Replaces the terminal's current line, on standard error. */
  public void printProgress(String text) {
    standardError.print("\r\033[K" + text);
    standardError.flush();
  }

  /** Writes bytes unchanged. */
  public void writeBytes(byte[] bytes) {
    writeBytes(bytes, 0, bytes.length);
  }

  /** Writes one byte. */
  public void writeByte(int value) {
    if (bufferedBytes == buffer.length) {
      flush();
    }
    buffer[bufferedBytes++] = (byte) value;
  }

  /** Passes everything that was printed to the operating system. */
  public void flush() {
    try {
      standardOutput.write(buffer, 0, bufferedBytes);
    } catch (IOException e) {
      throw new UncheckedIOException(new IOException("cannot write to standard output: " + e.getMessage(), e));
    } finally {
      bufferedBytes = 0;
    }
  }

  /** Like {@link #flush()}, but keeps the last byte in the buffer. */
  public void flushExceptLastByte() {
    if (bufferedBytes > 0) {
      byte lastByte = buffer[--bufferedBytes];
      flush();
      writeByte(lastByte);
    }
  }

  private void writeBytes(byte[] bytes, int start, int length) {
    for (int position = start; position < start + length;) {
      if (bufferedBytes == buffer.length) {
        flush();
      }
      int chunkLength = Math.min(start + length - position, buffer.length - bufferedBytes);
      System.arraycopy(bytes, position, buffer, bufferedBytes, chunkLength);
      bufferedBytes += chunkLength;
      position += chunkLength;
    }
  }

  private JsonGenerator createGenerator() {
    return JsonFactory.builder().rootValueSeparator("").disable(StreamWriteFeature.FLUSH_PASSED_TO_STREAM).build()
        .createGenerator(ObjectWriteContext.empty(), new OutputStream() {
          @Override
          public void write(int value) {
            writeByte(value);
          }

          @Override
          public void write(byte[] bytes, int start, int length) {
            writeBytes(bytes, start, length);
          }
        });
  }
}
