package io.tidemark.bench.fault;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Finds the unexpected exceptions in the logs of nodes. A node survives them, so no exit reveals one. */
final class LoggedExceptions {
  private static final List<String> MESSAGES =
      List.of("the replica restarts after an unexpected exception", "a background task failed");

  private final Set<String> reportedLines = new HashSet<>();

  /** Returns the lines of {@code logFile} that report one, and that no earlier call has returned. */
  List<String> takeLines(Path logFile) throws IOException {
    if (!Files.exists(logFile)) {
      return List.of();
    }
    // Unlike Files.lines, this reader accepts a character that a kill has cut.
    try (InputStream input = Files.newInputStream(logFile);
        var reader = new BufferedReader(new InputStreamReader(input, StandardCharsets.UTF_8))) {
      return reader.lines().filter(line -> MESSAGES.stream().anyMatch(line::contains))
          .map(line -> logFile + ": " + line).filter(reportedLines::add).toList();
    }
  }
}
