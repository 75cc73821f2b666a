package io.tidemark.cli.cluster;

import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.process.NodeProcess;
import java.io.IOException;
import picocli.CommandLine.Command;

/** {@code tidemark format}. */
@Command(name = "format", description = "Prepare a node's empty data directory, once, when founding a cluster. Never "
    + "format a replacement disk: start the server on it, and it recovers from its peers.")
public final class FormatCommand extends ConfiguredCommand {
  @Override
  protected void run() throws IOException {
    // Formatting opens no socket, so the listen address needs no consent.
    NodeConfig config = loadConfig(true);
    NodeProcess.format(config);
    getOutput().printResult(describeNode(config), "Formatted " + config.dataDirectory() + " for node "
        + config.nodeId() + " of cluster " + config.clusterId() + ".");
  }
}
