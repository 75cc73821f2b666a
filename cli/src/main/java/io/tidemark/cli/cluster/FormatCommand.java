package io.tidemark.cli.cluster;

import io.tidemark.protocol.model.NodeInfo;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.process.NodeProcess;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code tidemark format}. */
@Command(name = "format", description = "Prepare a node's empty data directory, once, when founding a cluster. Never "
    + "format a replacement disk: start the server on it, and it recovers from its peers.")
public final class FormatCommand extends ConfiguredCommand {
  @Option(names = "--new-cluster", description = "For an only founder: confirm that no other node belongs to an "
      + "earlier cluster of this cluster-id. With a loopback address, only required if such nodes have run on this "
      + "host.")
  private boolean isNewCluster;

  @Override
  protected void run() throws IOException {
    // Formatting opens no socket, so the listen address needs no consent.
    NodeConfig config = loadConfig(true);
    if (!isNewCluster && config.isReachableOnlyFounder() && NodeProcess.listFormerPeers(config).isEmpty()) {
      throw createUsageError("node " + config.nodeId() + " is the only founder of cluster " + config.clusterId()
          + ", and cannot tell whether that exists on other hosts. To found it, add --new-cluster. To replace this "
          + "node's disk or host, start the server without formatting");
    }
    Set<Integer> localPeerIds = isNewCluster ? Set.of() : NodeProcess.listUnverifiedPeerIds(config);
    if (!localPeerIds.isEmpty()) {
      throw createUsageError("node " + config.nodeId() + " is the only founder of cluster " + config.clusterId()
          + " and has no marker, but nodes " + localPeerIds + " of that cluster have run on this host. To found a new "
          + "cluster, add --new-cluster. To replace this node's disk, start the server without formatting");
    }
    List<Integer> formerPeerIds = NodeProcess.format(config, isNewCluster).stream().map(NodeInfo::nodeId).toList();
    if (!formerPeerIds.isEmpty()) {
      getOutput().printNotice("tidemark: this node has already founded cluster " + config.clusterId() + ", which nodes "
          + formerPeerIds + " joined. It will recover from them, or found a new cluster once they all run with empty "
          + "data directories. If they no longer exist, empty " + config.dataDirectory()
          + " and format it with --new-cluster");
    }
    getOutput().printResult(describeNode(config), "Formatted " + config.dataDirectory() + " for node "
        + config.nodeId() + " of cluster " + config.clusterId() + ".");
  }
}
