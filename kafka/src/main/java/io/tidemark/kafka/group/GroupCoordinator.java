package io.tidemark.kafka.group;

import static io.tidemark.kafka.group.GroupRights.mayAct;
import static io.tidemark.kafka.group.GroupRights.mayBeMember;
import static io.tidemark.kafka.group.GroupRights.maySee;
import static io.tidemark.kafka.group.GroupRights.removeUnauthorizedMembers;
import static io.tidemark.kafka.group.GroupRights.resolveConsumer;

import io.tidemark.client.internal.ConcurrentCalls;
import io.tidemark.kafka.access.Caller;
import io.tidemark.kafka.access.Cluster;
import io.tidemark.kafka.access.Futures;
import io.tidemark.kafka.access.Refusals;
import io.tidemark.kafka.wire.ApiKey;
import io.tidemark.kafka.wire.KafkaError;
import io.tidemark.kafka.wire.Partition;
import io.tidemark.kafka.wire.Request;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.Partitions;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.Response;
import io.tidemark.server.metadata.MetadataLog;
import io.tidemark.server.metrics.KafkaRefusal;
import io.tidemark.transport.EventLoop;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The groups of the cluster, while this node coordinates them. Its methods may be called from any thread, and do their
 * work on one loop.
 */
public final class GroupCoordinator {
  private static final Logger LOGGER = LoggerFactory.getLogger(GroupCoordinator.class);
  private static final long TICK_NANOS = Duration.ofMillis(200).toNanos();
  private static final int MIN_SESSION_TIMEOUT_MILLIS = 1_000;
  private static final int MAX_SESSION_TIMEOUT_MILLIS = 1_800_000;
  private static final long MAX_RETAINED_BYTES = 64 << 20;
  private static final Set<ErrorCode> FENCING_CODES = Set.of(ErrorCode.CONSUMER_FENCED, ErrorCode.CONSUMER_EVICTED,
      ErrorCode.CONSUMER_EXISTS, ErrorCode.UNKNOWN_CONSUMER, ErrorCode.UNKNOWN_LOG);
  /** A client stops its heartbeats on these errors, so the next coordinator must not expect any. */
  private static final Set<KafkaError> NOTIFICATIONS =
      Set.of(KafkaError.UNKNOWN_MEMBER_ID, KafkaError.ILLEGAL_GENERATION);
  /** kafka-console-consumer generates such an id for one run, and commits nothing under it. */
  private static final Pattern CONSOLE_GROUP_ID = Pattern.compile("console-consumer-[0-9]+");

  private final Cluster cluster;
  private final Refusals refusals;
  private final EventLoop eventLoop;
  private final GroupTable groups;
  private final LostMembers lostMembers;
  private final Predecessors predecessors;
  private final MembershipStore store;
  private final CommitRetries commitRetries;
  private long retainedBytes;

  public GroupCoordinator(Cluster cluster, MetadataLog metadataLog, Refusals refusals) {
    this.cluster = cluster;
    this.refusals = refusals;
    eventLoop = cluster.getEventLoop();
    lostMembers = new LostMembers(eventLoop::getNanoTime);
    predecessors = new Predecessors(cluster.getSecurity(), eventLoop::getNanoTime);
    commitRetries = new CommitRetries(eventLoop::getNanoTime);
    var generations = new Generations();
    groups = new GroupTable(eventLoop, lostMembers, predecessors, generations);
    store = new MembershipStore(cluster, metadataLog, groups, generations);
    eventLoop.execute(this::onTick);
  }

  CompletableFuture<Member.Joined> joinGroup(Caller caller, Request header, JoinRequest request) {
    Function<KafkaError, Member.Joined> onError = error -> Member.Joined.ofError(error, request.memberId());
    if (request.sessionTimeoutMillis() < MIN_SESSION_TIMEOUT_MILLIS
        || request.sessionTimeoutMillis() > MAX_SESSION_TIMEOUT_MILLIS) {
      return CompletableFuture.completedFuture(onError.apply(KafkaError.INVALID_SESSION_TIMEOUT));
    }
    // librdkafka gives up the partitions of a member that was removed only when it gets this error.
    if (request.memberId().isEmpty() && request.claimsPartitions() && header.getVersion() >= 4) {
      return CompletableFuture
          .completedFuture(Member.Joined.ofError(KafkaError.MEMBER_ID_REQUIRED, Group.PROVISIONAL_MEMBER_ID));
    }
    return answerAfterStore(admitMember(caller, header, request, onError), _ -> true, onError).thenApply(joined -> {
      if (joined.error() == KafkaError.NONE) {
        commitRetries.recordJoin(caller);
      }
      return joined;
    });
  }

