package io.tidemark.simulation.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.ClientOptions;
import io.tidemark.client.internal.SubscriptionSpec;
import io.tidemark.core.consensus.ReplicaEvent;
import io.tidemark.protocol.Limits;
import io.tidemark.protocol.message.ConsensusMessage;
import io.tidemark.protocol.message.ConsumerCommand;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.Query;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.ReplicaStatus;
import io.tidemark.simulation.cluster.SimulatedNode;
import io.tidemark.simulation.network.MessageRule;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A read replica copies committed entries from a follower, serves current reads, and is part of no quorum. */
@Tag("long")
class ReadReplicaTest extends MoveScenario {
  private final SimulatedNode readReplica = findSpareBeside(nodeB);
  /** The nodes that have sent entries to the read replica. */
  private final Set<SimulatedNode> sources = new LinkedHashSet<>();

  ReadReplicaTest() {
    cluster.getNetwork().addObserver(frame -> {
      if (frame.receiverId() == readReplica.getNodeId() && frame.payload().isReadable()
          && frame.findConsensusBody(logId, ConsensusMessage.class).isPresent()) {
        sources.add(cluster.getNode(frame.senderId()));
      }
    });
    producer.appendSegments(2);
    startMove(List.of(), List.of(readReplica), List.of());
    awaitPlacement();
    cluster.awaitConvergence(logId);
  }

  @Test
  void installsCheckpointThatExceedsTheRequestLimit() {
    String owner = "o".repeat(250);
    for (int index = 0; index * owner.length() <= Limits.MAX_REQUEST_MESSAGE_BYTES; index++) {
      commitCommand(new ConsumerCommand.RegisterConsumer("reader-" + index, LogRequest.FROM_END, true, "", owner));
      commitCommand(new ConsumerCommand.EvictConsumer("reader-" + index, "retired"));
    }
    // Segments grow with their checkpoints.
    for (int index = 0; index < 12; index++) {
      cluster.awaitResult(producer.startAppend(512 << 10));
    }
    publishSnapshot();
    long floorOffset = trimLog();
    cluster.runFor(OBSERVATION_TIME);

    readReplica.eraseDisk();
    readReplica.start();
    cluster.awaitConvergence(logId);

    assertThat(countEvents(ReplicaEvent.CHECKPOINT_INSTALLED)).isOne();
    assertThat(getStatus(readReplica).floorOffset()).isEqualTo(floorOffset);
  }

  @Test
  void takesEntriesFromFollowerOfItsRackWithoutDelay() {
    long offset = producer.appendRecord();
    cluster.runFor(NORMAL_LATENCY);

    assertThat(getStatus(readReplica).visibleOffset()).isEqualTo(offset + 1);
    assertThat(sources).singleElement().isNotSameAs(nodeA).matches(source -> shareRack(source, readReplica));
  }

  /** The kill follows the commit of the replica's rejoin entry and the arrival of another, and precedes activation. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
  void keepsEntriesWhenKilledDuringPromotion(int operationCount) {
    SimulatedNode restarted = founders.stream().filter(node -> !List.of(nodeA, nodeB).contains(node)).findFirst()
        .orElseThrow();
    // The hash of a table with a single activation can equal that activation's nonce.
    restarted.losePower();
    restarted.start();
    cluster.awaitConvergence(logId);
    restarted.losePower();
    MessageRule heldReports =
        filter.holdMessages(ConsensusMessage.Progress.class, frame -> frame.senderId() != readReplica.getNodeId());
    long durableIndex = getStatus(readReplica).durableIndex();
    startMove(replaceVoters(nodeB));
    runUntil("the membership and rejoin entries", () -> getStatus(readReplica).durableIndex() >= durableIndex + 2);
    heldReports.remove();
    runUntil("the commit of the rejoin entry", () -> !readReplica.findReplica(logId).orElseThrow().getRaft().isLost());
    readReplica.stallDisk();
    restarted.start();
    runUntil("the rejoin of the restarted voter", () -> restarted.isActive(logId));
    readReplica.crashAfterDiskOperations(operationCount, false);
    readReplica.resumeDisk();
    cluster.runFor(ofMillis(100));
    readReplica.kill();
    readReplica.start();

    runUntil("the activation", () -> {
      readReplica.findReplica(logId)
          .ifPresent(replica -> assertThat(replica.getRaft().getTail().getIndex()).isPositive());
      return readReplica.isActive(logId);
    });
  }

  /**
   * No state checkpoint follows the promotion, and stalled reads delay its replay. The rebooted voter therefore writes
   * the durability marker of a read replica again, once the leader has confirmed its history.
   */
  @ParameterizedTest
  @ValueSource(ints = {7, 8, 9, 10, 11, 12, 13})
  void acceptsOwnDiskWhenKilledDuringVoteAfterPromotion(int operationCount) {
    // The hash of a table with a single activation can equal the nonce of that activation.
    nodeB.losePower();
    nodeB.start();
    cluster.awaitConvergence(logId);
    producer.appendSegments(2);
    cluster.awaitConvergence(logId);
    startMove(replaceVoters(nodeB));
    awaitPlacement();
    cluster.awaitConvergence(logId);
    readReplica.losePower();
    readReplica.start();
    readReplica.stallReads();
    cluster.runFor(ofMillis(1000));
    cluster.getNodes().stream().filter(node -> !node.equals(readReplica)).forEach(SimulatedNode::losePower);
    MessageRule heldRequests = filter.holdMessages(ConsensusMessage.PreVoteRequest.class, _ -> true);
    cluster.getNodes().forEach(SimulatedNode::start);
    cluster.runFor(ofMillis(5000));
    readReplica.crashAfterDiskOperations(operationCount, false);
    filter.holdMessages(ConsensusMessage.Vote.class, _ -> true);
    heldRequests.remove();
    runUntil("the crash", () -> readReplica.findStatus(logId).isEmpty());
    readReplica.kill();

    readReplica.start();
    runUntil("the start", () -> readReplica.findReplica(logId).isPresent());

    assertThat(readReplica.findReplica(logId).orElseThrow().getRaft().mayBeOfOtherHistory()).isFalse();
  }

