package io.tidemark.protocol.model;

import java.util.List;
import java.util.Optional;

/**
 * A change of one log's replicas that is under way.
 *
 * @param voters the voters before the move
 * @param totalBytes what the new replicas have to copy altogether
 * @param remainingMillis absent until copying has been measured
 * @param waitingFor what keeps the move from its next step, or empty
 */
public record MoveInfo(long logId, String logName, MoveReason reason, List<Integer> voters, List<Integer> targetVoters,
    List<Integer> targetReadReplicas, long startMillis, long totalBytes, long remainingBytes,
    Optional<Long> remainingMillis, String waitingFor) {}
