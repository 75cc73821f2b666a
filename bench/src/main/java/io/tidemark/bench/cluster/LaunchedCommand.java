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
import java.util.stream.Collectors;

/**
 * A run of a local node or read proxy.
 *
 * @param logPosition where this run's output begins in the server's log file
 */
record LaunchedCommand(LocalProcess server, Process process, long logPosition) {
  private static final int MAX_OUTPUT_BYTES = 1 << 20;
  private static final int REPORTED_LINE_COUNT = 5;

  /** Starts the command in its own session, without any of this process's standard streams. */
  static LaunchedCommand launch(LocalProcess server, Map<String, String> environment)
      throws IOException {
    // Both programs replace themselves with the command, so the pid is that of the JVM. macOS has no setsid.
    String detachProgram = System.getProperty("os.name").equals("Linux") ? "setsid" : "nohup";
    File logFile = server.getLogFile().toFile();
    var builder =
        new ProcessBuilder(detachProgram, getHome().resolve("bin", "tidemark").toString(), server.getSubcommand(),
            "--config", server.getConfigFile().toString())
            .redirectInput(new File("/dev/null")).redirectOutput(Redirect.appendTo(logFile)).redirectErrorStream(true);
    builder.environment().put("TIDEMARK_AUTO_BUILD", "false");
    builder.environment().putAll(environment);
    if (Files.exists(server.getJvmOptionsFile())) {
      // The launcher splits the variable at spaces, which the file's path may contain.
      String options = Files.readAllLines(server.getJvmOptionsFile()).stream().map(String::strip)
          .filter(line -> !line.startsWith("#")).collect(Collectors.joining(" "));
      builder.environment().merge("TIDEMARK_JAVA_OPTIONS", options, (inherited, own) -> own + " " + inherited);
      builder.environment().put("TIDEMARK_HUGE_PAGES", "false");
    }
    long logPosition = logFile.length();
    return new LaunchedCommand(server, builder.start(), logPosition);
  }

  /** Returns the directory of the checkout or distribution. */
  static Path getHome() throws IOException {
    String homeDirectory = System.getProperty("tidemark.home");
    if (homeDirectory == null) {
      throw new IOException("set the system property tidemark.home to the directory that contains bin/tidemark");
    }
    return Path.of(homeDirectory);
  }

  /** Returns an exception with the exit status and the last lines that the command printed. */
  IOException createExitException() throws IOException {
    try (InputStream log = Files.newInputStream(server.getLogFile())) {
      log.skipNBytes(logPosition);
      List<String> lines = new String(log.readNBytes(MAX_OUTPUT_BYTES), StandardCharsets.UTF_8).lines().toList();
      return new IOException(
          "'tidemark " + server.getSubcommand() + "' for " + server.getName() + " exited with status "
              + process.exitValue() + "; the end of " + server.getLogFile() + ":\n"
              + String.join("\n", lines.subList(Math.max(0, lines.size() - REPORTED_LINE_COUNT), lines.size())));
    }
  }
}
