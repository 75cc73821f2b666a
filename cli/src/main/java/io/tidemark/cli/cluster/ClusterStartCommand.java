package io.tidemark.cli.cluster;

import io.tidemark.bench.cluster.ClusterOptions;
import io.tidemark.bench.cluster.Footprint;
import io.tidemark.bench.cluster.LocalCluster;
import io.tidemark.bench.cluster.LocalNode;
import io.tidemark.protocol.model.NodeInfo;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.config.NodeSetting;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code tidemark cluster start}. */
@Command(name = "start", description = "Format the cluster on first use, start the nodes that do not run, and return "
    + "once they are ready. The nodes inherit the environment and outlive this command.")
final class ClusterStartCommand extends ClusterCommands.DirectoryCommand {
  @Option(names = "--nodes", paramLabel = "COUNT", description = "The number of nodes. Default: 5.")
  private @Nullable Integer nodeCount;

  @Option(names = "--racks", paramLabel = "COUNT", description = "The number of racks. Default: 3.")
  private @Nullable Integer rackCount;

  @Option(names = "--read-proxies", paramLabel = "COUNT",
      description = "The number of read proxies, on the ports after the nodes'. Default: as before, or 0.")
  private @Nullable Integer readProxyCount;

  @Option(names = "--base-port", paramLabel = "PORT",
      description = "The first port; each node takes three. Default: 7400.")
  private @Nullable Integer basePort;

  @Option(names = "--disk-capacity", paramLabel = "SIZE",
      description = "The space that each node may use. Default: an equal share of 80%% of the free space.")
  private @Nullable String diskCapacity;

  @Option(names = "--tls", description = "Create certificates in DIRECTORY/tls, and require TLS and authentication. "
      + "Commands with --cluster act as the user admin.")
  private boolean tls;

  @Option(names = "--footprint", paramLabel = "standard|small", description = "The memory and threads of a new "
      + "cluster's nodes. Default: small above " + Footprint.MAX_STANDARD_NODE_COUNT + " nodes.")
  private @Nullable Footprint footprint;

  @Option(names = "--set", paramLabel = "KEY=VALUE", description = "A node setting for all nodes. Repeatable.")
  private List<String> assignments = new ArrayList<>();

  @Override
  protected void run() throws IOException {
    LocalCluster cluster = LocalCluster.exists(getDirectory())
        ? reconfigureCluster(openCluster())
        : createCluster(buildOptions(ClusterOptions.DEFAULTS));
    cluster.start(getTimeout(DEFAULT_START_TIMEOUT.plusSeconds(cluster.getNodes().size())));
    printStatus(cluster.getStatus());
    if (!getOutput().isJson()) {
      NodeConfig config = cluster.getNode(1).loadConfig();
      config.getOwnNode().httpAddress().ifPresent(address -> getOutput().printLine(
          "\nWeb console: " + (config.security().tlsFiles().isPresent() ? "https://" : "http://") + address + "/"));
      getOutput().printLine("\nThe cluster is ready. To select it for other commands:\n  export TIDEMARK_CLUSTER='"
          + cluster.getDirectory().toString().replace("'", "'\\''") + "'");
    }
  }

  private LocalCluster createCluster(ClusterOptions options) throws IOException {
    return LocalCluster.create(getDirectory(), options,
        Objects.requireNonNullElse(footprint, Footprint.chooseDefault(options.nodeCount())));
  }

  private ClusterOptions buildOptions(ClusterOptions defaults) {
    List<String> allAssignments = new ArrayList<>(assignments);
    if (diskCapacity != null) {
      allAssignments.add(NodeSetting.DISK_CAPACITY.getKey() + "=" + diskCapacity);
    }
    return new ClusterOptions(Objects.requireNonNullElse(nodeCount, defaults.nodeCount()),
        Objects.requireNonNullElse(rackCount, defaults.rackCount()),
        Objects.requireNonNullElse(basePort, defaults.basePort()), parseAssignments(allAssignments),
        tls || defaults.tls(), Objects.requireNonNullElse(readProxyCount, defaults.readProxyCount()));
  }

  /** Applies the settings to an existing cluster, and refuses any option that could not take effect. */
  private LocalCluster reconfigureCluster(LocalCluster cluster) throws IOException {
    List<NodeInfo> members = cluster.getNode(1).loadConfig().nodes();
    var current = new ClusterOptions(members.size(), (int) members.stream().map(NodeInfo::rack).distinct().count(),
        members.getFirst().address().port(), Map.of(), cluster.findAdminFiles().isPresent(),
        cluster.getProxies().size());
    ClusterOptions requested = buildOptions(current);
    if (!requested.withSettings(Map.of()).withReadProxyCount(current.readProxyCount()).equals(current)) {
      throw createUsageError("the cluster in " + cluster.getDirectory() + " was created with --nodes "
          + current.nodeCount() + " --racks " + current.rackCount() + " --base-port " + current.basePort()
          + (current.tls() ? " --tls" : " and without --tls") + "; omit these options or choose another directory");
    }
    if (footprint != null && footprint != Footprint.detect(cluster.getNode(1))) {
      throw createUsageError("the cluster in " + cluster.getDirectory() + " was created with another --footprint; "
          + "omit the option or choose another directory");
    }
    List<LocalNode> changedNodes = new ArrayList<>();
    for (LocalNode node : cluster.getNodes()) {
      if (!NodeConfig.load(node.getConfigFile(), requested.settings()).equals(node.loadConfig())) {
        if (node.findProcess().isPresent()) {
          throw createUsageError("node " + node.getNodeId() + " runs with other settings; run 'tidemark cluster stop' "
              + "before changing them");
        }
        changedNodes.add(node);
      }
    }
    for (LocalNode node : changedNodes) {
      node.updateSettings(requested.settings());
    }
    cluster.setProxyCount(requested.readProxyCount());
    return cluster;
  }
}
