package io.tidemark.server.replica;

import io.tidemark.core.consensus.FollowerStatus;
import io.tidemark.core.consensus.Leader;
import io.tidemark.core.consensus.RaftReplica;
import io.tidemark.core.leadership.LeadershipReason;
import io.tidemark.core.replica.Replica;
import io.tidemark.server.loop.EventLoopContext;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
/**
 * Hands over the leaderships of one event loop before the node stops, so that no log waits for an election. The old
 * leader keeps voting until it follows its successor. Used on that event loop.
 */
public final class ShutdownHandover {
  private static final long POLL_INTERVAL_NANOS = Duration.ofMillis(5).toNanos();
  /** A log accepts no appends during its transfer, so transfers must not queue for the voters' disks. */
  private static final int MAX_CONCURRENT_TRANSFERS = 16;
  /** Nodes that stop together would otherwise pass a leadership back and forth. */
  private static final int MAX_ATTEMPTS_PER_LOG = 3;

  private record Attempt(int count, long startNanos) {}

  private final ReplicaManager replicas;
  private final EventLoopContext loop;
  private final long attemptTimeoutNanos;
  private final Map<Long, Attempt> attemptsByLogId = new HashMap<>();
  private final CompletableFuture<Integer> result = new CompletableFuture<>();

  private ShutdownHandover(ReplicaManager replicas, EventLoopContext loop) {
    this.replicas = replicas;
    this.loop = loop;
    attemptTimeoutNanos = replicas.getConfig().getTimeouts().getTransferTimeoutNanos();
  }

  /** Starts the transfers on all event loops. The result is the number of logs that this node still leads. */
  public static CompletableFuture<Integer> transferLeaderships(ReplicaManager replicas) {
    return replicas.getLoopContexts().stream().map(loop -> {
      ShutdownHandover handover = new ShutdownHandover(replicas, loop);
      loop.eventLoop().execute(handover::pollLogs);
      return handover.result;
    }).reduce(CompletableFuture.completedFuture(0), (first, second) -> first.thenCombine(second, Integer::sum));
  }

  private void pollLogs() {
    long now = loop.eventLoop().getNanoTime();
    int runningCount = 0;
    Map<Long, RaftReplica> leadersByLogId = new TreeMap<>();
    for (Map.Entry<Long, LogReplica> entry : replicas.getReplicasOf(loop).entrySet()) {
      RaftReplica raft = entry.getValue().getRunningReplica().map(Replica::getRaft).orElse(null);
      if (raft == null) {
        continue;
      }
      Attempt attempt = attemptsByLogId.get(entry.getKey());
      Leader leader = raft.getLeader();
      if (attempt != null && now - attempt.startNanos() < attemptTimeoutNanos
          && (leader != null || raft.getLeaderId() == 0)) {
        runningCount++;
      } else if (leader != null) {
        leadersByLogId.put(entry.getKey(), raft);
      }
    }
    for (Map.Entry<Long, RaftReplica> entry : leadersByLogId.entrySet()) {
      if (runningCount < MAX_CONCURRENT_TRANSFERS && startAttempt(entry.getKey(), entry.getValue(), now)) {
        runningCount++;
      }
    }
    if (runningCount == 0) {
      result.complete(leadersByLogId.size());
    } else {
      loop.eventLoop().schedule(POLL_INTERVAL_NANOS, this::pollLogs);
    }
  }

  private boolean startAttempt(long logId, RaftReplica raft, long now) {
    List<FollowerStatus> followers = Objects.requireNonNull(raft.getLeader()).getFollowers();
    Attempt previous = attemptsByLogId.get(logId);
    int count = previous == null ? 0 : previous.count();
    long upCount = followers.stream().map(FollowerStatus::nodeId).filter(replicas.getPeerHealth()::isUp).count();
    // Without a majority of the other voters, a successor could commit nothing after this node has stopped.
    if (count == MAX_ATTEMPTS_PER_LOG || 2 * upCount <= followers.size() + 1) {
      return false;
    }
    attemptsByLogId.put(logId, new Attempt(count + 1, now));
    // A leader that was just elected knows no successor yet; the attempt then only waits for its followers.
    raft.getLeadership().requestTransfer(LeadershipReason.SHUTDOWN, 0);
    return true;
  }
}
