package io.tidemark.cli.bench;

import io.tidemark.bench.cluster.ClusterOptions;
import io.tidemark.bench.cluster.Footprint;
import io.tidemark.bench.cluster.HostLayout;
import io.tidemark.bench.cluster.HostNodes;
import io.tidemark.bench.cluster.LocalNode;
import io.tidemark.bench.scale.WriteProbe;
import io.tidemark.cli.command.BaseCommand;
import io.tidemark.protocol.model.NodeInfo;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** {@code tidemark scale}. */
@Command(name = "scale", description = "Benchmark a cluster with several nodes on each of many machines. Run the same "
    + "command on every machine at the same time; see docs/reference/benchmark.md.",
    subcommands = {ScaleCommands.Start.class, ScaleRunCommand.class, ScaleCommands.Probe.class,
        ScaleCommands.Stop.class})
public final class ScaleCommands {
  static final Duration DEFAULT_TIMEOUT = Duration.ofMinutes(3);

  private ScaleCommands() {}

  /** A command of which several processes each do one share. */
  abstract static class SharedCommand extends BaseCommand {
    @Option(names = "--index", paramLabel = "INDEX", description = "This process's number, from 0. Default: 0.")
    int processIndex;

    @Option(names = "--count", paramLabel = "COUNT", description = "The number of processes. Default: 1.")
    int processCount = 1;

    final String requireBootstrap() throws IOException {
      return findBootstrap()
          .orElseThrow(() -> createUsageError("name the cluster with --bootstrap, as 'scale start' printed it"));
    }
  }

  @Command(name = "start", description = "Create this machine's nodes on first use and start them. Print when they "
      + "listened, and when this machine's share of the logs was writable.")
  static final class Start extends BaseCommand {
    @Option(names = "--directory", required = true, paramLabel = "DIRECTORY", description = "For the nodes' files.")
    private Path directory;

    @Option(names = "--hosts", split = ",", paramLabel = "HOST", defaultValue = "127.0.0.1",
        description = "All machines that run nodes. Default: 127.0.0.1.")
    private List<String> hosts;

    @Option(names = "--index", paramLabel = "INDEX", description = "This machine's index in --hosts. Default: 0.")
    private int hostIndex;

    @Option(names = "--nodes-per-host", required = true, paramLabel = "COUNT", description = "Node processes on each.")
    private int nodesPerHost;

    @Option(names = "--racks", paramLabel = "COUNT", description = "Machines are assigned in turn. Default: 3.")
    private int rackCount = ClusterOptions.DEFAULTS.rackCount();

    @Option(names = "--base-port", paramLabel = "PORT",
        description = "The first port on each machine; each node takes three. Default: 7400.")
    private int basePort = ClusterOptions.DEFAULTS.basePort();

    @Option(names = "--footprint", paramLabel = "standard|small", description = "Default: small.")
    private Footprint footprint = Footprint.SMALL;

    @Option(names = "--set", paramLabel = "KEY=VALUE", description = "A setting of new nodes. Repeatable.")
    private List<String> assignments = new ArrayList<>();

    @Override
    protected void run() throws IOException, InterruptedException {
      Instant start = Instant.now();
      HostLayout layout = new HostLayout("scale-" + basePort, hosts, nodesPerHost, rackCount, basePort);
      HostNodes nodes = HostNodes.open(directory);
      if (nodes.nodes().isEmpty()) {
        nodes = HostNodes.create(directory, layout, hostIndex, footprint, parseAssignments(assignments));
      } else if (!nodes.nodes().stream().map(LocalNode::getNodeId).toList()
          .equals(layout.listNodes(hostIndex).stream().map(NodeInfo::nodeId).toList())) {
        throw createUsageError(directory + " holds the nodes of another --index or --nodes-per-host; repeat the "
            + "options of their first start, or run 'tidemark scale stop --delete'");
      }
      nodes.start(getTimeout(DEFAULT_TIMEOUT));
      ObjectNode result = JsonNodeFactory.instance.objectNode().put("bootstrap", layout.getBootstrap())
          .put("listening_after_s", Duration.between(start, Instant.now()).toMillis() / 1e3);
      // Every machine lists all logs, which would overload the founders if they had to answer.
      String localAddress = layout.listNodes(hostIndex).getLast().address().toString();
      result.setAll(
          new WriteProbe(localAddress, hostIndex, hosts.size(), getTimeout(DEFAULT_TIMEOUT)).measureLogs(start));
      getOutput().printLine(result.toString());
    }
  }

  @Command(name = "probe", description = "Write to a share of the logs at a given time, such as that of a fault, and "
      + "print how long they took to accept it. No record is appended.")
  static final class Probe extends SharedCommand {
    @Option(names = "--at", paramLabel = "SECONDS", description = "The time, since the Unix epoch. Default: now.")
    private @Nullable Double epochSeconds;

    @Override
    protected void run() throws IOException, InterruptedException {
      Instant start = epochSeconds == null ? Instant.now() : Instant.ofEpochMilli((long) (epochSeconds * 1000));
      getOutput().printLine(new WriteProbe(requireBootstrap(), processIndex, processCount, getTimeout(DEFAULT_TIMEOUT))
          .measureLogs(start).toString());
    }
  }

  @Command(name = "stop", description = "Stop this machine's nodes.")
  static final class Stop extends BaseCommand {
    @Option(names = "--directory", required = true, paramLabel = "DIRECTORY", description = "As for 'scale start'.")
    private Path directory;

    @Option(names = "--rack", paramLabel = "RACK", description = "Only the nodes of this rack, such as rack-1.")
    private @Nullable String rack;

    @Option(names = "--delete", description = "Also delete their data, configuration and witness files.")
    private boolean delete;

    @Override
    protected void run() throws IOException {
      if (delete && rack != null) {
        throw createUsageError("--delete removes the witnesses of all nodes on this machine, so it excludes --rack");
      }
      HostNodes nodes = rack == null ? HostNodes.open(directory) : HostNodes.open(directory).selectRack(rack);
      if (delete) {
        nodes.destroy();
      } else {
        nodes.stop();
      }
      getOutput().printLine(JsonNodeFactory.instance.objectNode().put("stopped", nodes.nodes().size()).toString());
    }
  }
}
