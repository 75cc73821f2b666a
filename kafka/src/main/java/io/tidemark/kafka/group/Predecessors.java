package io.tidemark.kafka.group;

import io.tidemark.kafka.access.Caller;
import io.tidemark.kafka.wire.ApiKey;
import io.tidemark.kafka.wire.ClientSoftware;
import io.tidemark.kafka.wire.KafkaError;
import io.tidemark.protocol.model.Identity;
import io.tidemark.server.catalog.KafkaMember;
import io.tidemark.server.security.NodeSecurity;
import io.tidemark.server.security.Permission;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The former members of all groups that may still process records: those that a reset has removed, and those of an
 * earlier coordinator. The next generation waits for them as for members, or two clients would work on one partition.
 * Used on the coordinator's loop.
 */
final class Predecessors {
  /** Bounds the wait for a client that shows by neither a heartbeat nor a connection that it runs. */
  private static final int MAX_SILENCE_MILLIS = 1_800_000;
  /** A client that ends sends a last commit, and after its refusal closes the connection without leaving the group. */
  private static final int MAX_SHUTDOWN_MILLIS = 10_000;

  private static final class Predecessor {
    final long startNanos;
    /** Whether it is a member of an earlier coordinator. */
    final boolean isRestored;
    KafkaMember member;
    long lastContactNanos;
    boolean wasLastContactCommit;
    /** Null until a member of an earlier coordinator contacts this one. */
    @Nullable
    Caller caller;

    Predecessor(KafkaMember member, @Nullable Caller caller, long startNanos, long lastContactNanos) {
      this.member = member;
      this.caller = caller;
      this.startNanos = startNanos;
      this.lastContactNanos = lastContactNanos;
      isRestored = caller == null;
    }

    void recordContact(Caller sender, KafkaMember.State state, long nowNanos) {
      member = member.withState(state);
      caller = sender;
      lastContactNanos = nowNanos;
      wasLastContactCommit = false;
    }

    boolean isConnected() {
      return caller != null && !caller.getChannel().isClosed();
    }

    boolean isExpired(long nowNanos) {
      long silenceMillis = TimeUnit.NANOSECONDS.toMillis(nowNanos - lastContactNanos);
      return TimeUnit.NANOSECONDS.toMillis(nowNanos - startNanos) > member.rebalanceTimeoutMillis()
          || switch (member.state()) {
            case ACTIVE, JOINING -> silenceMillis > member.sessionTimeoutMillis();
            // Only kafka-clients outlasts a closed connection. The others may close without a request that names them.
            case NOTIFIED -> !isConnected() && (silenceMillis > MAX_SILENCE_MILLIS
                || caller != null && caller.getSoftware() != ClientSoftware.JAVA
                || wasLastContactCommit && silenceMillis <= MAX_SHUTDOWN_MILLIS);
          };
    }
  }

  /** By group id, and then by member id. */
  private final Map<String, Map<String, Predecessor>> predecessors = new HashMap<>();
  private final NodeSecurity security;
  private final LongSupplier nanoClock;

  Predecessors(NodeSecurity security, LongSupplier nanoClock) {
    this.security = security;
    this.nanoClock = nanoClock;
  }

  Stream<KafkaMember> streamMembers() {
    return predecessors.values().stream().flatMap(group -> group.values().stream()).map(found -> found.member);
  }

  void restoreMember(KafkaMember member) {
    putPredecessor(new Predecessor(member, null, nanoClock.getAsLong(), nanoClock.getAsLong()));
  }

  /** Call it before a reset removes {@code member}, which answers a request that waits. */
  void addMember(Member member) {
    KafkaMember stored = member.toStored();
    if (member.isWaiting() && stored.state() == KafkaMember.State.ACTIVE) {
      stored =
          stored.withState(member.request.claimsPartitions() ? KafkaMember.State.NOTIFIED : KafkaMember.State.JOINING);
    }
    long nowNanos = nanoClock.getAsLong();
    putPredecessor(
        new Predecessor(stored, member.caller, nowNanos, member.isWaiting() ? nowNanos : member.lastContactNanos));
  }

