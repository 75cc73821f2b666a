package io.tidemark.bench.cluster;

import io.tidemark.protocol.message.NodeRequest;
import io.tidemark.server.config.ConfigFile;
import io.tidemark.server.config.NodeConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;

/** One node of a {@link LocalCluster}. Its configuration, log and pid files are beside its data directory. */
public final class LocalNode extends LocalProcess {
  static final String CONFIG_FILE = "node.properties";

  private final int nodeId;
  private final Path directory;

  LocalNode(int nodeId, Path directory) {
    super("server", "node", nodeId, directory);
    this.nodeId = nodeId;
    this.directory = directory;
  }

  public int getNodeId() {
    return nodeId;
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

  @Override
  void checkLaunch() throws IOException {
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
  }
}
