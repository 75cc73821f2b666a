package io.tidemark.bench.cluster;

import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.lang.ProcessBuilder.Redirect;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/**
 * A run of {@code tidemark format} or {@code tidemark server} for a local node.
 *
 * @param logPosition where this run's output begins in the node's log file
 */
record LaunchedCommand(LocalNode node, String subcommand, Process process, long logPosition) {
  private static final int MAX_OUTPUT_BYTES = 1 << 20;
  private static final int REPORTED_LINE_COUNT = 5;

  /** Starts the command in its own session, without any of this process's standard streams. */
  static LaunchedCommand launch(LocalNode node, String subcommand, Map<String, String> environment)
      throws IOException {
    String homeDirectory = System.getProperty("tidemark.home");
    if (homeDirectory == null) {
      throw new IOException("set the system property tidemark.home to the directory that contains bin/tidemark");
    }
    // Both programs replace themselves with the command, so the pid is that of the JVM. macOS has no setsid.
    String detachProgram = System.getProperty("os.name").equals("Linux") ? "setsid" : "nohup";
    File logFile = node.getLogFile().toFile();
    var builder = new ProcessBuilder(detachProgram, Path.of(homeDirectory, "bin", "tidemark").toString(), subcommand,
        "--config", node.getConfigFile().toString())
        .redirectInput(new File("/dev/null")).redirectOutput(Redirect.appendTo(logFile)).redirectErrorStream(true);
    builder.environment().put("TIDEMARK_AUTO_BUILD", "false");
    builder.environment().putAll(environment);
    long logPosition = logFile.length();
    return new LaunchedCommand(node, subcommand, builder.start(), logPosition);
  }

  /** Waits for the command to exit, and throws unless its status is 0. */
  void awaitSuccess() throws IOException {
    if (process.onExit().join().exitValue() != 0) {
      throw createExitException();
    }
  }

  /** Returns an exception with the exit status and the last lines that the command printed. */
  IOException createExitException() throws IOException {
    try (InputStream log = Files.newInputStream(node.getLogFile())) {
      log.skipNBytes(logPosition);
      List<String> lines = new String(log.readNBytes(MAX_OUTPUT_BYTES), StandardCharsets.UTF_8).lines().toList();
      return new IOException("'tidemark " + subcommand + "' for node " + node.getNodeId() + " exited with status "
          + process.exitValue() + "; the end of " + node.getLogFile() + ":\n"
          + String.join("\n", lines.subList(Math.max(0, lines.size() - REPORTED_LINE_COUNT), lines.size())));
    }
  }
}