  /**
   * Records a request whose member id its group does not know, and returns its error. The heartbeats of an earlier
   * coordinator's member only announce a rebalance, so that it keeps sending them. kafka-clients treats error 22 like
   * error 25, except that it keeps its member id, by which its join is recognized on any connection.
   */
  KafkaError recordRequest(Caller caller, MemberKey key, ApiKey api) {
    Predecessor found = getPredecessors(key.groupId()).get(key.memberId());
    if (found == null || !found.member.userName().equals(GroupTable.getUserName(caller))) {
      return Group.isAssignedId(key.memberId()) && streamInstances(caller, key).findAny().isPresent()
          ? KafkaError.FENCED_INSTANCE_ID
          : KafkaError.UNKNOWN_MEMBER_ID;
    }
    KafkaMember.State state = found.member.state();
    boolean keepsId = api == ApiKey.HEARTBEAT && found.isRestored && state == KafkaMember.State.ACTIVE;
    // A client that has abandoned the request never gets the error.
    boolean isNotified = !keepsId && state != KafkaMember.State.JOINING && !caller.getChannel().isClosed();
    found.recordContact(caller, isNotified ? KafkaMember.State.NOTIFIED : state, nanoClock.getAsLong());
    found.wasLastContactCommit = isNotified && api == ApiKey.OFFSET_COMMIT;
    if (keepsId) {
      return KafkaError.REBALANCE_IN_PROGRESS;
    }
    return api != ApiKey.JOIN_GROUP && caller.getSoftware() == ClientSoftware.JAVA
        ? KafkaError.ILLEGAL_GENERATION
        : KafkaError.UNKNOWN_MEMBER_ID;
  }

  /**
   * Records that a client joins without partitions, which it does between two batches. On a new connection it is
   * taken for one of the clients with its hash, and last for one that may process records.
   */
  void recordJoin(Caller caller, JoinRequest request) {
    Map<String, Predecessor> group = getPredecessors(request.groupId());
    if (group.isEmpty()) {
      return;
    }
    long clientHash = caller.computeClientHash(request.clientId());
    String instanceHash = Member.hashInstanceId(request.instanceId());
    boolean mayBeNotified = mayHaveLostMemberId(caller, request);
    group.values().stream().filter(found -> caller.equals(found.caller)).findAny()
        .or(() -> group.values().stream()
            .filter(found -> found.member.state() == KafkaMember.State.JOINING
                || found.member.state() == KafkaMember.State.NOTIFIED && mayBeNotified)
            .filter(found -> !found.isConnected() && found.member.clientHash() == clientHash
                && found.member.instanceHash().equals(instanceHash))
            .min(Comparator.comparing(found -> found.member.state() == KafkaMember.State.NOTIFIED)))
        .ifPresent(found -> found.recordContact(caller, KafkaMember.State.JOINING, nanoClock.getAsLong()));
  }

  /** Forgets a client that has become a member or has left, and the earlier holder of its instance id. */
  void removeClient(Caller caller, MemberKey key) {
    Map<String, Predecessor> group = predecessors.get(key.groupId());
    if (group != null) {
      streamInstances(caller, key).toList().forEach(found -> group.remove(found.member.memberId()));
      group.values().removeIf(found -> caller.equals(found.caller)
          || found.member.memberId().equals(key.memberId()) && sharesLog(caller, found));
    }
  }

  /** Returns whether a client may still process the partitions that the next generation would give to the member. */
  boolean delaysGeneration(Member member) {
    long nowNanos = nanoClock.getAsLong();
    return getPredecessors(member.request.groupId()).values().stream()
        .anyMatch(found -> found.member.state() != KafkaMember.State.JOINING && !found.isExpired(nowNanos)
            && sharesLog(member.caller, found));
  }

  void removeExpired() {
    long nowNanos = nanoClock.getAsLong();
    predecessors.values().forEach(group -> group.values().removeIf(found -> found.isExpired(nowNanos)));
    predecessors.values().removeIf(Map::isEmpty);
  }

  void clear() {
    predecessors.clear();
  }

  /** Returns false if a join without a member id is known to be that of a new client. */
  private static boolean mayHaveLostMemberId(Caller caller, JoinRequest request) {
    return switch (caller.getSoftware()) {
      case RECENT_LIBRDKAFKA, LIBRDKAFKA, OTHER -> !request.isFirstJoin();
      case JAVA, UNNAMED -> true;
    };
  }

  private Stream<Predecessor> streamInstances(Caller caller, MemberKey key) {
    String instanceHash = Member.hashInstanceId(key.instanceId());
    return instanceHash.isEmpty() ? Stream.empty() : getPredecessors(key.groupId()).values().stream()
        .filter(found -> found.member.instanceHash().equals(instanceHash) && sharesLog(caller, found));
  }

  /** Users without a common log form separate groups. One in {@code admin-users} has no grants, so either may allow. */
  private boolean sharesLog(Caller caller, Predecessor predecessor) {
    KafkaMember member = predecessor.member;
    return caller.hasPermission(new Permission.SharedCheckpoint(member.groupId(), member.userName()))
        || security.checkAccess(Identity.ofUser(member.userName()),
            new Permission.SharedCheckpoint(member.groupId(), GroupTable.getUserName(caller))).isEmpty();
  }

  private Map<String, Predecessor> getPredecessors(String groupId) {
    return predecessors.getOrDefault(groupId, Map.of());
  }

  private void putPredecessor(Predecessor predecessor) {
    predecessors.computeIfAbsent(predecessor.member.groupId(), _ -> new HashMap<>())
        .put(predecessor.member.memberId(), predecessor);
  }
}
