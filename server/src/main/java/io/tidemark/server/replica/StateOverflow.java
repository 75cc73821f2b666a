package io.tidemark.server.replica;

import io.tidemark.protocol.message.NodeRequest;
import io.tidemark.protocol.message.StatusResponse;
import io.tidemark.server.runtime.NodeResources;
import java.time.Duration;

/**
 * Stops a follower whose state does not fit its heap, but only if its leader's heap is far larger. With equal heaps all
 * voters would reach the limit together, and the log would lose its majority. Used on the replica's event loop.
 */
final class StateOverflow {
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);

  private final LogReplica owner;
  private final ReplicaIncarnation.Setup setup;
  private long nextCheckNanos;

  StateOverflow(LogReplica owner, ReplicaIncarnation.Setup setup) {
    this.owner = owner;
    this.setup = setup;
    nextCheckNanos = setup.loop().eventLoop().getNanoTime();
  }

  void checkLeader(ReplicaIncarnation run, long stateBytes) {
    long nowNanos = setup.loop().eventLoop().getNanoTime();
    if (nowNanos - nextCheckNanos < 0) {
      return;
    }
    nextCheckNanos = nowNanos + CHECK_INTERVAL.toNanos();
    NodeResources resources = setup.services().resources();
    long ownBudgetBytes = resources.getReplicationMemory().getStateBudget().getLimitBytes();
    setup.services().nodeDirectory().findNode(run.getReplica().getRaft().getLeaderId())
        .ifPresent(leader -> setup.loop().client().callNode(leader, new NodeRequest.DescribeNode(), CHECK_INTERVAL)
            .thenAcceptAsync(response -> {
              // Other replicas may have stopped meanwhile.
              if (!run.isClosed() && response instanceof StatusResponse.NodeDescription description
                  && description.stateBudgetBytes() / 3 * 2 > ownBudgetBytes
                  && resources.getReplicationMemory().getStateBudget().isOverflow(stateBytes, 0)) {
                resources.getReplicaLimit().excludeReplica(setup.descriptor().logId(), stateBytes);
                owner.restart(RetriableProblems.STATE_OVERFLOW);
              }
            }, setup.loop().eventLoop()));
  }
}
