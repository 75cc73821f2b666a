package io.tidemark.server.retention;

import io.tidemark.core.retention.LeaderCommand;
import io.tidemark.core.retention.PartitionPolicies;
import io.tidemark.core.state.Proposal;
import io.tidemark.protocol.message.Command;
import io.tidemark.protocol.message.ConsumerCommand;
import io.tidemark.protocol.message.PolicyCommand;
import io.tidemark.protocol.message.RetentionResponse;
import io.tidemark.server.runtime.Deadlines;
import io.tidemark.server.service.PolicyInheritance;
import io.tidemark.server.service.ReplicaAccess;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** On the leader of a later partition, puts a {@link PolicyInheritance} before each cut and eviction. */
final class PartitionCuts {
  private static final Logger LOGGER = LoggerFactory.getLogger(PartitionCuts.class);
  private static final long MIN_RETRY_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long MAX_RETRY_NANOS = TimeUnit.SECONDS.toNanos(30);

  private final ReplicaAccess replica;
  private final PolicyInheritance inheritance;
  private long refreshIntervalNanos = MIN_RETRY_NANOS;
  private OptionalLong refreshDeadlineNanos = OptionalLong.empty();

  PartitionCuts(ReplicaAccess replica) {
    this.replica = replica;
    inheritance = new PolicyInheritance(replica);
  }

  boolean needsPolicy(Command command) {
    return inheritance.isRequired()
        && (command instanceof PolicyCommand.Trim || command instanceof ConsumerCommand.EvictConsumer);
  }

  boolean needsPolicy(LeaderCommand command) {
    return inheritance.isRequired()
        && (command instanceof LeaderCommand.AdvanceFloor || command instanceof LeaderCommand.EvictForSpace);
  }

  /** Proposes a client's cut or eviction. A declaration that arrived after an eviction would undo that. */
  void proposeRequest(Proposal.Control proposal) {
    inheritance.inheritPolicy(failure -> failure.ifPresentOrElse(proposal.onResponse(),
        () -> replica.context().replica().propose(proposal)));
  }

  /** Proposes the planner's cut, unless the policy from which it was planned has changed. */
  void proposeCut(LeaderCommand cut, Runnable onCompletion) {
    RetentionResponse.LogPolicy plannedPolicy = PartitionPolicies.getLogPolicy(replica.getState());
    inheritance.inheritPolicy(failure -> {
      if (failure.isPresent()) {
        LOGGER.warn("A cut is postponed: {}", failure.get().message());
        replica.scheduleTask(MIN_RETRY_NANOS, onCompletion);
      } else if (plannedPolicy.equals(PartitionPolicies.getLogPolicy(replica.getState()))) {
        replica.proposeCommand(cut, _ -> onCompletion.run());
      } else {
        onCompletion.run();
      }
    });
  }

  /** Polls partition 0 while a declaration holds the floor, because no cut is planned then that would drop it. */
  void refreshDeclarations(boolean isLeader) {
    long nowNanos = replica.getNanoTime();
    if (!isLeader || !inheritance.isRequired() || !PartitionPolicies.hasPendingConsumer(replica.getState())) {
      refreshDeadlineNanos = OptionalLong.empty();
      refreshIntervalNanos = MIN_RETRY_NANOS;
    } else if (refreshDeadlineNanos.isEmpty()) {
      refreshDeadlineNanos = OptionalLong.of(nowNanos + refreshIntervalNanos);
    } else if (Deadlines.isDue(refreshDeadlineNanos, nowNanos)) {
      refreshIntervalNanos = Math.min(2 * refreshIntervalNanos, MAX_RETRY_NANOS);
      refreshDeadlineNanos = OptionalLong.of(nowNanos + refreshIntervalNanos);
      inheritance.inheritPolicy(_ -> {});
    }
  }

  OptionalLong getDeadlineNanos() {
    return refreshDeadlineNanos;
  }
}
