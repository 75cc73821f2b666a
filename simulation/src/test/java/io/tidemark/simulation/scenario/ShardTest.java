package io.tidemark.simulation.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.client.ClientOptions;
import io.tidemark.client.internal.Failures;
import io.tidemark.client.internal.ShardMembership;
import io.tidemark.client.internal.SubscriptionSpec;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.message.Command;
import io.tidemark.protocol.message.ConsumerCommand;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.model.RecordFilter;
import io.tidemark.simulation.cluster.SimulatedClient;
import io.tidemark.simulation.cluster.SimulatedNode;
import io.tidemark.simulation.invariant.CommittedLog;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class ShardTest extends Scenario {
  private static final int SHARD_COUNT = 6;

  private final List<ShardMembership> instances = new ArrayList<>();

  @AfterEach
  void stopRenewals() {
    instances.forEach(ShardMembership::suspend);
  }

  @Test
  void movesTheShardsOfADeadInstanceWithinTenSeconds() {
    joinInstances(3);

    instances.removeFirst().suspend();

    cluster.runUntil("the takeover", () -> pollInstances().equals(List.of(3, 3)), ofSeconds(10));
  }

  @Test
  void neverAssignsAHeldShardWhileLeadersChange() {
    joinInstances(2);
    nodeA.losePower();
    joinInstances(1);

    instances.removeLast().leave();

    runUntil("the return of the shards", () -> pollInstances().equals(List.of(3, 3)));
  }

  @Test
  void waitsForTheLeaseOfAnInstanceThatIsCutOffWithTheLeader() {
    // An idle log sleeps, and its consensus clock then stops.
    cluster.runFor(ofSeconds(30));
    joinInstances(2);

    instances.getFirst().suspend();
    nodeA.losePower();

    runUntil("the takeover", () -> pollInstances().equals(List.of(0, SHARD_COUNT)));
  }

  @Test
  void movesTheShardsOfADeadInstanceWhileEachLeaderLastsLessThanALease() {
    joinInstances(2);
    instances.getFirst().suspend();

    for (int electionCount = 0; electionCount < 3; electionCount++) {
      transferLeadership(electionCount % 2 == 0 ? nodeB : nodeA);
      for (int step = 0; step < 40; step++) {
        cluster.runFor(ofMillis(100));
        pollInstances();
      }
    }

    assertThat(pollInstances()).containsExactly(0, SHARD_COUNT);
  }

  /** An HTTP instance that is processing its records is suspended, and that time does not shorten its wait. */
  @Test
  void expectedToFailMovesTheShardsOfADeadInstanceToABusyResumedOneWhileEachLeaderLastsLessThanALease() {
    joinInstances(2);
    instances.getFirst().suspend();
    ShardMembership busy = instances.getLast();
    List<Integer> shards = busy.claimAssignment().shards();

    for (int electionCount = 0; electionCount < 10; electionCount++) {
      transferLeadership(electionCount % 2 == 0 ? nodeB : nodeA);
      for (int requestCount = 0; requestCount < 4; requestCount++) {
        ShardMembership.Member member = busy.suspend();
        cluster.runFor(ofSeconds(1));
        busy = resumeInstance(member, shards);
        shards = busy.claimAssignment().shards();
      }
    }

    List<Integer> finalShards = shards;
    assertThat(finalShards).hasSizeGreaterThanOrEqualTo(SHARD_COUNT / 2);
    assertThatThrownBy(() -> assertThat(finalShards).hasSize(SHARD_COUNT)).isInstanceOf(AssertionError.class);
  }

  @Test
  void resumesTheSameStateAgainWithoutDelayAfterALongPoll() {
    joinInstances(1);
    List<Integer> shards = instances.getFirst().claimAssignment().shards();
    ShardMembership.Member member = instances.getFirst().suspend();
    ShardMembership lost = resumeInstance(member, shards);
    cluster.runFor(ofSeconds(3));
    lost.suspend();
    long startNanos = cluster.getScheduler().getNowNanos();

    assertThat(resumeInstance(member, shards).claimAssignment().shards()).isEqualTo(shards);

    assertThat(cluster.getScheduler().getNowNanos() - startNanos).isLessThan(NORMAL_LATENCY.toNanos());
  }

  @Test
  void refusesAnOutdatedStateWithoutBlamingTheMajority() {
    joinInstances(1);
    List<Integer> shards = instances.getFirst().claimAssignment().shards();
    ShardMembership.Member outdated = instances.getFirst().suspend();
    ShardMembership current = resumeInstance(outdated, shards);
    for (int requestCount = 0; requestCount < 5; requestCount++) {
      current = resumeInstance(current.suspend(), shards);
    }
    var delayed = new ShardMembership(client.getAsyncClient(), log, "indexer", SHARD_COUNT);

    Failure failure =
        cluster.awaitResult(delayed.resume(outdated, shards).handle((_, error) -> Failures.unwrapFailure(error)));

    assertThat(failure.code()).isEqualTo(ErrorCode.OVERLOADED);
    assertThat(failure.message()).contains("overtaken");
    assertThat(current.claimAssignment().shards()).isEqualTo(shards);
  }

  /** To this instance, the log looks as if it had no majority. */
  @Test
  void instanceThatReachesOnlyACutOffFollowerLosesItsShards() {
    SimulatedClient cutOff = cluster.createClient(ClientOptions.builder());
    instances.add(new ShardMembership(cutOff.getAsyncClient(), log, "indexer", SHARD_COUNT));
    instances.getFirst().join();
    joinInstances(1);

    for (SimulatedNode node : List.of(nodeA, nodeB, nodeC, nodeD)) {
      cluster.getNetwork().cutLink(cutOff.getHostId(), node.getNodeId());
      cluster.getNetwork().cutLink(nodeE.getNodeId(), node.getNodeId());
    }

    runUntil("the takeover", () -> pollInstances().equals(List.of(0, SHARD_COUNT)));
  }

  @Test
  void newLeaderWaitsOnlyForTheShardsThatWereOpened() {
    assertThat(commitAndGetOutcome(createRegistration(SHARD_COUNT))).isEqualTo("OK");
    assertThat(commitAndGetOutcome(createOpenCommand(SHARD_COUNT))).isEqualTo("OK");
    transferLeadership(nodeB);
    instances.add(new ShardMembership(client.getAsyncClient(), log, "indexer", SHARD_COUNT));
    instances.getFirst().join();

    cluster.runFor(ofSeconds(3));

    assertThat(instances.getFirst().claimAssignment().shards()).containsExactly(1, 2, 3, 4, 5);
  }

  @Test
  void refusesAnInstanceOfAnEarlierRegistration() {
    assertThat(commitAndGetOutcome(createRegistration(8))).isEqualTo("OK");
    assertThat(commitAndGetOutcome(new ConsumerCommand.UnregisterConsumer("indexer"))).isEqualTo("OK");
    assertThat(commitAndGetOutcome(createRegistration(4))).isEqualTo("OK");
    losePowerAndRestartAll();

    assertThat(commitAndGetOutcome(createOpenCommand(8))).isEqualTo("CONDITION_FAILED");
    assertThat(commitAndGetOutcome(createOpenCommand(4))).isEqualTo("OK");
  }

  @Test
  void returnsEachMatchFromEveryStartOffset() {
    producer.appendSegments(2);
    long endOffset = getCommittedLog().getCommitOffset();

    for (long startOffset = 0; startOffset < endOffset; startOffset++) {
      var spec = new SubscriptionSpec(startOffset, false, false, 0, "", TIMEOUT);
      assertThat(IntStream.range(0, 2)
          .mapToObj(shard -> client.readRecords(log, spec.withFilter(RecordFilter.ALL.withShard(shard, 2))))
          .flatMap(read -> cluster.awaitResult(read).stream()).map(CommittedLog.StoredRecord::offset).sorted())
          .containsExactlyElementsOf(LongStream.range(startOffset, endOffset).boxed().toList());
    }
  }

  /** Returns once all instances have equal shares. */
  private void joinInstances(int count) {
    for (int index = 0; index < count; index++) {
      instances.add(new ShardMembership(client.getAsyncClient(), log, "indexer", SHARD_COUNT));
      instances.getLast().join();
    }
    runUntil("equal shares", () -> pollInstances().stream().allMatch(size -> size == SHARD_COUNT / instances.size()));
  }

  /** Continues an instance as an HTTP request does, and returns once it has its assignment. */
  private ShardMembership resumeInstance(ShardMembership.Member member, List<Integer> shards) {
    var instance = new ShardMembership(client.getAsyncClient(), log, "indexer", SHARD_COUNT);
    instances.add(instance);
    cluster.awaitResult(instance.resume(member, shards));
    return instance;
  }

  /** Returns the number of shards of each instance, and checks that no two hold the same. */
  private List<Integer> pollInstances() {
    List<List<Integer>> shards = instances.stream().map(instance -> {
      List<Integer> assigned = instance.claimAssignment().shards();
      instance.releaseShardsExcept(assigned);
      return assigned;
    }).toList();
    assertThat(shards.stream().flatMap(List::stream)).doesNotHaveDuplicates();
    return shards.stream().map(List::size).toList();
  }

  private String commitAndGetOutcome(Command command) {
    return cluster.awaitResult(client.getAsyncClient().commitCommand(log, command, TIMEOUT)
        .handle((_, error) -> error == null ? "OK" : Failures.unwrapFailure(error).code().name()));
  }

  private static Command createRegistration(int shardCount) {
    return new ConsumerCommand.RegisterConsumer("indexer", 0, false, "", "", Optional.empty(), RecordFilter.ALL,
        shardCount);
  }

  private static Command createOpenCommand(int shardCount) {
    return new ConsumerCommand.OpenConsumer("indexer:0", Optional.empty(), RecordFilter.ALL.withShard(0, shardCount));
  }
}
