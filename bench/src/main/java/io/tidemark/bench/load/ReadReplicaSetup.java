package io.tidemark.bench.load;

import io.tidemark.client.LogStatus;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.TidemarkException;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.Units;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.NodeInfo;
import io.tidemark.protocol.model.ReplicaStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.locks.LockSupport;

/** Gives the logs of a run their read replicas. */
final class ReadReplicaSetup {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  private ReadReplicaSetup() {}

  /** Adds {@code count} read replicas to each log, spread over the racks, and waits until all of them serve reads. */
  static void addReadReplicas(TidemarkClient client, List<String> logNames, int count, Duration timeout) {
    List<NodeInfo> nodes = client.getAdmin().describeCluster().nodes();
    for (String logName : logNames) {
      client.getClusterAdmin().addReadReplicas(logName,
          chooseNodes(nodes, client.getAdmin().resolveLog(logName), count));
    }
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    for (String logName : logNames) {
      while (countServingReadReplicas(client.getAdmin().getLogStatus(logName)) < count) {
        if (System.nanoTime() - deadlineNanos > 0) {
          throw TidemarkException.of(ErrorCode.REPLICA_UNAVAILABLE, "the read replicas of log " + logName
              + " did not start within " + Units.formatDuration(timeout) + "; see 'tidemark node moves'");
        }
        LockSupport.parkNanos(POLL_INTERVAL.toNanos());
      }
    }
  }

  private static List<Integer> chooseNodes(List<NodeInfo> nodes, Response.LogLocation location, int count) {
    List<Integer> voterIds = location.replicas().stream().map(NodeInfo::nodeId).toList();
    List<NodeInfo> candidates = new ArrayList<>(
        nodes.stream().filter(node -> !voterIds.contains(node.nodeId())).toList());
    if (candidates.size() < count) {
      throw new IllegalArgumentException("--read-replicas " + count + " needs " + (voterIds.size() + count)
          + " nodes, and the cluster has " + nodes.size());
    }
    List<NodeInfo> chosen = new ArrayList<>();
    while (chosen.size() < count) {
      NodeInfo next = Collections.min(candidates,
          Comparator.comparingLong(node -> chosen.stream().filter(other -> other.rack().equals(node.rack())).count()));
      candidates.remove(next);
      chosen.add(next);
    }
    return chosen.stream().map(NodeInfo::nodeId).toList();
  }

  private static long countServingReadReplicas(LogStatus status) {
    return status.replicas().stream().flatMap(replica -> replica.status().stream())
        .filter(report -> report.state() == ReplicaStatus.State.READ_REPLICA && report.waitingFor().isEmpty()).count();
  }
}
