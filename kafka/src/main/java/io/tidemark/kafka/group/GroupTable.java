package io.tidemark.kafka.group;

import io.tidemark.kafka.access.Caller;
import io.tidemark.kafka.wire.KafkaError;
import io.tidemark.server.catalog.KafkaMember;
import io.tidemark.server.security.Actors;
import io.tidemark.server.security.Permission;
import io.tidemark.transport.EventLoop;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The groups in memory. Rights are granted per log, so users who read different logs under one group id, and lack the
 * rights on each other's logs, form separate groups. Used on the coordinator's loop.
 */
final class GroupTable implements MembershipStore.Contents {
  private static final long PREDECESSOR_BYTES = 1024;

  private final EventLoop eventLoop;
  private final LostMembers lostMembers;
  private final Predecessors predecessors;
  private final Generations generations;
  private final Map<String, List<Group>> groupsById = new HashMap<>();

  GroupTable(EventLoop eventLoop, LostMembers lostMembers, Predecessors predecessors, Generations generations) {
    this.predecessors = predecessors;
    this.generations = generations;
    this.lostMembers = lostMembers;
    this.eventLoop = eventLoop;
  }

  @Override
  public List<KafkaMember> listMembers() {
    return Stream.concat(streamGroups().flatMap(Group::streamStoredMembers), predecessors.streamMembers()).toList();
  }

  @Override
  public void restoreMembers(Collection<KafkaMember> members) {
    members.forEach(predecessors::restoreMember);
  }

  @Override
  public void discardMembers() {
    streamGroups().toList().forEach(group -> group.resetGroup(KafkaError.NOT_COORDINATOR));
    predecessors.clear();
  }

  /** Returns an empty group, which is not in the table. */
  Group createGroup() {
    return new Group(eventLoop, lostMembers, predecessors, generations);
  }

  Set<String> getGroupIds() {
    return groupsById.keySet();
  }

  List<Group> listGroups(String groupId) {
    return groupsById.getOrDefault(groupId, List.of()).stream().filter(group -> !group.isUnused()).toList();
  }

  /**
   * Returns the group that has the member, or else reads one of the client's topics, or else shares all rights with the
   * client. Without one it returns an empty group, which is not in the table.
   */
  Group selectGroup(String groupId, String memberId, Group.Subscriber client) {
    List<Group> candidates = listGroups(groupId);
    return candidates.stream().filter(group -> group.hasMember(memberId)).findFirst()
        .or(() -> candidates.stream()
            .filter(group -> listReadTopics(groupId, group).anyMatch(Set.copyOf(client.topics())::contains))
            .findFirst())
        .or(() -> candidates.stream().filter(group -> sharesRights(groupId, group, client)).findFirst())
        .orElseGet(this::createGroup);
  }

  void addGroup(String groupId, Group group) {
    List<Group> groups = groupsById.computeIfAbsent(groupId, _ -> new ArrayList<>());
    if (!groups.contains(group)) {
      groups.add(group);
    }
  }

  void removeUnusedGroups() {
    groupsById.values().forEach(groups -> groups.removeIf(Group::isUnused));
    groupsById.values().removeIf(List::isEmpty);
  }

  long estimateBytes() {
    return streamGroups().mapToLong(Group::estimateBytes).sum()
        + PREDECESSOR_BYTES * predecessors.streamMembers().count();
  }

  private Stream<Group> streamGroups() {
    return groupsById.values().stream().flatMap(List::stream);
  }

  static String getUserName(Caller caller) {
    return Actors.getUserName(caller.getActor());
  }

  static boolean mayCheckpoint(Caller caller, String groupId, String logName) {
    return caller.hasPermission(Permission.ofCheckpoint(logName, groupId));
  }

  /** A subscription counts only with the right, so that nobody can claim another user's log. */
  private static Stream<String> listReadTopics(String groupId, Group group) {
    return Stream.concat(group.listLogNames(), group.listSubscribers().flatMap(
        subscriber -> subscriber.topics().stream()
            .filter(topic -> mayCheckpoint(subscriber.caller(), groupId, topic))));
  }

  /**
   * Decides whether two users belong to one team, where no subscription shows it, as with Connect's workers. A user in
   * {@code admin-users} has no grants, so either may allow it.
   */
  private static boolean sharesLog(String groupId, Caller first, Caller second) {
    return first.hasPermission(new Permission.SharedCheckpoint(groupId, getUserName(second)))
        || second.hasPermission(new Permission.SharedCheckpoint(groupId, getUserName(first)));
  }

  private static boolean sharesRights(String groupId, Group group, Group.Subscriber client) {
    if (listReadTopics(groupId, group).findAny().isEmpty()
        && !group.listSubscribers().allMatch(subscriber -> sharesLog(groupId, subscriber.caller(), client.caller()))) {
      return false;
    }
    return listReadTopics(groupId, group).allMatch(topic -> mayCheckpoint(client.caller(), groupId, topic))
        && group.listSubscribers().allMatch(subscriber -> client.topics().stream()
            .allMatch(topic -> mayCheckpoint(subscriber.caller(), groupId, topic)));
  }
}
