package io.tidemark.kafka.group;

import io.tidemark.kafka.access.Caller;
import io.tidemark.kafka.wire.KafkaError;
import io.tidemark.server.catalog.KafkaMember;
import io.tidemark.transport.EventLoop;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The membership of one group under Kafka's classic rebalance protocol. After a change of coordinator, the stored
 * members are {@link Predecessors}, which join again and resume at the checkpoint. Used on the coordinator's loop.
 */
final class Group {
  private static final int MAX_MEMBER_COUNT = 1024;
  /** The id with which a client repeats a first JoinGroup that was answered with MEMBER_ID_REQUIRED. */
  static final String PROVISIONAL_MEMBER_ID = "provisional";

  /** Named as Kafka's tools expect. */
  private enum State {
    EMPTY("Empty"), JOINING("PreparingRebalance"), SYNCING("CompletingRebalance"), STABLE("Stable");

    private final String kafkaName;

    State(String kafkaName) {
      this.kafkaName = kafkaName;
    }
  }

  record Description(KafkaError error, String state, String protocolType, String protocol,
      List<Member.Description> members) {
    static Description withoutMembers(KafkaError error, String state) {
      return new Description(error, state, JoinRequest.CONSUMER_PROTOCOL, "", List.of());
    }
  }

  /** A client that is or wants to be a member, and the topics to which it subscribes. */
  record Subscriber(Caller caller, List<String> topics) {}

  /** By log id. */
  final LeaseTable leases = new LeaseTable();
  /** The JoinGroup requests that wait for their leases; they keep an empty group alive. */
  final List<Subscriber> openJoins = new ArrayList<>();
  /** Tells a JoinGroup request whether the leases for which it waited were dropped meanwhile. */
  int resetCount;
  private final EventLoop eventLoop;
  private final LostMembers lostMembers;
  private final Predecessors predecessors;
  private final Generations generations;
  /** The oldest member leads. */
  private final LinkedHashMap<String, Member> members = new LinkedHashMap<>();
  private State state = State.EMPTY;
  private int generation;
  private String protocol = "";
  private long phaseStartNanos;
  private WithheldPartitions withheld = WithheldPartitions.NONE;

  Group(EventLoop eventLoop, LostMembers lostMembers, Predecessors predecessors, Generations generations) {
    this.predecessors = predecessors;
    this.generations = generations;
    this.lostMembers = lostMembers;
    this.eventLoop = eventLoop;
  }

  boolean isEmpty() {
    return members.isEmpty();
  }

  boolean isUnused() {
    return members.isEmpty() && openJoins.isEmpty();
  }

  boolean hasMember(String memberId) {
    return members.containsKey(memberId);
  }

  Member getMember(String memberId) {
    return Objects.requireNonNull(members.get(memberId));
  }

  Stream<KafkaMember> streamStoredMembers() {
    return members.values().stream().map(Member::toStored);
  }

  Stream<Subscriber> listSubscribers() {
    return Stream.concat(openJoins.stream(),
        members.values().stream().map(member -> new Subscriber(member.caller, member.request.topics())));
  }

  /** Drops the leases of the logs to which nobody subscribes, so that members need no right on those. */
  void dropUnsubscribedLeases() {
    Set<String> topics = listSubscribers().flatMap(it -> it.topics().stream()).collect(Collectors.toSet());
    leases.retainTopics(topics);
  }

  boolean readsLog(String logName) {
    return listLogNames().anyMatch(logName::equals) || listSubscribers().anyMatch(it -> it.topics().contains(logName));
  }

  Stream<String> listLogNames() {
    return leases.streamTopics();
  }

  long estimateBytes() {
    return members.values().stream().mapToLong(member -> member.request.estimateBytes() + member.assignment.length)
        .sum();
  }

  /** Returns why the request cannot join, if it cannot. */
  KafkaError checkJoin(JoinRequest request) {
    if (isAssignedId(request.memberId())) {
      KafkaError error = checkIdentity(request.memberId(), request.instanceId());
      if (error != KafkaError.NONE) {
        return error;
      }
    } else if (members.size() >= MAX_MEMBER_COUNT) {
      return KafkaError.GROUP_MAX_SIZE_REACHED;
    }
    List<JoinRequest> others = members.values().stream().filter(member -> !member.id.equals(request.memberId()))
        .map(member -> member.request).toList();
    return others.stream().allMatch(other -> other.protocolType().equals(request.protocolType()))
        && findCommonProtocol(request, others).isPresent() ? KafkaError.NONE : KafkaError.INCONSISTENT_GROUP_PROTOCOL;
  }

