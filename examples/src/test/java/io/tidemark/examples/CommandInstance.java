package io.tidemark.examples;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** A running {@code tidemark read --json}. It writes to a regular file, which has each record before its checkpoint. */
final class CommandInstance implements AutoCloseable {
  private final Path outputFile;
  private final Process process;
  private final Consumer<JsonNode> onLine;
  private int consumedLength;

  CommandInstance(ProcessBuilder command, Consumer<JsonNode> onLine) {
    this.onLine = onLine;
    try {
      outputFile = Files.createTempFile(Path.of("target"), "read-", ".jsonl");
      process = command.redirectOutput(outputFile.toFile())
          .redirectError(ProcessBuilder.Redirect.appendTo(Path.of("target", "read.log").toFile())).start();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Passes on the complete lines that were written since the last call. */
  void consumeOutput() {
    try {
      String output = Files.readString(outputFile);
      int completeLength = output.lastIndexOf('\n') + 1;
      output.substring(consumedLength, completeLength).lines().map(JsonMapper.shared()::readTree).forEach(onLine);
      consumedLength = completeLength;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() {
    process.destroyForcibly();
  }
}
