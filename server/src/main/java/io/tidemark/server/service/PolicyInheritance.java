package io.tidemark.server.service;

import io.tidemark.client.TidemarkException;
import io.tidemark.client.internal.AsyncClient;
import io.tidemark.client.internal.Failures;
import io.tidemark.core.retention.LeaderCommand;
import io.tidemark.core.retention.PartitionPolicies;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.Names;
import io.tidemark.protocol.Partitions;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.Query;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.message.RetentionResponse;
import io.tidemark.protocol.model.LogSettings;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Orders the cuts of a later partition after the registrations and settings of partition 0, where a change of the whole
 * log takes effect. A cut must be chosen before the call, and proposed only if the call succeeds.
 */
public record PolicyInheritance(ReplicaAccess replica) {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);

  /** Returns whether the log has a partition 0 other than itself. */
  public boolean isRequired() {
    return replica.context().descriptor().isLaterPartition();
  }

  /**
   * Reads the policy of partition 0 behind a read barrier, and commits it here if it differs. Passes the failure, if
   * any, to {@code onCompletion}, which runs at once unless {@link #isRequired}.
   */
  public void inheritPolicy(Consumer<Optional<Failure>> onCompletion) {
    if (!isRequired()) {
      onCompletion.accept(Optional.empty());
      return;
    }
    LogSettings previousSettings = replica.getState().getSettings();
    fetchPolicy().whenComplete((response, error) -> replica.context().guardedExecutor().execute(() -> {
      if (!(response instanceof RetentionResponse.LogPolicy policy)) {
        Failure cause = Failures.unwrapFailure(error);
        // No retry finds a partition that a restore has discarded.
        onCompletion.accept(Optional.of(replica.createFailure(
            cause.code() == ErrorCode.UNKNOWN_LOG ? ErrorCode.CONDITION_FAILED : ErrorCode.REPLICA_UNAVAILABLE,
            "a cut or an eviction needs the consumers and settings of partition 0: " + cause.message())));
      } else if (policy.equals(PartitionPolicies.getLogPolicy(replica.getState()))) {
        onCompletion.accept(Optional.empty());
      } else {
        replica.proposeCommand(new LeaderCommand.InheritPolicy(policy, previousSettings),
            result -> replica.scheduleTask(0,
                () -> onCompletion
                    .accept(result instanceof Failure failure ? Optional.of(failure) : Optional.empty())));
      }
    }));
  }

  private CompletableFuture<Response> fetchPolicy() {
    String name = replica.context().descriptor().name();
    long firstLogId = replica.getLogId() - Partitions.findIndex(name).orElseThrow();
    AsyncClient client = replica.context().client();
    return client.resolveLog(Partitions.formatName(Partitions.getLogName(name), 0), CALL_TIMEOUT)
        .thenCompose(first -> first.logId() == firstLogId
            ? client.queryLog(first, new Query.GetLogPolicy(), CALL_TIMEOUT)
            : CompletableFuture.failedFuture(TidemarkException.of(ErrorCode.UNKNOWN_LOG,
                "partition " + Names.quote(first.name()) + " belongs to another log of that name")));
  }
}
