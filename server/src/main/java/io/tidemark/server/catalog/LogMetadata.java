package io.tidemark.server.catalog;

import io.tidemark.core.log.LogDescriptor;
import io.tidemark.core.placement.ReferenceCapacity;
import io.tidemark.protocol.Partitions;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.Membership;
import io.tidemark.protocol.model.MoveReason;
import io.tidemark.protocol.model.NodeInfo;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * What the catalog holds about a log.
 *
 * @param descriptor with the newest membership that is recorded as committed
 * @param token that of the request that created the log
 * @param foundingNonces the process and boot nonces that its creation named; emptied by the first move
 * @param version the offset of the last record that changed the log's hosts, plus 1, or more after an adoption;
 *        0 if none has
 * @param referenceCapacityBytes see {@link ReferenceCapacity}; 0 in format 1
 */
public record LogMetadata(LogDescriptor descriptor, long token, List<Long> foundingNonces, long version,
    Optional<Move> move, long referenceCapacityBytes) {

  /**
   * The membership that a log is moving to. The entry's {@code version} is the epoch of the change.
   *
   * @param hosts the nodes of the recorded membership and of every target since, any of which the log may have reached
   */
  public record Move(List<Integer> voters, List<Integer> readReplicas, List<Integer> hosts, MoveReason reason,
      long startMillis) {}

  /** Returns the entry of a log that is known only from a replica's descriptor or from the configuration. */
  public static LogMetadata of(LogDescriptor descriptor) {
    return new LogMetadata(descriptor, 0, List.of(), descriptor.membership().epoch(), Optional.empty(), 0);
  }

  public long getLogId() {
    return descriptor.logId();
  }

  public String getName() {
    return descriptor.name();
  }

  /** Returns the id of partition 0 of the partitioned log to which this one belongs, or else its own. */
  public long getFirstPartitionId() {
    return getLogId() - Partitions.findIndex(getName()).orElse(0);
  }

  /** Returns the nodes that must run a replica, ascending. */
  public List<Integer> listHosts() {
    if (move.isPresent()) {
      return move.get().hosts();
    }
    Membership membership = descriptor.membership();
    return membership.readReplicas().isEmpty() ? membership.voters() : membership.listMembers();
  }

  /** Returns the voters that the log has once any move has finished. */
  public List<Integer> getTargetVoters() {
    return move.map(Move::voters).orElse(descriptor.voters());
  }

  /** Returns the read replicas that the log has once any move has finished. */
  public List<Integer> getTargetReadReplicas() {
    return move.map(Move::readReplicas).orElse(descriptor.membership().readReplicas());
  }

  /** Returns where the log is. {@code nodes} gives the addresses of its hosts. */
  public Response.LogLocation toLocation(Function<List<Integer>, List<NodeInfo>> nodes, int leaderId) {
    List<Integer> readReplicas = Stream
        .concat(descriptor.membership().readReplicas().stream(), getTargetReadReplicas().stream()).distinct()
        .filter(nodeId -> !descriptor.voters().contains(nodeId) && !getTargetVoters().contains(nodeId)).toList();
    return new Response.LogLocation(getLogId(), getName(), nodes.apply(listHosts()), leaderId, readReplicas, version, 0,
        descriptor.firstOffset(), descriptor.partitionCount());
  }

  /** Returns the version after the record with {@code recordVersion}, which an adoption may have passed. */
  long computeNextVersion(long recordVersion) {
    return Math.max(recordVersion, version + 1);
  }

  LogMetadata withMove(CatalogRecord.MoveStarted start, long epoch) {
    List<Integer> hosts = Stream.of(listHosts(), start.voters(), start.readReplicas()).flatMap(List::stream).distinct()
        .sorted().toList();
    return new LogMetadata(descriptor, token, foundingNonces, epoch,
        Optional.of(new Move(start.voters(), start.readReplicas(), hosts, start.reason(), start.timeMillis())),
        referenceCapacityBytes);
  }

  LogMetadata withMembership(Membership membership, long newVersion) {
    return new LogMetadata(descriptor.withMembership(membership), token, List.of(), newVersion, Optional.empty(),
        referenceCapacityBytes);
  }

  LogMetadata withVoterCapacities(LongStream capacities) {
    return new LogMetadata(descriptor, token, foundingNonces, version, move,
        ReferenceCapacity.computeBytes(referenceCapacityBytes, capacities));
  }
}