  @Test
  void fallsBackToLeaderOnlyWhileNoFollowerDelivers() {
    MessageRule heldEntries = filter.holdMessages(ConsensusMessage.StreamEntries.class,
        frame -> frame.senderId() != nodeA.getNodeId());
    long offset = producer.appendRecord();
    runUntil("the record on the read replica", () -> getStatus(readReplica).visibleOffset() > offset);
    assertThat(sources).contains(nodeA);

    heldEntries.remove();
    cluster.runFor(ofSeconds(6));
    sources.clear();
    producer.appendFor(ofMillis(200));

    assertThat(sources).isNotEmpty().doesNotContain(nodeA);
  }

  @Test
  void reportsNoShorterLogWhileItIsBehind() {
    MessageRule heldEntries = filter.holdMessagesTo(readReplica, ConsensusMessage.StreamEntries.class);
    long offset = producer.appendRecord();
    LogRequest query = new LogRequest.Inspect(logId, new Query.GetOffsets());

    assertThat(callNode(readReplica, query)).isInstanceOf(Failure.class);
    heldEntries.remove();
    cluster.awaitConvergence(logId);
    assertThat(callNode(readReplica, query)).isEqualTo(new Response.Offsets(0, offset + 1));
  }

  @Test
  void countsTowardNoQuorumAndGetsNoUncommittedEntry() {
    long lastIndex = getRaft(readReplica).getTail().getIndex();
    filter.isolateNodes(nodeA, nodeB, readReplica);
    filter.allowCampaignsOnlyBy(readReplica);

    CompletableFuture<Long> append = producer.startAppend();
    assertNoneIsElected(readReplica);

    assertThat(append).isNotDone();
    assertThat(getRaft(nodeB).getTail().getIndex()).isGreaterThan(lastIndex);
    assertThat(getRaft(readReplica).getTail().getIndex()).isEqualTo(lastIndex);
  }

  @Test
  void deletesBelowFloorAndInstallsCheckpointAfterItsDiskIsEmptied() {
    deleteExistingEntries();
    runUntil("the deletion of segments", () -> getStatus(readReplica).firstStoredOffset() > 0);
    assertThat(countEvents(ReplicaEvent.CHECKPOINT_INSTALLED)).isZero();

    readReplica.eraseDisk();
    readReplica.start();
    cluster.awaitConvergence(logId);

    assertThat(countEvents(ReplicaEvent.CHECKPOINT_INSTALLED)).isOne();
    assertThat(getStatus(readReplica).floorOffset()).isEqualTo(getStatus(nodeA).floorOffset());
    assertThat(sources).doesNotContain(nodeA);
  }

  @Test
  void isPreferredByReadersOfItsRackOnly() {
    List<SimulatedNode> servers = new ArrayList<>();
    cluster.getNetwork().addObserver(frame -> {
      if (frame.message() instanceof LogRequest.Subscribe subscribe && subscribe.logId() == logId) {
        servers.add(cluster.getNode(frame.receiverId()));
      }
    });
    SimulatedNode otherFollower = Stream.of(nodeC, nodeD, nodeE).filter(node -> !shareRack(node, readReplica))
        .findFirst().orElseThrow();
    Response.LogLocation location = resolveLog();
    for (SimulatedNode neighbor : List.of(readReplica, readReplica, readReplica, otherFollower)) {
      cluster.awaitResult(cluster.createClient(ClientOptions.builder().rack(neighbor.getInfo().rack()))
          .readRecords(location, new SubscriptionSpec(LogRequest.FROM_FLOOR, false, false, 0, "", TIMEOUT)));
    }

    assertThat(servers).hasSize(4).startsWith(readReplica, readReplica, readReplica).last()
        .matches(node -> shareRack(node, otherFollower));
  }

  @Test
  void swapsRolesWithVoterWhoseReplicaIsThenRemoved() {
    startMove(replaceVoters(nodeB), List.of(nodeB), List.of());
    awaitPlacement();
    long offset = producer.appendRecord();
    cluster.awaitConvergence(logId);

    assertThat(getStatus(readReplica).state()).isEqualTo(ReplicaStatus.State.ACTIVE);
    assertThat(getStatus(nodeB).state()).isEqualTo(ReplicaStatus.State.READ_REPLICA);
    assertThat(getStatus(nodeB).visibleOffset()).isEqualTo(offset + 1);

    startMove(List.of(), List.of(), List.of(nodeB));
    awaitPlacement();
    assertThat(nodeB.storesReplica(logId)).isFalse();
  }
}