  private CompletableFuture<Member.Joined> admitMember(Caller caller, Request header, JoinRequest request,
      Function<KafkaError, Member.Joined> onError) {
    var subscriber = new Group.Subscriber(caller, request.topics());
    return callGroup(subscriber, request.groupId(), request.memberId(), onError, group -> {
      if (!Group.isAssignedId(request.memberId())) {
        predecessors.recordJoin(caller, request);
      } else if (!group.hasMember(request.memberId())) {
        commitRetries.recordUnpromptedJoin(caller);
        KafkaError refusal = refuseFormerMember(group, caller, request.toMemberKey(), ApiKey.JOIN_GROUP);
        if (!request.claimsPartitions()) {
          predecessors.recordJoin(caller, request);
        }
        return CompletableFuture.completedFuture(onError.apply(refusal));
      }
      KafkaError error =
          reserveBytes(request.estimateBytes()) ? group.checkJoin(request) : KafkaError.GROUP_MAX_SIZE_REACHED;
      // Members that read no log may lack the rights that this request's leases will require of them.
      if (error != KafkaError.NONE && !(error == KafkaError.INCONSISTENT_GROUP_PROTOCOL && group.leases.isEmpty())) {
        return CompletableFuture.completedFuture(onError.apply(error));
      }
      groups.addGroup(request.groupId(), group);
      group.openJoins.add(subscriber);
      int resetCount = group.resetCount;
      return Futures.mapAll(request.topics(), topic -> openLease(caller, header, request, group, topic))
          .thenComposeAsync(errors -> error == KafkaError.NONE && errors.stream().allMatch(KafkaError.NONE::equals)
              ? registerGroup(caller, header, request, group)
              : CompletableFuture.completedFuture(errors), eventLoop)
          .thenComposeAsync(errors -> {
            group.openJoins.remove(subscriber);
            KafkaError result = errors.stream().filter(found -> found != KafkaError.NONE).findFirst()
                .orElse(group.resetCount == resetCount ? KafkaError.NONE : KafkaError.COORDINATOR_LOAD_IN_PROGRESS);
            if (result != KafkaError.NONE || !mayBeMember(caller, request.groupId(), group)) {
              return CompletableFuture.completedFuture(
                  onError.apply(result == KafkaError.NONE ? KafkaError.GROUP_AUTHORIZATION_FAILED : result));
            }
            // The client may have repeated this join on a new connection, and this one would fence its instance id.
            if (caller.getChannel().isClosed()) {
              return CompletableFuture.completedFuture(onError.apply(KafkaError.COORDINATOR_LOAD_IN_PROGRESS));
            }
            removeUnauthorizedMembers(request.groupId(), group);
            lostMembers.recordTerm(cluster.getMetadataTerm());
            CompletableFuture<Member.Joined> joined = group.joinMember(request, caller, commitRetries.mayRetry(caller));
            group.dropUnsubscribedLeases();
            return joined;
          }, eventLoop);
    });
  }

  CompletableFuture<Member.Synced> syncGroup(Caller caller, MemberKey key, Map<String, byte[]> assignments) {
    Function<KafkaError, Member.Synced> onError = error -> new Member.Synced(error, Member.NO_BYTES);
    return answerAfterStore(callMember(caller, key, ApiKey.SYNC_GROUP, onError,
        group -> reserveBytes(assignments.values().stream().mapToLong(bytes -> bytes.length).sum())
            ? group.syncMember(key, assignments)
            : CompletableFuture.completedFuture(onError.apply(KafkaError.GROUP_MAX_SIZE_REACHED))),
        synced -> NOTIFICATIONS.contains(synced.error()), onError);
  }

