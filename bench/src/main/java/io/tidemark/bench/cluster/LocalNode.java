package io.tidemark.bench.cluster;

import io.tidemark.protocol.message.NodeRequest;
import io.tidemark.server.config.ConfigFile;
import io.tidemark.server.config.NodeConfig;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;

/** One node of a {@link LocalCluster}. Its configuration, log and pid files are beside its data directory. */
public final class LocalNode {
  static final String CONFIG_FILE = "node.properties";

  private final int nodeId;
  private final Path directory;
  private volatile Map<String, String> environment = Map.of();

  LocalNode(int nodeId, Path directory) {
    this.nodeId = nodeId;
    this.directory = directory;
  }

  public int getNodeId() {
    return nodeId;
  }

  public Path getConfigFile() {
    return directory.resolve(CONFIG_FILE);
  }

  /** Returns the file to which every run of the node appends its output. */
  public Path getLogFile() {
    return directory.resolve("node.log");
  }

  /** Reads the node's configuration file. */
  public NodeConfig loadConfig() throws IOException {
    return NodeConfig.load(getConfigFile());
  }

  /** Returns the node's location and process id. */
  public NodeStatus getStatus() throws IOException {
    NodeConfig config = loadConfig();
    OptionalLong pid = findProcess().stream().mapToLong(ProcessHandle::pid).findAny();
    return new NodeStatus(nodeId, config.getOwnNode().rack(), pid, config.dataDirectory(),
        config.getOwnNode().address(), config.getOwnNode().kafkaAddress(), config.getOwnNode().httpAddress(),
        getLogFile());
  }

  /** Sets variables that later starts through this object add to the inherited environment. */
  public void setEnvironment(Map<String, String> variables) {
    environment = Map.copyOf(variables);
  }

  /** Validates {@code changes} and writes them to the configuration file. They take effect at the next start. */
  public void updateSettings(Map<String, String> changes) throws IOException {
    NodeConfig.load(getConfigFile(), changes);
    Map<String, String> settings = ConfigFile.readSettings(getConfigFile());
    settings.putAll(ConfigFile.normalizeSettings(changes));
    ConfigFile.writeSettings(getConfigFile(), settings);
  }

  /** Starts the node unless it runs, and returns once it answers requests, with or without a majority. */
  public void start(Duration timeout) throws IOException {
    NodeStartup.startNodes(List.of(this), new NodeRequest.Ping(), timeout);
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
   * Returns the node's process, paused or not. The command line identifies it: a process that received a recycled pid
   * has another one, and a zombie has none.
   */
  public Optional<ProcessHandle> findProcess() throws IOException {
    String pid;
    try {
      pid = Files.readString(getPidFile()).strip();
    } catch (NoSuchFileException _) {
      return Optional.empty();
    }
    String arguments = " server --config " + getConfigFile();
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
      NodeConfig config = loadConfig();
      if (config.witnessDirectory().filter(path -> path.startsWith(directory.resolveSibling(""))).isPresent()) {
        throw new IllegalArgumentException("witness-directory=" + config.witnessDirectory().get() + " is under the "
            + "cluster directory, so restoring an old copy of that would restore the witness too; choose another");
      }
      if (config.markerDirectory().filter(path -> path.startsWith(directory.resolveSibling(""))).isPresent()) {
        throw new IllegalArgumentException("marker-directory=" + config.markerDirectory().get() + " is under the "
            + "cluster directory, so restoring an old copy of that would restore the marker too; choose another");
      }
      NodeProbe.requireFreePorts(config);
      LaunchedCommand command = LaunchedCommand.launch(this, environment);
      Files.writeString(getPidFile(), command.process().pid() + "\n");
      return Optional.of(command);
    }
  }

  /** Returns the file with further options of the server's JVM, one on each line. It need not exist. */
  Path getJvmOptionsFile() {
    return directory.resolve("jvm.options");
  }

  private Path getPidFile() {
    return directory.resolve("node.pid");
  }

  private void sendSignal(String signal) throws IOException {
    NodeShutdown.sendSignal(
        findProcess().orElseThrow(() -> new IOException("cannot send SIG" + signal + ": node " + nodeId
            + " is not running; see " + getLogFile())),
        signal);
  }
}
