package io.tidemark.cli.cluster;

import io.tidemark.api.JsonObject;
import io.tidemark.bench.cluster.LocalCluster;
import io.tidemark.bench.cluster.LocalNode;
import io.tidemark.bench.cluster.LocalProxy;
import io.tidemark.bench.cluster.NodeAddition;
import io.tidemark.bench.cluster.NodeStatus;
import io.tidemark.cli.admin.RestoreCommands;
import io.tidemark.cli.command.BaseCommand;
import io.tidemark.cli.command.Converters;
import io.tidemark.cli.command.Table;
import io.tidemark.server.config.ProxyConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code tidemark cluster}. */
@Command(name = "cluster", description = "Run a cluster on this machine, one process per node.",
    subcommands = {ClusterStartCommand.class, ClusterCommands.Status.class, ClusterCommands.StartNode.class,
        ClusterCommands.AddNode.class,
        ClusterCommands.StopNode.class, ClusterCommands.Stop.class, ClusterCommands.Destroy.class,
        RestoreCommands.RestoreCluster.class})
public final class ClusterCommands {
  private ClusterCommands() {}

  /** A command on the cluster in {@code --directory}. */
  abstract static class DirectoryCommand extends BaseCommand {
    static final Duration DEFAULT_START_TIMEOUT = Duration.ofSeconds(60);

    @Option(names = "--directory", paramLabel = "DIRECTORY",
        description = "The cluster's directory. Default: that of --cluster.")
    private @Nullable Path directory;

    final Path getDirectory() {
      return Optional.ofNullable(directory).or(this::findClusterDirectory)
          .orElseThrow(() -> createUsageError("Missing required option: '--directory=DIRECTORY'"));
    }

    final LocalCluster openCluster() throws IOException {
      return LocalCluster.open(getDirectory());
    }

    final void printStatus(List<NodeStatus> nodes) {
      getOutput().printList(nodes,
          node -> JsonObject.fromRecord(node).put("running", node.isRunning()),
          new Table("NODE", "RACK", "STATE", "PID", "ADDRESS", "KAFKA", "HTTP", "DATA DIRECTORY"),
          (table, node) -> table.addRow(node.nodeId(), node.rack(), node.isRunning() ? "running" : "stopped",
              node.isRunning() ? node.pid().getAsLong() : null, node.address(), node.kafkaAddress().orElse(null),
              node.httpAddress().orElse(null), node.dataDirectory()));
    }
  }

  @Command(name = "status", description = "Show each node's process, address and data directory.")
  static final class Status extends DirectoryCommand {
    @Option(names = "--proxies", description = "Show the read proxies instead.")
    private boolean showsProxies;

    private record ProxyStatus(ProxyConfig config, @Nullable Long pid, Path logFile) {}

    @Override
    protected void run() throws IOException {
      if (showsProxies) {
        printProxies();
      } else {
        printStatus(openCluster().getStatus());
      }
    }

    private void printProxies() throws IOException {
      List<ProxyStatus> proxies = new ArrayList<>();
      for (LocalProxy proxy : openCluster().getProxies()) {
        proxies.add(new ProxyStatus(proxy.loadConfig(), proxy.findProcess().map(ProcessHandle::pid).orElse(null),
            proxy.getLogFile()));
      }
      getOutput().printList(proxies,
          proxy -> new JsonObject().put("address", proxy.config().address().toString())
              .put("rack", proxy.config().rack())
              .put("pid", proxy.pid()).put("running", proxy.pid() != null).put("log_file", proxy.logFile()),
          new Table("ADDRESS", "RACK", "STATE", "PID"), (table, proxy) -> table.addRow(proxy.config().address(),
              proxy.config().rack(), proxy.pid() == null ? "stopped" : "running", proxy.pid()));
    }
  }

  @Command(name = "start-node", description = "Start one node, and return once it listens, with or without a majority. "
      + "If its data directory was deleted, it starts empty and recovers from its peers.")
  static final class StartNode extends DirectoryCommand {
    @Option(names = "--node", required = true, paramLabel = "N", description = "The node's id.")
    private int nodeId;

    @Override
    protected void run() throws IOException {
      LocalNode node = openCluster().getNode(nodeId);
      node.start(getTimeout(DEFAULT_START_TIMEOUT));
      printStatus(List.of(node.getStatus()));
    }
  }

  @Command(name = "add-node", description = "Start one more node, and return once it has joined. The controller moves "
      + "replicas to it after rebalance-delay.")
  static final class AddNode extends DirectoryCommand {
    @Option(names = "--rack", paramLabel = "NAME", converter = Converters.NameConverter.class,
        description = "The node's rack. Default: the one with the fewest nodes.")
    private @Nullable String rack;

    @Override
    protected void run() throws IOException {
      LocalNode node =
          NodeAddition.addNode(openCluster(), Optional.ofNullable(rack), getTimeout(DEFAULT_START_TIMEOUT));
      printStatus(List.of(node.getStatus()));
    }
  }

  @Command(name = "stop-node", description = "Stop one node, and return once its process has exited.")
  static final class StopNode extends DirectoryCommand {
    @Option(names = "--node", required = true, paramLabel = "N", description = "The node's id.")
    private int nodeId;

    @Option(names = "--kill", description = "Send SIGKILL instead of SIGTERM.")
    private boolean kill;

    @Override
    protected void run() throws IOException {
      LocalNode node = openCluster().getNode(nodeId);
      if (kill) {
        node.kill();
      } else {
        node.stop();
      }
      printStatus(List.of(node.getStatus()));
    }
  }

  @Command(name = "stop", description = "Stop all nodes and keep their data.")
  static final class Stop extends DirectoryCommand {
    @Override
    protected void run() throws IOException {
      LocalCluster cluster = openCluster();
      cluster.stop();
      printStatus(cluster.getStatus());
    }
  }

  @Command(name = "destroy", description = "Stop all nodes and delete their data, configuration and witness files.")
  static final class Destroy extends DirectoryCommand {
    @Option(names = "--yes", description = "Confirm that every log of the cluster is deleted.")
    private boolean confirmed;

    @Override
    protected void run() throws IOException {
      LocalCluster cluster = openCluster();
      if (!confirmed) {
        throw createUsageError("this deletes every log in " + cluster.getDirectory() + "; pass --yes to confirm");
      }
      cluster.destroy();
      getOutput().printResult(new JsonObject().put("directory", cluster.getDirectory()).put("destroyed", true),
          "Destroyed the cluster in " + cluster.getDirectory() + ".");
    }
  }
}