  /** Also starts a check of the group's consumers, whose result a later heartbeat reports. */
  CompletableFuture<KafkaError> recordHeartbeat(Caller caller, MemberKey key) {
    return storeNotification(callMember(caller, key, ApiKey.HEARTBEAT, Function.identity(), group -> {
      // An application with manual commits sends no other one on an idle log.
      Member member = group.getMember(key.memberId());
      if (member.replayEvidence.hasRefusedCommit() && group.removeIfPolled(member)) {
        return CompletableFuture.completedFuture(refuseFormerMember(group, caller, key, ApiKey.HEARTBEAT));
      }
      KafkaError error = group.recordHeartbeat(key);
      if (error == KafkaError.NONE) {
        commitRetries.recordHeartbeat(caller);
      }
      for (ConsumerLease lease : group.leases.selectForVerification()) {
        if (error == KafkaError.NONE && !lease.isBusy()) {
          lease.verifyEpoch(caller).thenAcceptAsync(response -> {
            resetIfFenced(group, lease, response);
            group.reassignIfAvailable(lease);
          }, eventLoop);
        }
      }
      return CompletableFuture.completedFuture(error);
    }));
  }

  CompletableFuture<KafkaError> leaveGroup(Caller caller, MemberKey key) {
    var client = new Group.Subscriber(caller, List.of());
    return answerAfterStore(callGroup(client, key.groupId(), key.memberId(), Function.identity(), group -> {
      KafkaError error = group.removeMember(key.memberId(), key.instanceId());
      // A replaced static member must not remove its successor.
      predecessors.removeClient(caller,
          key.memberId().isEmpty() ? key : new MemberKey(key.groupId(), -1, key.memberId(), null));
      lostMembers.recordLeave(key.groupId(), caller);
      return CompletableFuture.completedFuture(error);
    }), _ -> true, Function.identity());
  }

  CompletableFuture<KafkaError> commitOffset(Caller caller, Request header, MemberKey key,
      Partition<CommittedOffset> offset,
      ObservedEpochs observedEpochs, LateCommitGuard guard) {
    return storeNotification(attemptCommit(caller, header, key, offset, observedEpochs, guard, false))
        .thenApply(error -> {
          commitRetries.recordCommit(caller, error);
          return error;
        });
  }

  private CompletableFuture<KafkaError> attemptCommit(Caller caller, Request header, MemberKey key,
      Partition<CommittedOffset> offset, ObservedEpochs observedEpochs, LateCommitGuard guard, boolean wasDeferred) {
    Supplier<CompletableFuture<KafkaError>> deferCommit = () -> startTimer(LateCommitGuard.DEFERRAL_NANOS)
        .thenCompose(_ -> attemptCommit(caller, header, key, offset, observedEpochs, guard, true));
    return resolveConsumer(caller, key.groupId(), offset).thenCompose(resolved -> callGroup(
        new Group.Subscriber(caller, List.of(offset.topic())), key.groupId(), key.memberId(), Function.identity(),
        group -> {
          if (!(resolved instanceof Response.LogLocation location)) {
            return CompletableFuture.completedFuture(translateCommit(header, key, resolved));
          }
          Failure invalidInput = offset.value().checkLimits();
          if (invalidInput != null) {
            return CompletableFuture.completedFuture(translateCommit(header, key, invalidInput));
          }
          String metadata = offset.value().metadata();
          var attempt = new LateCommitGuard.Attempt(new LateCommitGuard.Key(location.logId(), key.groupId()),
              location.resolveOffset(offset.value().offset()), eventLoop.getNanoTime(), wasDeferred);
          Function<Response, KafkaError> finishCommit = response -> {
            if (!(response instanceof Failure)) {
              guard.recordCommit(attempt);
            }
            return translateCommit(header, key, caller.checkLocation(offset.formatKey(), response));
          };
          // A lease on a log that the group has left would fence whoever reads that log now.
          if (key.generation() < 0
              ? group.isEmpty() || group.leases.isEmpty()
              : !group.readsLog(offset.topic()) && group.checkCommit(key) == KafkaError.NONE) {
            var offsets = new NonMemberOffsets(caller, location, key.groupId(), observedEpochs);
            return (key.generation() < 0 && observedEpochs.isTool(header)
                ? offsets.commitForTool(guard, attempt, metadata)
                : offsets.commitForReader(eventLoop, guard, attempt, metadata))
                .thenCompose(response -> LateCommitGuard.DEFER.equals(response) && !wasDeferred
                    ? deferCommit.get()
                    : CompletableFuture.completedFuture(finishCommit.apply(response)));
          }
          resetIfRecreated(group, location);
          Supplier<KafkaError> refuseCommit = () -> refuseFormerMember(group, caller, key, ApiKey.OFFSET_COMMIT);
          KafkaError error = group.hasMember(key.memberId()) ? group.checkCommit(key) : refuseCommit.get();
          if (error != KafkaError.NONE) {
            return CompletableFuture.completedFuture(error);
          }
          ConsumerLease lease = findLease(group, key.groupId(), location);
          if (group.withholdIfBlocking(lease)) {
            return CompletableFuture.completedFuture(KafkaError.REBALANCE_IN_PROGRESS);
          }
          Failure refusal = guard.checkCommit(attempt, lease.getKnownOffset(), lease.hasRewound());
          if (refusal != null) {
            return LateCommitGuard.DEFER.equals(refusal)
                ? deferCommit.get()
                : CompletableFuture.completedFuture(KafkaError.COORDINATOR_LOAD_IN_PROGRESS);
          }
          Member member = group.getMember(key.memberId());
          return lease.commitForMember(caller, member, attempt.offset(), metadata).thenComposeAsync(response -> {
            KafkaError result = finishCommit.apply(response);
            if (CommitRetries.REFUSAL.equals(response)) {
              return startTimer(CommitRetries.REFUSAL_DELAY_NANOS).thenApply(_ -> {
                member.hasRefusedRetry = !commitRetries.hasPendingRetry(caller);
                return KafkaError.ILLEGAL_GENERATION;
              });
            }
            lease.setAwaitingCommit(member.isKafkajs() && result == KafkaError.COORDINATOR_LOAD_IN_PROGRESS);
            if (result == KafkaError.NONE) {
              member.replayEvidence.recordCommit(location.logId(), attempt.offset());
              observedEpochs.recordEpoch(location, key.groupId(), lease.getEpoch());
            } else if (response instanceof Failure failure && failure.code() == ErrorCode.BELOW_FLOOR
                && lease.isUnregistered()) {
              // Automatic commits hide the error, but clients report the refusal of the join that follows.
              group.resetGroup(KafkaError.UNKNOWN_MEMBER_ID);
            } else if (ConsumerLease.isRewindRefusal(response) && group.removeIfPolled(member)) {
              return CompletableFuture.completedFuture(refuseCommit.get());
            }
            return CompletableFuture.completedFuture(
                resetIfFenced(group, lease, response) ? refuseCommit.get() : result);
          }, eventLoop);
        }));
  }