  /** For {@code mayRetryCommit}, see {@link CommitRetries}. */
  CompletableFuture<Member.Joined> joinMember(JoinRequest request, Caller caller, boolean mayRetryCommit) {
    KafkaError error = checkJoin(request);
    if (error != KafkaError.NONE) {
      return CompletableFuture.completedFuture(Member.Joined.ofError(error, request.memberId()));
    }
    Member member = members.get(request.memberId());
    if (member == null) {
      findInstance(request.instanceId()).ifPresent(replaced -> dropMember(replaced, KafkaError.FENCED_INSTANCE_ID));
      predecessors.removeClient(caller, request.toMemberKey());
      member = new Member(request, caller, eventLoop.getNanoTime(), mayRetryCommit);
      lostMembers.recordJoin(member);
      members.put(member.id, member);
    }
    member.mayRetryOldCommit &= !member.hasRefusedRetry;
    for (String topic : request.topics()) {
      member.replayEvidence.recordSubscription(topic, leases.listLeases(topic));
    }
    member.request = request;
    member.caller = caller;
    CompletableFuture<Member.Joined> result = member.awaitJoin();
    startRebalance();
    return result;
  }

  CompletableFuture<Member.Synced> syncMember(MemberKey key, Map<String, byte[]> assignments) {
    KafkaError error = recordHeartbeat(key);
    if (error != KafkaError.NONE) {
      return CompletableFuture.completedFuture(new Member.Synced(error, Member.NO_BYTES));
    }
    CompletableFuture<Member.Synced> result = Objects.requireNonNull(members.get(key.memberId())).awaitSync();
    if (state == State.SYNCING && key.memberId().equals(members.firstEntry().getKey())) {
      withheld =
          !WithheldPartitions.isSupportedBy(members.firstEntry().getValue().request, protocol) ? WithheldPartitions.NONE
              : new WithheldPartitions(leases.streamTopics().flatMap(leases::streamLeases)
                  .filter(ConsumerLease::mustBeWithheld).map(lease -> lease.getLocation().name())
                  .collect(Collectors.toSet()));
      members.values().forEach(member -> member.assignment =
          withheld.filterAssignment(assignments.getOrDefault(member.id, Member.NO_BYTES)));
      state = State.STABLE;
    }
    if (state == State.STABLE) {
      members.values().forEach(member -> member.completeSync(KafkaError.NONE));
    }
    return result;
  }

  /** Starts a rebalance if the log of {@code lease} has a majority again, and lacks a member or its last commit. */
  void reassignIfAvailable(ConsumerLease lease) {
    if (state == State.STABLE && !lease.isUnavailable() && !lease.blocksMember()
        && (lease.isAwaitingCommit() || withheld.logNames().contains(lease.getLocation().name()))) {
      lease.setAwaitingCommit(false);
      startRebalance();
    }
  }

  /** Starts a rebalance without the partition of {@code lease} if that frees a member, and returns whether it does. */
  boolean withholdIfBlocking(ConsumerLease lease) {
    if (!lease.blocksMember() || isEmpty()
        || !WithheldPartitions.isSupportedBy(members.firstEntry().getValue().request, protocol)
        || leases.streamTopics().flatMap(leases::streamLeases).allMatch(ConsumerLease::mustBeWithheld)) {
      return false;
    }
    if (state == State.STABLE && !withheld.logNames().contains(lease.getLocation().name())) {
      startRebalance();
    }
    return true;
  }

  KafkaError recordHeartbeat(MemberKey key) {
    KafkaError error = checkGeneration(key);
    return error == KafkaError.NONE && state == State.JOINING ? KafkaError.REBALANCE_IN_PROGRESS : error;
  }

  /** Members commit for the last time while a rebalance collects them, and again only after their assignment. */
  KafkaError checkCommit(MemberKey key) {
    KafkaError error = checkGeneration(key);
    return error == KafkaError.NONE && state == State.SYNCING ? KafkaError.REBALANCE_IN_PROGRESS : error;
  }

  KafkaError removeMember(String memberId, @Nullable String instanceId) {
    String id = memberId.isEmpty() ? findInstance(instanceId).map(member -> member.id).orElse("") : memberId;
    KafkaError error = checkIdentity(id, instanceId);
    if (error == KafkaError.NONE) {
      removeMembers(member -> member.id.equals(id), KafkaError.UNKNOWN_MEMBER_ID);
    }
    return error;
  }

  /** Removes every member, so that each gives up its partitions and asks for the checkpoint again. */
  void resetGroup(KafkaError error) {
    leases.clear();
    resetCount++;
    generation = 0;
    members.values().forEach(predecessors::addMember);
    removeMembers(_ -> true, error);
  }

  /**
   * Removes a member whose commits a rewind refuses, if it has stayed for longer than its application may take between
   * two polls. Its client then discards its stored offsets, and its successor may commit.
   */
  boolean removeIfPolled(Member member) {
    if (!members.containsKey(member.id) || !member.hasOutlastedPollInterval(eventLoop.getNanoTime())) {
      return false;
    }
    member.replayEvidence.recordPoll();
    predecessors.addMember(member);
    removeMembers(member::equals, KafkaError.UNKNOWN_MEMBER_ID);
    return true;
  }

