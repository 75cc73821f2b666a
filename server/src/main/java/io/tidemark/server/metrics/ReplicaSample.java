package io.tidemark.server.metrics;

import io.tidemark.protocol.model.ConsumerInfo;
import io.tidemark.protocol.model.ReplicaStatus;
import io.tidemark.protocol.model.RetentionExplanation;
import java.util.List;
import java.util.Optional;

/**
 * One replica at one moment, without a barrier.
 *
 * @param leaderView present on the leader only, so that each log is reported once
 */
public record ReplicaSample(long logId, String logName, ReplicaStatus status, Optional<LeaderView> leaderView) {

  /**
   * What only a log's leader reports.
   *
   * @param healthyVoterCount the voters that are active and answer, the leader included
   */
  public record LeaderView(int voterCount, int healthyVoterCount, RetentionExplanation retention,
      List<ConsumerInfo> consumers) {}
}