  private CompletableFuture<Void> startTimer(long delayNanos) {
    var timer = new CompletableFuture<Void>();
    eventLoop.execute(() -> eventLoop.schedule(delayNanos, () -> timer.complete(null)));
    return timer;
  }

  CompletableFuture<Group.Description> describeGroup(Caller caller, String groupId) {
    Function<KafkaError, Group.Description> onError = error -> Group.Description.withoutMembers(error, "");
    return runAsCoordinator(groupId, onError,
        () -> CompletableFuture.completedFuture(groups.listGroups(groupId).isEmpty()
            ? groups.createGroup().describe()
            : groups.listGroups(groupId).stream().filter(group -> maySee(caller, groupId, group)).findFirst()
                .map(Group::describe).orElseGet(() -> onError.apply(KafkaError.GROUP_AUTHORIZATION_FAILED))));
  }

  /** Returns the protocol type of each group that has members. */
  CompletableFuture<Map<String, String>> listGroups(Caller caller) {
    return CompletableFuture.supplyAsync(() -> {
      Map<String, String> types = new HashMap<>();
      for (String groupId : groups.getGroupIds()) {
        groups.listGroups(groupId).stream().filter(group -> !group.isEmpty() && maySee(caller, groupId, group))
            .findFirst().ifPresent(group -> types.put(groupId, group.describe().protocolType()));
      }
      return types;
    }, eventLoop);
  }

  private <T> CompletableFuture<T> callMember(Caller caller, MemberKey key, ApiKey api,
      Function<KafkaError, T> onError, Function<Group, CompletableFuture<T>> operation) {
    return callGroup(new Group.Subscriber(caller, List.of()), key.groupId(), key.memberId(), onError,
        group -> group.hasMember(key.memberId()) ? operation.apply(group)
            : CompletableFuture.completedFuture(onError.apply(refuseFormerMember(group, caller, key, api))));
  }

  private KafkaError refuseFormerMember(Group group, Caller caller, MemberKey key, ApiKey api) {
    KafkaError error = predecessors.recordRequest(caller, key, api);
    return group.checkIdentity(key.memberId(), key.instanceId()) == KafkaError.FENCED_INSTANCE_ID
        ? KafkaError.FENCED_INSTANCE_ID
        : error;
  }

  private CompletableFuture<KafkaError> storeNotification(CompletableFuture<KafkaError> answer) {
    return answerAfterStore(answer, NOTIFICATIONS::contains, Function.identity());
  }

