package io.tidemark.bench.cluster;

import io.tidemark.protocol.Units;
import io.tidemark.protocol.message.NodeRequest;
import io.tidemark.protocol.model.Address;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.security.NodeTls;
import io.tidemark.transport.Credentials;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;

/** Launches nodes and waits until they are ready. */
final class NodeStartup {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

  private final long startNanos = System.nanoTime();
  private final List<LocalNode> nodes;
  private final Map<LocalNode, LaunchedCommand> launchedServers = new LinkedHashMap<>();

  private NodeStartup(List<LocalNode> nodes) {
    this.nodes = nodes;
  }

  /**
   * Returns once each node has answered {@code request}. On failure, kills the processes that this call launched,
   * unless all nodes listen: a cluster that waits for an operator's command must keep running to receive it.
   */
  static void startNodes(List<LocalNode> nodes, NodeRequest request, Duration timeout) throws IOException {
    var startup = new NodeStartup(nodes);
    boolean allListen = false;
    try {
      startup.waitUntilReady(new NodeRequest.Ping(), timeout);
      allListen = true;
      startup.waitUntilReady(request, timeout);
    } catch (IOException | RuntimeException e) {
      if (allListen && startup.launchedServers.values().stream().allMatch(server -> server.process().isAlive())) {
        throw new IOException(e.getMessage() + ". The nodes keep running; see 'log status tidemark.metadata'", e);
      }
      startup.launchedServers.values().forEach(server -> server.process().destroyForcibly().onExit().join());
      throw e;
    }
  }

  private void waitUntilReady(NodeRequest request, Duration timeout) throws IOException {
    ensureProcessesRun();
    try (var probe = new NodeProbe()) {
      for (LocalNode node : nodes) {
        NodeConfig config = node.loadConfig();
        Address address = config.listenAddress();
        Credentials credentials = NodeTls.loadCredentials(config);
        Optional<String> problem = probe.sendRequest(address, credentials, request);
        while (problem.isPresent()) {
          ensureProcessesRun();
          if (Duration.ofNanos(System.nanoTime() - startNanos).compareTo(timeout) > 0) {
            throw new IOException("node " + node.getNodeId() + " at " + address + " was not ready within "
                + Units.formatDuration(timeout) + ": " + problem.get() + "; see " + node.getLogFile());
          }
          LockSupport.parkNanos(POLL_INTERVAL.toNanos());
          problem = probe.sendRequest(address, credentials, request);
        }
      }
    }
  }

  /** Called repeatedly, because a process that was just killed still appears to run for a moment. */
  private void ensureProcessesRun() throws IOException {
    for (LocalNode node : nodes) {
      LaunchedCommand server = launchedServers.get(node);
      if (server == null) {
        node.launchServer().ifPresent(command -> launchedServers.put(node, command));
      } else if (!server.process().isAlive()) {
        throw server.createExitException();
      }
    }
  }
}
