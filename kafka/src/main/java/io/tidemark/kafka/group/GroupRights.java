package io.tidemark.kafka.group;

import io.tidemark.kafka.access.Caller;
import io.tidemark.kafka.wire.KafkaError;
import io.tidemark.kafka.wire.Partition;
import io.tidemark.protocol.message.Response;
import io.tidemark.server.security.Permission;
import java.util.concurrent.CompletableFuture;

/** What a client may do in a group. */
final class GroupRights {
  private GroupRights() {}

  /** Completes with the partition's log if the caller may move the group's consumer of that log. */
  static CompletableFuture<Response> resolveConsumer(Caller caller, String groupId, Partition<?> partition) {
    return caller.callLog(partition, location -> caller.callIfAllowed(Permission.ofCheckpoint(location.name(), groupId),
        () -> CompletableFuture.completedFuture(location)));
  }

  /** A group belongs to no log, so acting in it takes the right on every log for which it holds a lease. */
  static boolean mayAct(Caller caller, String groupId, Group group) {
    return group.listLogNames().allMatch(log -> GroupTable.mayCheckpoint(caller, groupId, log));
  }

  /** While a group reads no log, its members need the right for its name on some log. */
  static boolean mayBeMember(Caller caller, String groupId, Group group) {
    return group.leases.isEmpty()
        ? caller.hasPermission(new Permission.AnyCheckpoint(groupId))
        : mayAct(caller, groupId, group);
  }

  static boolean maySee(Caller caller, String groupId, Group group) {
    return group.leases.isEmpty()
        ? group.isEmpty() || mayBeMember(caller, groupId, group)
        : group.listLogNames().allMatch(log -> caller.hasPermission(new Permission.Describe(log)));
  }

  static void removeUnauthorizedMembers(String groupId, Group group) {
    group.removeMembers(member -> !mayBeMember(member.caller, groupId, group), KafkaError.GROUP_AUTHORIZATION_FAILED);
  }
}
