package io.tidemark.cli.stream;

import io.tidemark.api.JsonObject;
import io.tidemark.cli.command.CommandFailure;
import io.tidemark.cli.command.Output;
import io.tidemark.protocol.Names;
import java.io.FileInputStream;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.time.Duration;
import java.util.function.Consumer;

/** The shell command of {@code read --exec}, which receives records on its standard input. */
final class RecordCommand {
  /**
   * Runs $1. The outer shell keeps the pipe open, so it finds unread input even if that fits into the pipe's buffer.
   */
  private static final String WRAPPER_SCRIPT = """
      "$BASH" -o pipefail -c -- "$1" || exit
      if read -r -d '' -n 1; then
        echo 'tidemark: the command of --exec exited before it had read all records' >&2
        exit 1
      fi
      """;

  private static final Duration POLL_INTERVAL = Duration.ofMillis(2);

  private final String command;
  private final Output output;

  RecordCommand(String command, Output output) {
    this.command = command;
    this.output = output;
  }

  /** Runs the command once on what {@code printRecords} prints. Throws unless it reads all of that and exits with 0. */
  void processRecords(Consumer<Output> printRecords) throws IOException, InterruptedException {
    var builder = new ProcessBuilder("bash", "-c", WRAPPER_SCRIPT, "tidemark", command)
        .redirectOutput(Redirect.INHERIT).redirectError(Redirect.INHERIT);
    // bin/tidemark has set it to this JVM's class path.
    builder.environment().remove("CLASSPATH");
    Process process = builder.start();
    try (OutputStream pipe = process.getOutputStream()) {
      Output input = output.redirectTo(pipe);
      try {
        printRecords.accept(input);
        // A command such as head takes a whole buffer and uses a part. It reads again only if it needs the last record.
        input.flushExceptLastByte();
        pipe.flush();
        waitUntilInputIsRead(process);
      } finally {
        // After a failed read, the input must not end within a record.
        input.flush();
      }
    } catch (IOException | UncheckedIOException e) {
      requireSuccess(process);
      throw e;
    } finally {
      process.waitFor();
    }
    requireSuccess(process);
  }

  private static void waitUntilInputIsRead(Process process) throws IOException, InterruptedException {
    try (var pipe = new FileInputStream("/proc/" + process.pid() + "/fd/0")) {
      boolean hasExited = false;
      while (!hasExited && pipe.available() > 0) {
        hasExited = process.waitFor(POLL_INTERVAL);
      }
    } catch (FileNotFoundException _) {
      // The process has exited, or the system is not Linux.
    }
  }

  private void requireSuccess(Process process) throws InterruptedException {
    int exitStatus = process.waitFor();
    if (exitStatus != 0) {
      throw new CommandFailure("COMMAND_FAILED", "--exec " + Names.quote(command) + " failed with exit status "
          + exitStatus + ", so its records are not checkpointed; correct the cause and read again",
          new JsonObject().put("exit_status", exitStatus));
    }
  }
}
