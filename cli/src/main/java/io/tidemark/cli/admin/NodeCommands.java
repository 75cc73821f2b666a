package io.tidemark.cli.admin;

import io.tidemark.api.ClusterResults;
import io.tidemark.api.JsonObject;
import io.tidemark.cli.command.ClientCommand;
import io.tidemark.cli.command.CommandFailure;
import io.tidemark.cli.command.Converters;
import io.tidemark.cli.command.Formats;
import io.tidemark.cli.command.Table;
import io.tidemark.client.ClusterAdmin;
import io.tidemark.client.LogProblem;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.TidemarkException;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.Units;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.NodeState;
import io.tidemark.protocol.model.NodeSummary;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code tidemark node}. */
@Command(name = "node", description = "List nodes, restart them safely, and remove them.",
    subcommands = {NodeCommands.ListNodes.class, NodeCommands.Drain.class, NodeCommands.Undrain.class,
        NodeCommands.OkToStop.class, NodeCommands.WaitReady.class, NodeCommands.Decommission.class,
        NodeCommands.Moves.class})
public final class NodeCommands {
  /** Copying terabytes takes hours, so a command that waits for moves has no practical limit of its own. */
  static final Duration MOVE_TIMEOUT = Duration.ofDays(30);

  private static final Duration DRAIN_TIMEOUT = Duration.ofMinutes(1);
  private static final Duration READY_TIMEOUT = Duration.ofMinutes(30);
  private static final int MAX_LISTED_PROBLEMS = 5;

  private NodeCommands() {}

  /** A command on nodes, whose ids are parameters or the value of {@code --node}. */
  abstract static class NodeCommand extends WaitingCommand {
    @Parameters(paramLabel = "N", converter = Converters.NodeIdConverter.class, description = "The node's id.")
    private List<Integer> parameterIds = new ArrayList<>();

    @Option(names = "--node", paramLabel = "N", split = ",", converter = Converters.NodeIdConverter.class,
        description = "The same as the parameter.")
    private List<Integer> optionIds = new ArrayList<>();

    final Set<Integer> getNodeIds() {
      Set<Integer> nodeIds = new TreeSet<>(parameterIds);
      nodeIds.addAll(optionIds);
      if (nodeIds.isEmpty()) {
        throw createUsageError("Missing required parameter: 'N'");
      }
      return nodeIds;
    }

    final int getNodeId() {
      Set<Integer> nodeIds = getNodeIds();
      if (nodeIds.size() > 1) {
        throw createUsageError("this command takes one node, not " + nodeIds);
      }
      return nodeIds.iterator().next();
    }

    final void printNode(ClusterAdmin admin, String text) {
      NodeSummary node = admin.getNode(getNodeId());
      getOutput().printResult(new JsonObject().put("node_id", getNodeId()).put("state", node.state())
          .put("replica_count", node.replicaCount()), text);
    }
  }

  @Command(name = "list", description = "Show each node's state, replicas, leaders and traffic.")
  static final class ListNodes extends ClientCommand {
    @Option(names = "--all", description = "Include decommissioned nodes.")
    private boolean all;

    @Override
    protected void run(TidemarkClient client) {
      Response.NodeList list = client.getClusterAdmin().listNodes();
      boolean confirmed = list.controllerId() != 0;
      getOutput().printList(list.nodes().stream().filter(node -> all || node.state() != NodeState.REMOVED).toList(),
          node -> ClusterResults.convertNode(node, list.controllerId()),
          new Table("NODE", "RACK", "ADDRESS", "STATE", "REPLICAS", "LEADERS", "APPENDS", "USED", "CAPACITY", "NOTE"),
          (table, node) -> table.addRow(node.node().nodeId(), node.node().rack(), node.node().address(),
              node.state() == NodeState.ACTIVE && !node.isUp() ? "down" : node.state(), node.replicaCount(),
              confirmed ? node.leaderCount() : null,
              confirmed ? Units.formatSize(node.leaderBytesPerSecond()) + "/s" : null,
              confirmed ? Units.formatSize(node.usedBytes()) : null, Units.formatSize(node.capacityBytes()),
              describeNode(node, list.controllerId())));
      if (!confirmed) {
        getOutput().printNotice("The controller does not answer, so this list may be out of date; see 'tidemark log "
            + "status tidemark.metadata'.");
      }
    }

