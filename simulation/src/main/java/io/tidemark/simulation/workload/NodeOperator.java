package io.tidemark.simulation.workload;

import io.tidemark.protocol.FormatVersion;
import io.tidemark.protocol.message.NodeRequest;
import io.tidemark.protocol.model.NodeState;
import io.tidemark.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/** Adds, drains and decommissions nodes, and creates logs that give the controller something to spread. */
final class NodeOperator extends Actor {
  private static final int MAX_NODE_COUNT = 10;
  private static final int MAX_LOG_COUNT = 3;
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  private final long maxIntervalNanos;

  NodeOperator(WorkloadContext context) {
    super(context);
    maxIntervalNanos = random.drawNanos(300, 3000);
  }

  @Override
  void start() {
    int nodeCount = context.cluster().getNodes().size();
    if (nodeCount < MAX_NODE_COUNT && random.drawChance(0.25)) {
      // A host must not start within a task of another.
      context.cluster().getScheduler().schedule(0, this::addNode);
    } else if (random.drawChance(0.25)) {
      client.getAsyncClient().createLog("extra-" + random.nextInt(MAX_LOG_COUNT), Map.of("max-bytes", "1MiB"), TIMEOUT);
    } else {
      NodeState state = random.drawElement(List.of(NodeState.ACTIVE, NodeState.DRAINED, NodeState.DECOMMISSIONING));
      client.getAsyncClient().callAnyNode(
          new NodeRequest.SetNodeState(random.nextInt(nodeCount) + 1, state, "operator"),
          TIMEOUT);
    }
    scheduleStep(maxIntervalNanos, this::start);
  }

  /** The node gets the current release, because a cluster that has been upgraded refuses an older one. */
  private void addNode() {
    SimulatedNode node = context.cluster().addNode();
    if (context.cluster().getInitialFormat() < FormatVersion.CURRENT) {
      node.kill();
      node.setFormatVersion(FormatVersion.CURRENT);
      node.start();
    }
  }
}
