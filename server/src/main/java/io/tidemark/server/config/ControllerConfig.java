package io.tidemark.server.config;

import java.time.Duration;
import java.util.Optional;

/**
 * The settings that take effect while the node runs the controller.
 *
 * @param repairDelay how long a node is down before its replicas are replaced
 * @param rackRepairDelay the same while most of the node's rack is down
 * @param maxMoves how many logs move at once
 * @param maxMovesPerNode how many replicas one node copies at once
 * @param rebalanceDelay how long the nodes must be unchanged before replicas move to even the load; if absent, never
 * @param leaderBalanceInterval how often leaders are spread by their traffic; if absent, never
 * @param catalogSnapshotRecords the fewest records of the metadata log between two of its snapshots
 */
public record ControllerConfig(Duration repairDelay, Duration rackRepairDelay, int maxMoves, int maxMovesPerNode,
    Optional<Duration> rebalanceDelay, Optional<Duration> leaderBalanceInterval, int catalogSnapshotRecords) {}