    private static String describeNode(NodeSummary node, int controllerId) {
      List<String> notes = new ArrayList<>();
      if (node.metadataVoter()) {
        notes.add(node.node().nodeId() == controllerId ? "controller" : "metadata voter");
      }
      if (!node.isUp() && node.state() != NodeState.REMOVED) {
        notes.add("down since " + Formats.formatTime(node.downSinceMillis()));
      }
      if (node.repairAtMillis() != 0 && node.replicaCount() > 0) {
        notes.add("repair from " + Formats.formatTime(node.repairAtMillis()));
      }
      return String.join(", ", notes);
    }
  }

  @Command(name = "drain", description = "Hand over a node's leaderships and keep new replicas off it, until it is "
      + "undrained. It keeps its replicas, and takes one of a new log only if no other node can.")
  static final class Drain extends NodeCommand {
    @Mixin
    private NoWaitOption noWait;

    @Override
    protected void run(TidemarkClient client) throws InterruptedException {
      ClusterAdmin admin = client.getClusterAdmin();
      int nodeId = getNodeId();
      admin.drainNode(nodeId);
      if (!noWait.set) {
        waitUntilDone(DRAIN_TIMEOUT, () -> Optional.of(admin.listLedLogs(nodeId)).filter(names -> !names.isEmpty())
            .map(names -> "node " + nodeId + " still leads " + names.size() + " logs, such as '" + names.getFirst()
                + "'; each needs a current voter on a node that is not drained"));
      }
      printNode(admin, "Node " + nodeId + (noWait.set ? " is draining." : " is drained and leads no log.")
          + " Return it to service with 'tidemark node undrain " + nodeId + "'.");
    }
  }

  @Command(name = "undrain", description = "Return a drained node to service, or stop its decommissioning.")
  static final class Undrain extends NodeCommand {
    @Override
    protected void run(TidemarkClient client) {
      client.getClusterAdmin().undrainNode(getNodeId());
      printNode(client.getClusterAdmin(), "Node " + getNodeId() + " is active.");
    }
  }

  @Command(name = "ok-to-stop", description = "Succeed if every log keeps a majority of current voters while the given "
      + "nodes are stopped together.")
  static final class OkToStop extends NodeCommand {
    @Override
    protected void run(TidemarkClient client) {
      Set<Integer> nodeIds = getNodeIds();
      List<LogProblem> problems = client.getClusterAdmin().checkStop(nodeIds);
      JsonObject result = new JsonObject().put("node_ids", nodeIds).put("ok_to_stop", problems.isEmpty())
          .put("problems", problems);
      if (!problems.isEmpty()) {
        throw new CommandFailure("NOT_OK_TO_STOP", "stopping nodes " + nodeIds + " would leave " + problems.size()
            + " logs without a current majority; wait for the other nodes with 'tidemark node wait-ready'"
            + problems.stream().limit(MAX_LISTED_PROBLEMS).map(next -> "\n  " + next.logName() + ": " + next.problem())
                .collect(Collectors.joining()),
            result);
      }
      getOutput().printResult(result, "Every log keeps its majority without nodes " + nodeIds + ".");
    }
  }

