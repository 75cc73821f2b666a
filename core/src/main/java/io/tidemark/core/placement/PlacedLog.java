package io.tidemark.core.placement;

import java.util.List;
import java.util.stream.Stream;

/**
 * A log as the planners see it. During a move, {@code voters} and {@code readReplicas} are its target.
 *
 * @param incomingNodeIds the nodes that are copying the log
 * @param fixedBytes the setting {@code max-bytes}, or 0 for a log that shares space
 * @param requiredBytes the smallest budget with which the log keeps everything that it must keep
 * @param budgetBytes the budget that the log has now
 * @param referenceBytes the usable part of its {@link ReferenceCapacity}
 */
public record PlacedLog(long logId, List<Integer> voters, List<Integer> readReplicas, boolean moving,
    List<Integer> incomingNodeIds, long fixedBytes, long requiredBytes, long budgetBytes, long referenceBytes) {

  /** Describes a log that has only voters and is not moving. */
  public PlacedLog(long logId, List<Integer> voters, long fixedBytes, long requiredBytes) {
    this(logId, voters, List.of(), false, List.of(), fixedBytes, requiredBytes, requiredBytes, 0);
  }

  /** Returns the voters and the read replicas. */
  public List<Integer> listHosts() {
    return readReplicas.isEmpty() ? voters : Stream.concat(voters.stream(), readReplicas.stream()).toList();
  }

  /** Returns this log during {@code move}. */
  public PlacedLog withMove(PlannedMove move) {
    List<Integer> hosts = listHosts();
    List<Integer> incoming = Stream.concat(move.voters().stream(), move.readReplicas().stream())
        .filter(nodeId -> !hosts.contains(nodeId) || incomingNodeIds.contains(nodeId)).toList();
    return new PlacedLog(logId, move.voters(), move.readReplicas(), true, incoming, fixedBytes, requiredBytes,
        budgetBytes, referenceBytes);
  }

  /** Returns this log with other space requirements. */
  public PlacedLog withBytes(long newFixedBytes, long newRequiredBytes, long newBudgetBytes) {
    return new PlacedLog(logId, voters, readReplicas, moving, incomingNodeIds, newFixedBytes, newRequiredBytes,
        newBudgetBytes, referenceBytes);
  }
}
