package io.tidemark.faulttests.history;

import java.io.BufferedWriter;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.TimeUnit;

/** Writes events as lines of JSON, and is the clock of their intervals. Thread-safe. */
public final class HistoryWriter implements Closeable {
  private final BufferedWriter output;
  private final long originEpochMicros;
  private final long originNanos;

  /** Creates {@code file}, which must not exist: it may be the only evidence of an earlier failure. */
  public HistoryWriter(Path file) throws IOException {
    this(file, ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now()), System.nanoTime());
  }

  private HistoryWriter(Path file, long originEpochMicros, long originNanos) throws IOException {
    output = Files.newBufferedWriter(file, StandardOpenOption.CREATE_NEW);
    this.originEpochMicros = originEpochMicros;
    this.originNanos = originNanos;
  }

  /** Creates another history with the same clock. */
  public HistoryWriter createSibling(Path file) throws IOException {
    return new HistoryWriter(file, originEpochMicros, originNanos);
  }

  public long getOriginEpochMicros() {
    return originEpochMicros;
  }

  public long getTimeMicros() {
    return TimeUnit.NANOSECONDS.toMicros(System.nanoTime() - originNanos);
  }

  /** Returns the interval from {@code startMicros} until now. */
  public Event.Interval measureSince(long startMicros) {
    return new Event.Interval(startMicros, getTimeMicros());
  }

  /** Returns an interval without length, for an event that is not a request. */
  public Event.Interval measureInstant() {
    return measureSince(getTimeMicros());
  }

  public void writeEvent(Event event) {
    String line = History.MAPPER.writeValueAsString(event) + "\n";
    try {
      output.write(line);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() throws IOException {
    output.close();
  }
}
