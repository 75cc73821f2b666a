package io.tidemark.kafka.group;

import io.tidemark.kafka.access.Caller;
import io.tidemark.kafka.access.Cluster;
import io.tidemark.server.security.Permission;

/** Finds the members that each group had under the previous coordinator. Used on the coordinator's loop. */
final class Takeover {
  private final Cluster cluster;
  private final GroupTable groups;
  private final LostMembers lostMembers;
  private long term;
  private long startNanos;

  Takeover(Cluster cluster, GroupTable groups, LostMembers lostMembers) {
    this.cluster = cluster;
    this.groups = groups;
    this.lostMembers = lostMembers;
  }

  /** Notices a change of the metadata log's leader. Call it periodically. */
  void checkLeader() {
    long currentTerm = cluster.getMetadataTerm();
    if (currentTerm > term) {
      term = currentTerm;
      startNanos = cluster.getEventLoop().getNanoTime();
      if (term > 1) {
        lostMembers.recordTakeover(startNanos);
      }
    }
  }

  /** Call it for each request that names a member, but a heartbeat. {@code generation} is negative if it has none. */
  void recordRequest(String groupId, Group group, Caller caller, String memberId, int generation) {
    recordMember(groupId, group, caller, memberId, generation);
    group.predecessors.recordNotification(memberId, caller, cluster.getEventLoop().getNanoTime());
  }

  /** Returns whether the sender is a member of an earlier coordinator, which may finish its batch under its id. */
  boolean recordHeartbeat(Group group, Caller caller, MemberKey key) {
    recordMember(key.groupId(), group, caller, key.memberId(), key.generation());
    return group.predecessors.recordHeartbeat(key.memberId(), caller, cluster.getEventLoop().getNanoTime());
  }

  private void recordMember(String groupId, Group group, Caller caller, String memberId, int generation) {
    if (Group.isAssignedId(memberId) && !group.hasMember(memberId)
        && (!lostMembers.containsGroup(groupId) || group.predecessors.isDiscovering())
        && caller.hasPermission(new Permission.AnyCheckpoint(groupId))) {
      groups.addGroup(groupId, group);
      group.predecessors.addFoundMember(memberId, generation, caller, cluster.getEventLoop().getNanoTime());
    }
  }

  /** Call it before a member joins. */
  void prepareJoin(Group group, JoinRequest request) {
    checkLeader();
    if (!lostMembers.containsGroup(request.groupId())
        && (!group.predecessors.isEmpty() || term > 1 && mayHaveHadMembers(group, request))) {
      group.predecessors.startDiscovery(request, startNanos, cluster.getEventLoop().getNanoTime());
    }
  }

  private static boolean mayHaveHadMembers(Group group, JoinRequest request) {
    return !request.protocolType().equals(JoinRequest.CONSUMER_PROTOCOL)
        || group.listLogNames().flatMap(group.leases::streamLeases).anyMatch(ConsumerLease::hasReplacedHolder);
  }
}
