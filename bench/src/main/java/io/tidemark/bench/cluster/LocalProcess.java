package io.tidemark.bench.cluster;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** A node or read proxy of a {@link LocalCluster}, whose configuration, log and pid files are in one directory. */
public abstract class LocalProcess {
  private final String subcommand;
  private final String kind;
  private final int number;
  private final Path directory;
  private volatile Map<String, String> environment = Map.of();

  /** {@code kind} names the files, and together with {@code number} the process. */
  LocalProcess(String subcommand, String kind, int number, Path directory) {
    this.subcommand = subcommand;
    this.kind = kind;
    this.number = number;
    this.directory = directory;
  }

  /** Returns how messages name the process, such as {@code node 3}. */
  public String getName() {
    return kind + " " + number;
  }

  public Path getConfigFile() {
    return directory.resolve(kind + ".properties");
  }

  /** Returns the file to which every run appends its output. */
  public Path getLogFile() {
    return directory.resolve(kind + ".log");
  }

  /** Sets variables that later starts through this object add to the inherited environment. */
  public void setEnvironment(Map<String, String> variables) {
    environment = Map.copyOf(variables);
  }

  /** Sends SIGTERM, and returns once the process has exited. */
  public void stop() throws IOException {
    NodeShutdown.stopNodes(List.of(this));
  }

  /** Sends SIGKILL, and returns once the process has exited. */
  public void kill() throws IOException {
    NodeShutdown.killNode(this);
  }

  /** Sends SIGSTOP. */
  public void pause() throws IOException {
    sendSignal("STOP");
  }

  /** Sends SIGCONT. */
  public void resume() throws IOException {
    sendSignal("CONT");
  }

  /**
   * Returns the process, paused or not. The command line identifies it: a process that received a recycled pid
   * has another one, and a zombie has none.
   */
  public Optional<ProcessHandle> findProcess() throws IOException {
    String pid;
    try {
      pid = Files.readString(getPidFile()).strip();
    } catch (NoSuchFileException _) {
      return Optional.empty();
    }
    String arguments = " " + subcommand + " --config " + getConfigFile();
    return Optional.of(pid).filter(text -> text.matches("\\d{1,18}")).map(Long::valueOf).flatMap(ProcessHandle::of)
        .filter(process -> process.info().commandLine().orElse("").endsWith(arguments));
  }

  /** Launches the server unless it runs. The lock keeps concurrent commands from overwriting a live pid. */
  synchronized Optional<LaunchedCommand> launchServer() throws IOException {
    try (FileChannel channel = FileChannel.open(directory.resolve("launch.lock"), StandardOpenOption.CREATE,
        StandardOpenOption.WRITE); FileLock _ = channel.lock()) {
      if (findProcess().isPresent()) {
        return Optional.empty();
      }
      checkLaunch();
      LaunchedCommand command = LaunchedCommand.launch(this, environment);
      Files.writeString(getPidFile(), command.process().pid() + "\n");
      return Optional.of(command);
    }
  }

  /** Returns the file with further options of the server's JVM, one on each line. It need not exist. */
  Path getJvmOptionsFile() {
    return directory.resolve("jvm.options");
  }

  String getSubcommand() {
    return subcommand;
  }

  /** Throws if the process must not be launched with its present configuration. */
  abstract void checkLaunch() throws IOException;

  private Path getPidFile() {
    return directory.resolve(kind + ".pid");
  }

  private void sendSignal(String signal) throws IOException {
    NodeShutdown.sendSignal(
        findProcess().orElseThrow(() -> new IOException("cannot send SIG" + signal + ": " + getName()
            + " is not running; see " + getLogFile())),
        signal);
  }
}
