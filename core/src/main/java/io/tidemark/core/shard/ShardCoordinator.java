package io.tidemark.core.shard;

import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.Limits;
import io.tidemark.protocol.Names;
import io.tidemark.protocol.ShardNames;
import io.tidemark.protocol.message.ConsumerResponse;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.Response;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Divides the shards of each consumer of one log among its instances. The state is not replicated: a new leader learns
 * it from the renewals. A shard is assigned only once its last holder has released it, or that one's lease has expired.
 */
public final class ShardCoordinator {
  /** How long a new group assigns no free shard, so that every holder that can reach it has reported. */
  private static final long DISCOVERY_NANOS = Limits.SHARD_LEASE.toNanos() / 3;
  /** The same for a shard that can have no holder. Instances that start together still divide those first. */
  private static final long UNOPENED_DISCOVERY_NANOS = TimeUnit.MILLISECONDS.toNanos(300);
  private static final int MAX_INSTANCE_COUNT = 4096;
  private static final int MAX_SHARD_COUNT = ShardNames.MAX_JOINED_COUNT;

  private static final class Instance {
    long sequence = -1;
    long renewalNanos;
    boolean hasLeft;
    /** Reported as held or reserved, or assigned since. */
    final BitSet shards = new BitSet();
  }

  /** {@code reportedShards} are those whose holder under the previous leader has reported to this one. */
  private record Group(long creationNanos, Map<Long, Instance> instances, BitSet reportedShards) {}

  /** An instance of an earlier registration, which cannot open any shard, must not be counted. */
  private record GroupKey(String consumerName, int shardCount) {}

  private final Map<GroupKey, Group> groups = new HashMap<>();
  private long term;

  /**
   * Answers an instance, as the leader of {@code leaderTerm} since {@code termStartNanos}. A majority must have
   * confirmed that since the request arrived, so that the lease ends within its duration from the next election.
   *
   * @param isUnopened selects the shards that no instance can be reading, whatever an earlier leader has assigned
   */
  public Response renewShards(LogRequest.RenewShards request, long leaderTerm, long termStartNanos, long nowNanos,
      IntPredicate isUnopened) {
    int shardCount = request.shardCount();
    if (shardCount < 0 || shardCount > MAX_SHARD_COUNT || !Names.isValidName(request.consumerName())
        || Stream.concat(request.heldShards().stream(), request.reservedShards().stream())
            .anyMatch(shard -> shard < 0 || shard >= shardCount)) {
      return Failure.of(ErrorCode.INVALID_ARGUMENT, "consumer " + Names.quote(request.consumerName()) + " needs a valid"
          + " name, and shardCount=" + shardCount + " must exceed each held shard and be at most " + MAX_SHARD_COUNT);
    }
    removeExpiredInstances(leaderTerm, nowNanos);
    Group group = groups.computeIfAbsent(new GroupKey(request.consumerName(), shardCount),
        _ -> new Group(nowNanos, new LinkedHashMap<>(), new BitSet()));
    if (!group.instances().containsKey(request.instanceId())
        && groups.values().stream().mapToInt(other -> other.instances().size()).sum() >= MAX_INSTANCE_COUNT) {
      return Failure.of(ErrorCode.LIMIT_EXCEEDED, "the log's consumers have " + MAX_INSTANCE_COUNT + " instances");
    }
    Instance instance = group.instances().computeIfAbsent(request.instanceId(), _ -> new Instance());
    if (request.sequence() < instance.sequence) {
      return Failure.of(ErrorCode.OVERLOADED, "renewal " + request.sequence() + " was overtaken by a later one");
    }
    instance.sequence = request.sequence();
    instance.renewalNanos = nowNanos;
    instance.hasLeft = request.isLeaving();
    instance.shards.clear();
    request.heldShards().forEach(instance.shards::set);
    group.reportedShards().or(instance.shards);
    request.reservedShards().forEach(instance.shards::set);
    // The instance does the waiting, so that it does not start again with each election.
    long delayNanos = leaderTerm > 1 ? termStartNanos + Limits.SHARD_LEASE.toNanos() - nowNanos : -1;
    long groupAgeNanos = nowNanos - group.creationNanos();
    List<Integer> assigned = instance.hasLeft ? List.of()
        : selectShards(group, instance, shardCount, shard -> groupAgeNanos >= DISCOVERY_NANOS
            || groupAgeNanos >= UNOPENED_DISCOVERY_NANOS && delayNanos < 0 && isUnopened.test(shard));
    assigned.forEach(instance.shards::set);
    Map<Boolean, List<Integer>> shardsByReserved = assigned.stream()
        .collect(Collectors.partitioningBy(shard -> delayNanos >= 0 && !group.reportedShards().get(shard)
            && !isUnopened.test(shard)));
    return new ConsumerResponse.ShardAssignment(shardsByReserved.getOrDefault(false, List.of()),
        shardsByReserved.getOrDefault(true, List.of()),
        delayNanos < 0 ? 0 : TimeUnit.NANOSECONDS.toMillis(delayNanos) + 1, leaderTerm);
  }

  private void removeExpiredInstances(long leaderTerm, long nowNanos) {
    groups.values().forEach(group -> group.instances().values()
        .removeIf(instance -> term != leaderTerm || nowNanos - instance.renewalNanos > Limits.SHARD_LEASE.toNanos()));
    groups.values().removeIf(group -> group.instances().isEmpty());
    term = leaderTerm;
  }

  /** The oldest instances get the remainder of the division, and each keeps its own shards first. */
  private static List<Integer> selectShards(Group group, Instance instance, int shardCount, IntPredicate isAssignable) {
    List<Instance> instances = group.instances().values().stream().filter(other -> !other.hasLeft).toList();
    int quota = shardCount / instances.size() + (instances.indexOf(instance) < shardCount % instances.size() ? 1 : 0);
    BitSet otherShards = new BitSet();
    instances.stream().filter(other -> !other.equals(instance)).forEach(other -> otherShards.or(other.shards));
    return IntStream.concat(instance.shards.stream(), IntStream.range(0, shardCount).filter(isAssignable))
        .filter(shard -> !otherShards.get(shard)).distinct().limit(quota).sorted().boxed().toList();
  }
}