  /** Removes members that are silent, or that hold up a rebalance beyond its timeout. */
  void expireMembers() {
    long now = eventLoop.getNanoTime();
    boolean isOverdue = now - phaseStartNanos > getRebalanceTimeoutNanos();
    removeMembers(member -> member.isExpired(now) || isOverdue && (state == State.JOINING
        ? !member.isJoining()
        : state == State.SYNCING && member == members.firstEntry().getValue()), KafkaError.UNKNOWN_MEMBER_ID);
    startGenerationIfReady();
  }

  private long getRebalanceTimeoutNanos() {
    return TimeUnit.MILLISECONDS.toNanos(members.values().stream()
        .mapToInt(member -> member.request.rebalanceTimeoutMillis()).max().orElse(0));
  }

  void removeMembers(Predicate<Member> condition, KafkaError error) {
    List<Member> removed = members.values().stream().filter(condition).toList();
    if (!removed.isEmpty()) {
      removed.forEach(member -> dropMember(member, error));
      startRebalance();
    }
  }

  Description describe() {
    return new Description(KafkaError.NONE, state.kafkaName,
        isEmpty() ? JoinRequest.CONSUMER_PROTOCOL : members.firstEntry().getValue().request.protocolType(), protocol,
        describeMembers());
  }

  private List<Member.Description> describeMembers() {
    return members.values().stream().map(member -> member.describe(protocol)).toList();
  }

  private KafkaError checkGeneration(MemberKey key) {
    KafkaError error = checkIdentity(key.memberId(), key.instanceId());
    if (error != KafkaError.NONE) {
      return error;
    }
    if (key.generation() != generation) {
      return KafkaError.ILLEGAL_GENERATION;
    }
    Objects.requireNonNull(members.get(key.memberId())).lastContactNanos = eventLoop.getNanoTime();
    return KafkaError.NONE;
  }

  KafkaError checkIdentity(String memberId, @Nullable String instanceId) {
    if (members.containsKey(memberId)) {
      return KafkaError.NONE;
    }
    // After a session timeout librdkafka commits without its member id, and FENCED_INSTANCE_ID would be fatal to it.
    return isAssignedId(memberId) && findInstance(instanceId).isPresent() ? KafkaError.FENCED_INSTANCE_ID
        : KafkaError.UNKNOWN_MEMBER_ID;
  }

  static boolean isAssignedId(String memberId) {
    return !memberId.isEmpty() && !memberId.equals(PROVISIONAL_MEMBER_ID);
  }

  private Optional<Member> findInstance(@Nullable String instanceId) {
    return members.values().stream()
        .filter(member -> instanceId != null && instanceId.equals(member.request.instanceId())).findAny();
  }

  private void dropMember(Member member, KafkaError error) {
    members.remove(member.id);
    lostMembers.recordRemoval(member);
    member.completeJoin(Member.Joined.ofError(error, ""));
    member.completeSync(error);
  }

  private void startRebalance() {
    if (members.isEmpty()) {
      state = State.EMPTY;
      return;
    }
    if (state != State.JOINING) {
      enterState(State.JOINING);
      members.values().forEach(member -> member.completeSync(KafkaError.REBALANCE_IN_PROGRESS));
    }
    startGenerationIfReady();
  }

  private void startGenerationIfReady() {
    if (state == State.JOINING && members.values().stream().allMatch(Member::isJoining)
        && members.values().stream().noneMatch(predecessors::delaysGeneration)) {
      startGeneration();
    }
  }

  private void startGeneration() {
    enterState(State.SYNCING);
    generation = generations.allocateNext(generation);
    Member leader = members.firstEntry().getValue();
    protocol = findCommonProtocol(leader.request, members.values().stream().map(member -> member.request).toList())
        .orElseThrow();
    List<Member.Description> descriptions = describeMembers();
    leases.streamTopics().flatMap(leases::streamLeases).forEach(ConsumerLease::recordGeneration);
    for (Member member : members.values()) {
      member.recordGeneration(phaseStartNanos);
      member.assignment = Member.NO_BYTES;
      member.lastContactNanos = phaseStartNanos;
      member.completeJoin(new Member.Joined(KafkaError.NONE, generation, protocol, leader.id, member.id,
          member == leader ? descriptions : List.of()));
    }
  }

  private void enterState(State newState) {
    state = newState;
    phaseStartNanos = eventLoop.getNanoTime();
  }

  private static Optional<String> findCommonProtocol(JoinRequest request, List<JoinRequest> others) {
    return request.protocols().keySet().stream()
        .filter(name -> others.stream().allMatch(other -> other.protocols().containsKey(name))).findFirst();
  }
}
