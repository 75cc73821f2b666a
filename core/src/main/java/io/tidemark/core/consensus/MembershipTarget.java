package io.tidemark.core.consensus;

import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.Names;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.ReplicaRequest;
import io.tidemark.protocol.model.Membership;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.Stream;

/** The membership that a request asks for. Both lists are ascending. */
record MembershipTarget(long epoch, List<Integer> voters, List<Integer> readReplicas) {
  static MembershipTarget of(ReplicaRequest.ChangeMembership request) {
    return new MembershipTarget(request.epoch(), request.voters().stream().sorted().toList(),
        request.readReplicas().stream().sorted().toList());
  }

  static MembershipTarget of(Membership membership) {
    return new MembershipTarget(membership.epoch(), membership.targetVoters(), membership.readReplicas());
  }

  /** Returns why a log with {@code current} cannot have this target, if there is a reason. */
  Optional<Failure> check(Membership current, IntFunction<Optional<String>> findRack) {
    List<Integer> members = Stream.concat(voters.stream(), readReplicas.stream()).toList();
    if (epoch <= 0 || voters.isEmpty() || voters.size() > Membership.MAX_VOTER_COUNT
        || readReplicas.size() > Membership.MAX_READ_REPLICA_COUNT) {
      return refuse("epoch=" + epoch + " with " + voters.size() + " voters and " + readReplicas.size()
          + " read replicas is out of range; expected a positive epoch, 1 to " + Membership.MAX_VOTER_COUNT
          + " voters and at most " + Membership.MAX_READ_REPLICA_COUNT + " read replicas");
    }
    if (Set.copyOf(members).size() < members.size()) {
      return refuse("voters " + voters + " and read replicas " + readReplicas + " name a node twice");
    }
    for (int nodeId : members) {
      if (current.getRole(nodeId) == Membership.Role.NONE && findRack.apply(nodeId).isEmpty()) {
        // The leader's copy of the catalog may be behind.
        return Optional.of(Failure.of(ErrorCode.REPLICA_UNAVAILABLE,
            "node " + nodeId + " is not a node of the cluster as far as the log's leader knows"));
      }
    }
    // A joint quorum needs a majority of both sets, so it survives whatever both of them survive.
    Optional<String> criticalRack = findCriticalRack(voters, findRack);
    if (criticalRack.isPresent() && findCriticalRack(current.voters(), findRack).isEmpty()) {
      return refuse("voters " + voters + " would lose their majority with rack " + Names.quote(criticalRack.get())
          + ", and the current voters " + current.voters() + " survive the loss of any rack; choose other nodes");
    }
    return Optional.empty();
  }

  /** Returns a rack whose loss leaves no majority of {@code nodeIds}. */
  private static Optional<String> findCriticalRack(List<Integer> nodeIds, IntFunction<Optional<String>> findRack) {
    return nodeIds.stream().flatMap(nodeId -> findRack.apply(nodeId).stream())
        .filter(rack -> !Membership.isMajority(nodeIds, nodeId -> !findRack.apply(nodeId).equals(Optional.of(rack))))
        .findFirst();
  }

  private static Optional<Failure> refuse(String problem) {
    return Optional.of(Failure.of(ErrorCode.INVALID_ARGUMENT, problem));
  }
}