  @Command(name = "wait-ready", description = "Wait until a node has joined, and each of its replicas is current and "
      + "counts toward quorums.")
  static final class WaitReady extends NodeCommand {
    @Override
    protected void run(TidemarkClient client) throws InterruptedException {
      ClusterAdmin admin = client.getClusterAdmin();
      int nodeId = getNodeId();
      waitUntilDone(READY_TIMEOUT, () -> {
        Optional<NodeSummary> node = admin.findNode(nodeId);
        if (node.isPresent() && node.get().state() == NodeState.REMOVED) {
          throw TidemarkException.of(ErrorCode.INVALID_ARGUMENT, "node " + nodeId + " was decommissioned");
        }
        if (node.isEmpty() || !node.get().isUp()) {
          return Optional.of("node " + nodeId + (node.isEmpty() ? " has not joined the cluster" : " is down"));
        }
        List<LogProblem> problems = admin.checkReadiness(nodeId);
        return problems.stream().findFirst().map(
            first -> first.logName().isEmpty() ? first.problem()
                : problems.size() + " replicas are not ready, such as '" + first.logName() + "': "
                    + first.problem());
      });
      getOutput().printResult(new JsonObject().put("node_id", nodeId).put("ready", true),
          "Node " + nodeId + " is ready.");
    }
  }

  @Command(name = "decommission", description = "Move every replica off a node, running or not, and remove it from the "
      + "cluster for good.")
  static final class Decommission extends NodeCommand {
    @Mixin
    private NoWaitOption noWait;

    @Override
    protected void run(TidemarkClient client) throws InterruptedException {
      ClusterAdmin admin = client.getClusterAdmin();
      int nodeId = getNodeId();
      admin.decommissionNode(nodeId);
      if (noWait.set) {
        printNode(admin, "Node " + nodeId + " is being decommissioned; see 'tidemark node moves'.");
        return;
      }
      waitUntilDone(MOVE_TIMEOUT, () -> {
        NodeSummary node = admin.getNode(nodeId);
        if (node.state() == NodeState.REMOVED) {
          return Optional.empty();
        }
        // Asked first, because a list without the controller may predate the decommissioning.
        String progress = summarizeMoves(admin.listMoves());
        if (node.state() == NodeState.ACTIVE && admin.getNode(nodeId).state() == NodeState.ACTIVE) {
          throw new CommandFailure("CANCELLED", "node " + nodeId + " was undrained, which ended its decommissioning");
        }
        return Optional.of(node.replicaCount() + " replicas left on node " + nodeId + ": " + progress);
      });
      printNode(admin, "Node " + nodeId + " is decommissioned. Its process can be stopped and its disk erased.");
    }
  }

  @Command(name = "moves", description = "Show the replicas that are moving, with progress and the time that remains.")
  static final class Moves extends WaitingCommand {
    @Option(names = "--wait", description = "First wait until no move is under way or waiting.")
    private boolean waits;

    @Override
    protected void run(TidemarkClient client) throws InterruptedException {
      ClusterAdmin admin = client.getClusterAdmin();
      if (waits) {
        waitUntilDone(MOVE_TIMEOUT,
            () -> Optional.of(admin.listMoves()).filter(Moves::hasWork).map(WaitingCommand::summarizeMoves));
      }
      Response.MoveList list = admin.listMoves();
      Table table = new Table("LOG", "REASON", "FROM", "TO", "COPIED", "TIME", "WAITING FOR");
      list.moves().forEach(move -> table.addRow(move.logName(), move.reason(), move.voters(), move.targetVoters(),
          Units.formatSize(move.totalBytes() - move.remainingBytes()) + " of " + Units.formatSize(move.totalBytes()),
          move.remainingMillis().map(Formats::formatMillis).orElse(null), move.waitingFor()));
      getOutput().printResult(ClusterResults.convertMoves(list), hasWork(list)
          ? (list.moves().isEmpty() ? "" : table.formatRows() + "\n") + summarizeMoves(list) + "."
          : "No replica is moving.");
    }

    private static boolean hasWork(Response.MoveList list) {
      return !list.moves().isEmpty() || list.pendingCount() > 0;
    }
  }
}