  /** Delays an answer that meets {@code condition} until the next coordinator would know the members' state. */
  private <T> CompletableFuture<T> answerAfterStore(CompletableFuture<T> answer, Predicate<T> condition,
      Function<KafkaError, T> onError) {
    return answer.thenCompose(result -> !condition.test(result) ? answer : answer
        .thenComposeAsync(_ -> store.awaitStore(), eventLoop)
        .thenApply(isStored -> isStored ? result : onError.apply(KafkaError.NOT_COORDINATOR)));
  }

  private <T> CompletableFuture<T> callGroup(Group.Subscriber client, String groupId, String memberId,
      Function<KafkaError, T> onError, Function<Group, CompletableFuture<T>> operation) {
    commitRetries.recordRequest(client.caller(), memberId);
    return runAsCoordinator(groupId, onError, () -> {
      Group group = groups.selectGroup(groupId, memberId, client);
      if (!mayAct(client.caller(), groupId, group)) {
        group.dropUnsubscribedLeases();
      }
      return mayAct(client.caller(), groupId, group)
          ? operation.apply(group)
          : CompletableFuture.completedFuture(onError.apply(KafkaError.GROUP_AUTHORIZATION_FAILED));
    });
  }

  /** Runs {@code operation} on the loop. */
  private <T> CompletableFuture<T> runAsCoordinator(String groupId, Function<KafkaError, T> onError,
      Supplier<CompletableFuture<T>> operation) {
    return CompletableFuture.completedFuture(groupId).thenComposeAsync(_ -> {
      if (GroupIds.validateGroupId(groupId) != null) {
        return CompletableFuture.completedFuture(onError.apply(KafkaError.INVALID_GROUP_ID));
      }
      return store.awaitLoad().thenCompose(isLoaded -> isLoaded
          ? operation.get()
          : CompletableFuture.completedFuture(onError.apply(KafkaError.NOT_COORDINATOR)));
    }, eventLoop);
  }

  /** A subscription may name a topic that does not exist yet; its members join again when it appears. */
  private CompletableFuture<KafkaError> openLease(Caller caller, Request header, JoinRequest request, Group group,
      String topic) {
    // With the cached location of a deleted log, the member would read its successor without holding the floor.
    return caller.resolvePartitions(topic)
        .thenCompose(locations -> ConcurrentCalls.callEach(IntStream.range(0, locations.size()).boxed().toList(),
            index -> openPartition(caller, header, request.groupId(), group,
                new Partition<>(topic, index, locations.get(index)))))
        .thenApplyAsync(errors -> {
          Set<Integer> withheld = group.leases.streamLeases(topic).filter(lease -> isWithheld(request, lease))
              .map(lease -> Partitions.findIndex(lease.getLocation().name()).orElse(0)).collect(Collectors.toSet());
          return IntStream.range(0, errors.size())
              .filter(index -> errors.get(index) != KafkaError.COORDINATOR_LOAD_IN_PROGRESS
                  || !withheld.contains(index) || withheld.size() == errors.size())
              .mapToObj(errors::get).filter(error -> error != KafkaError.NONE).findFirst().orElse(KafkaError.NONE);
        }, eventLoop);
  }

  /** Returns whether the member joins without the partition of {@code lease}. See {@link WithheldPartitions}. */
  private static boolean isWithheld(JoinRequest request, ConsumerLease lease) {
    return lease.isUnavailable() && lease.mustBeWithheld()
        && WithheldPartitions.isSupportedBy(request);
  }

  private CompletableFuture<KafkaError> openPartition(Caller caller, Request header, String groupId, Group group,
      Partition<Response> partition) {
    CompletableFuture<Response> resolved = Futures.chainResponse(CompletableFuture.completedFuture(partition.value()),
        Response.LogLocation.class, _ -> resolveConsumer(caller, groupId, partition));
    return Futures.chainResponse(resolved,
        Response.LogLocation.class, location -> CompletableFuture.completedFuture(location)
            .thenComposeAsync(_ -> openConsumer(caller, groupId, group, location), eventLoop))
        .thenApply(response -> translateJoin(header, groupId, caller.checkLocation(partition.formatKey(), response)));
  }

