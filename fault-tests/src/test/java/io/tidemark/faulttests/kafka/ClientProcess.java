package io.tidemark.faulttests.kafka;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A client in a process of its own, with line-based input and output. Closing it ends the process. */
public final class ClientProcess implements AutoCloseable {
  static final Path INSTALL_DIRECTORY = Path.of(System.getenv().getOrDefault("TIDEMARK_KAFKA_CLIENTS",
      System.getProperty("user.home") + "/.cache/tidemark/kafka-clients"));
  private static final Duration TIMEOUT = Duration.ofSeconds(90);
  private static final int MAX_TRANSCRIPT_LINES = 40;
  private static final int MAX_TRANSCRIPT_LINE_LENGTH = 400;
  /** Follows the last line of output. */
  public static final String END = "\0end";

  private final List<String> command;
  private final Process process;
  private final BlockingQueue<String> lines = new LinkedBlockingQueue<>();
  private final Deque<String> transcript = new ArrayDeque<>();
  private final ExecutorService writer = Executors.newSingleThreadExecutor();

  /** Reads one line of the line protocol from a client's output, or returns null at the end. */
  @FunctionalInterface
  interface LineSource {
    @Nullable
    String readLine(BufferedReader output) throws IOException;
  }

  ClientProcess(List<String> command) {
    this(command, BufferedReader::readLine);
  }

  ClientProcess(List<String> command, LineSource source) {
    if (!Files.isDirectory(INSTALL_DIRECTORY)) {
      throw new IllegalStateException(INSTALL_DIRECTORY + " is missing; run fault-tests/kafka-clients/install");
    }
    this.command = command;
    ProcessBuilder builder = new ProcessBuilder(command);
    builder.environment().put("NODE_PATH", INSTALL_DIRECTORY.resolve("node_modules").toString());
    try {
      process = builder.start();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    // On one pipe, a log line of librdkafka's own threads could land within a record.
    Executor newThread = task -> Thread.ofPlatform().daemon().start(task);
    CompletableFuture.allOf(CompletableFuture.runAsync(() -> readOutput(process.getInputStream(), source), newThread),
        CompletableFuture.runAsync(() -> readOutput(process.getErrorStream(), source), newThread))
        .whenComplete((_, _) -> lines.add(END));
  }

  /** Returns the command that runs a main class or source file with Kafka's libraries. */
  static List<String> createJavaCommand(String main, List<String> arguments) {
    return Stream.concat(Stream.of(Path.of(System.getProperty("java.home"), "bin", "java").toString(), "-Xmx256m",
        "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "--enable-native-access=ALL-UNNAMED",
        "-Dorg.slf4j.simpleLogger.defaultLogLevel=error", "-cp", INSTALL_DIRECTORY + "/jars/*", main),
        arguments.stream()).toList();
  }

  /** Never blocks, also if the client does not read. A client that has exited is noticed in its output. */
  public void sendLine(String line) {
    writer.submit(() -> {
      process.getOutputStream().write((line + "\n").getBytes(StandardCharsets.ISO_8859_1));
      process.getOutputStream().flush();
      return null;
    });
  }

  public void closeInput() {
    writer.submit(() -> {
      process.getOutputStream().close();
      return null;
    });
  }

  /** Returns the next line, {@link #END}, or null after the timeout. */
  public @Nullable String pollLine(Duration timeout) throws InterruptedException {
    return lines.poll(timeout.toNanos(), TimeUnit.NANOSECONDS);
  }

  /** Returns the next line that begins with {@code prefix}. A record before it is a failure. */
  String awaitLine(String prefix) throws InterruptedException {
    while (true) {
      String line = pollLine(TIMEOUT);
      if (line != null && line.startsWith(prefix)) {
        return line;
      }
      if (line == null || line.equals(END) || line.startsWith("record ")) {
        throw new AssertionError("expected a line that begins with '" + prefix + "' from " + this);
      }
    }
  }

  /** Closes the input, waits for the exit, and returns the remaining output. */
  String awaitExit() throws InterruptedException {
    closeInput();
    StringBuilder output = new StringBuilder();
    for (String line; !END.equals(line = pollLine(TIMEOUT));) {
      if (line == null) {
        throw new AssertionError("expected the exit of " + this);
      }
      output.append(line).append('\n');
    }
    return output.toString();
  }

  int getExitCode() throws InterruptedException {
    return process.waitFor();
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
    writer.shutdownNow();
  }

  @Override
  public synchronized String toString() {
    return String.join(" ", command) + "\n" + String.join("\n", transcript);
  }

  private void readOutput(InputStream stream, LineSource source) {
    try (
        var output = new BufferedReader(new InputStreamReader(stream, StandardCharsets.ISO_8859_1))) {
      for (String line; (line = source.readLine(output)) != null;) {
        addLine(line);
      }
    } catch (IOException e) {
      addLine("cannot read the output: " + e);
    }
  }

  private synchronized void addLine(String line) {
    transcript.add(line.substring(0, Math.min(line.length(), MAX_TRANSCRIPT_LINE_LENGTH)));
    if (transcript.size() > MAX_TRANSCRIPT_LINES) {
      transcript.removeFirst();
    }
    lines.add(line);
  }
}
