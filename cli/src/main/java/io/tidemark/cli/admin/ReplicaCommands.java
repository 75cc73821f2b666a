package io.tidemark.cli.admin;

import io.tidemark.api.ClusterResults;
import io.tidemark.cli.command.CommandFailure;
import io.tidemark.cli.command.Converters;
import io.tidemark.cli.command.PartitionOption;
import io.tidemark.client.ClusterAdmin;
import io.tidemark.client.TidemarkClient;
import io.tidemark.protocol.Units;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.MoveInfo;
import io.tidemark.protocol.model.NodeInfo;
import java.util.Collections;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The subcommands of {@code tidemark log} that change where a log is. */
final class ReplicaCommands {
  private ReplicaCommands() {}

  /** Starts a move, waits for its end, and checks that it was not cancelled. */
  abstract static class MoveCommand extends WaitingCommand {
    @Parameters(index = "0", paramLabel = "LOG", converter = Converters.LogNameConverter.class,
        description = "The log's name.")
    String logName;

    @Option(names = "--node", required = true, paramLabel = "N", split = ",",
        converter = Converters.NodeIdConverter.class, description = "The nodes, separated by commas.")
    List<Integer> nodeIds;

    @Mixin
    private NoWaitOption noWait;
    @Mixin
    private PartitionOption partitionOption = new PartitionOption();

    abstract Response.LogLocation startMove(ClusterAdmin admin);

    abstract boolean isReached(List<Integer> voters, List<Integer> readReplicas);

    @Override
    protected final void run(TidemarkClient client) throws InterruptedException {
      logName = partitionOption.qualifyName(logName);
      ClusterAdmin admin = client.getClusterAdmin();
      Response.LogLocation started = startMove(admin);
      if (noWait.set) {
        getOutput().printResult(ClusterResults.convertPlacement(started, false),
            "Started to change the replicas of log " + logName + "; see 'tidemark node moves'.");
        return;
      }
      waitUntilDone(NodeCommands.MOVE_TIMEOUT, () -> admin.listMoves().moves().stream()
          .filter(move -> move.logId() == started.logId()).findAny().map(MoveCommand::describeProgress));
      Response.LogLocation log = admin.locateLog(logName);
      List<Integer> voters = log.replicas().stream().map(NodeInfo::nodeId)
          .filter(nodeId -> !log.readReplicaIds().contains(nodeId)).toList();
      String placement = "voters on nodes " + voters + " and "
          + (log.readReplicaIds().isEmpty() ? "no read replicas" : "read replicas on nodes " + log.readReplicaIds());
      if (!isReached(voters, log.readReplicaIds())) {
        throw new CommandFailure("CANCELLED", "the move was cancelled or replaced, and log '" + logName + "' has "
            + placement + "; the controller's output gives the reason");
      }
      getOutput().printResult(ClusterResults.convertPlacement(log, true), "Log " + logName + " has " + placement + ".");
    }

    private static String describeProgress(MoveInfo move) {
      return Units.formatSize(move.remainingBytes()) + " to copy, " + formatRemainingTime(move.remainingMillis())
          + (move.waitingFor().isEmpty() ? "" : "; waiting for " + move.waitingFor());
    }
  }

  @Command(name = "move", description = "Move a log's voters to the given nodes. Rebalancing may move them again.")
  static final class Move extends MoveCommand {
    @Override
    Response.LogLocation startMove(ClusterAdmin admin) {
      return admin.moveLog(logName, nodeIds);
    }

    @Override
    boolean isReached(List<Integer> voters, List<Integer> readReplicas) {
      return voters.containsAll(nodeIds);
    }
  }

  @Command(name = "add-read-replica", description = "Add replicas that serve reads and never vote.")
  static final class AddReadReplica extends MoveCommand {
    @Override
    Response.LogLocation startMove(ClusterAdmin admin) {
      return admin.addReadReplicas(logName, nodeIds);
    }

    @Override
    boolean isReached(List<Integer> voters, List<Integer> readReplicas) {
      return readReplicas.containsAll(nodeIds);
    }
  }

  @Command(name = "remove-read-replica",
      description = "Remove read replicas. Their readers continue on other replicas.")
  static final class RemoveReadReplica extends MoveCommand {
    @Override
    Response.LogLocation startMove(ClusterAdmin admin) {
      return admin.removeReadReplicas(logName, nodeIds);
    }

    @Override
    boolean isReached(List<Integer> voters, List<Integer> readReplicas) {
      return Collections.disjoint(readReplicas, nodeIds);
    }
  }
}