  /**
   * Registers the group with each log of the subscription that lacks it. A full log may refuse that. The group still
   * joins, since it may hold the floor of another log, and its first commit fails if a cut has preceded it.
   */
  private CompletableFuture<List<KafkaError>> registerGroup(Caller caller, Request header, JoinRequest request,
      Group group) {
    if (CONSOLE_GROUP_ID.matcher(request.groupId()).matches()) {
      return CompletableFuture.completedFuture(List.of());
    }
    List<ConsumerLease> leases = request.topics().stream().distinct().flatMap(group.leases::streamLeases)
        .filter(lease -> lease.isUnregistered() && !isWithheld(request, lease)).toList();
    if (!leases.isEmpty() && request.topics().stream().flatMap(group.leases::streamLeases).count() == leases.size()) {
      lostMembers.addNewGroup(request.groupId());
    }
    return ConcurrentCalls.callEach(leases, lease -> lease.registerGroup(caller).thenApplyAsync(
        response -> resetIfFenced(group, lease, caller.checkLocation(lease.getLocation().name(), response))
            || response instanceof Failure failure && failure.code() == ErrorCode.DISK_FULL
                ? KafkaError.NONE
                : translateJoin(header, request.groupId(), response),
        eventLoop));
  }

  private KafkaError translateJoin(Request header, String groupId, Response response) {
    KafkaError error = KafkaError.fromGroupResponse(response);
    if (error == KafkaError.POLICY_VIOLATION) {
      refusals.recordRefusal(KafkaRefusal.JOIN, header, groupId, ((Failure) response).message());
    }
    return error == KafkaError.UNKNOWN_TOPIC_OR_PARTITION ? KafkaError.NONE : error;
  }

  /** If the members have missed a registration, they are removed. The join notices that reset, and is repeated. */
  private CompletableFuture<Response> openConsumer(Caller caller, String groupId, Group group,
      Response.LogLocation location) {
    ConsumerLease lease = findLease(group, groupId, location);
    return lease.openConsumer(caller).thenApplyAsync(response -> response instanceof Failure failure
        && failure.code() == ErrorCode.CONSUMER_FENCED && resetIfFenced(group, lease, response)
            ? Response.DONE
            : response,
        eventLoop);
  }

  /** Members know a log only by its name, and would continue in its successor at their old positions. */
  private static void resetIfRecreated(Group group, Response.LogLocation location) {
    if (group.leases.hasOtherLog(location)) {
      LOGGER.info("the members of a Kafka group must join again: log {} was created again", location.name());
      group.resetGroup(KafkaError.UNKNOWN_MEMBER_ID);
    }
  }

  private ConsumerLease findLease(Group group, String groupId, Response.LogLocation location) {
    resetIfRecreated(group, location);
    return group.leases.computeIfAbsent(location, () -> ConsumerLease.createForMembers(location, groupId, eventLoop));
  }

  private boolean resetIfFenced(Group group, ConsumerLease lease, Response response) {
    if (!(response instanceof Failure failure)) {
      return false;
    }
    boolean isFenced = FENCING_CODES.contains(failure.code());
    if (isFenced && group.leases.containsLease(lease)) {
      LOGGER.info("the members of a Kafka group must join again: {}", failure.message());
      group.resetGroup(KafkaError.UNKNOWN_MEMBER_ID);
    }
    return isFenced;
  }

  private KafkaError translateCommit(Request header, MemberKey key, Response response) {
    KafkaError error = KafkaError.fromGroupResponse(response);
    if (response instanceof Failure failure && error != KafkaError.COORDINATOR_LOAD_IN_PROGRESS) {
      refusals.recordRefusal(KafkaRefusal.OFFSET_COMMIT, header, key.groupId(), failure.message());
    }
    return error;
  }

  /** The total is an upper bound, which each tick corrects. */
  private boolean reserveBytes(long byteCount) {
    if (retainedBytes + byteCount > MAX_RETAINED_BYTES) {
      return false;
    }
    retainedBytes += byteCount;
    return true;
  }

  private void onTick() {
    eventLoop.schedule(TICK_NANOS, this::onTick);
    lostMembers.recordTerm(cluster.getMetadataTerm());
    store.runNextStep();
    predecessors.removeExpired();
    groups.getGroupIds().forEach(groupId -> groups.listGroups(groupId).forEach(group -> {
      removeUnauthorizedMembers(groupId, group);
      group.expireMembers();
    }));
    groups.removeUnusedGroups();
    if (store.isLoaded()) {
      lostMembers.removeClosedConnections();
    } else {
      lostMembers.clear();
    }
    retainedBytes = groups.estimateBytes();
  }
}
