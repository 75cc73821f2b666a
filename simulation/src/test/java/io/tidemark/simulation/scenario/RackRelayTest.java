package io.tidemark.simulation.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.message.PeerMessage;
import io.tidemark.simulation.cluster.SimulatedCluster;
import io.tidemark.simulation.cluster.SimulatedNode;
import io.tidemark.simulation.network.Envelope;
import io.tidemark.simulation.network.NetworkConditions;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Node 3 is alone in its rack. Nodes 1 and 4 share a rack, and so do nodes 2 and 5. */
@Tag("long")
class RackRelayTest {
  private abstract static class RelayScenario extends Scenario {
    final List<Envelope> framesWithEntries = new ArrayList<>();

    RelayScenario(String mode) {
      super(SimulatedCluster.builder().nodeSetting("rack-relay", mode));
      transferLeadership(cluster.getNode(3));
      cluster.runFor(ofSeconds(6));
      producer.appendFor(ofMillis(200));
      producer.awaitOutcomes();
      cluster.getNetwork().addObserver(frame -> {
        if (frame.message() instanceof PeerMessage && frame.payload().readableBytes() >= 5000) {
          framesWithEntries.add(frame);
        }
      });
    }

    /** Appends one record, and returns the hops that it took. */
    List<String> traceAppend() {
      framesWithEntries.clear();
      cluster.awaitResult(producer.startAppend(5000));
      cluster.runFor(ofMillis(20));
      return framesWithEntries.stream().map(frame -> frame.senderId() + ">" + frame.receiverId()).toList();
    }
  }

  @Nested
  class Always extends RelayScenario {
    Always() {
      super("always");
    }

    @Test
    void sendsEntriesOncePerRack() {
      assertThat(traceAppend()).containsExactlyInAnyOrder("3>1", "1>4", "3>2", "2>5");
    }

    @Test
    void commitsWithoutDelayWhileBothRelaysCannotFlush() {
      Stream.of(1, 2).map(cluster::getNode).forEach(SimulatedNode::stallDisk);

      producer.appendFor(ofMillis(300));

      assertThat(producer.awaitAcknowledgements()).isLessThan(NORMAL_LATENCY);
    }

    @Test
    void bypassesPausedRelaysWithoutElection() {
      Stream.of(1, 2).map(cluster::getNode).forEach(SimulatedNode::pause);

      producer.appendFor(ofSeconds(8));

      assertThat(producer.awaitAcknowledgements()).isLessThan(ofMillis(200));
      assertThat(isLeader(cluster.getNode(3))).isTrue();
    }

    @Test
    void servesFollowersDirectlyThatTheirRelaysCannotReach() {
      // Either node of a rack can be its relay, so both directions are cut.
      cluster.getNetwork().cutLink(1, 4);
      cluster.getNetwork().cutLink(4, 1);
      cluster.getNetwork().cutLink(2, 5);
      cluster.getNetwork().cutLink(5, 2);

      producer.appendFor(ofMillis(500));

      assertThat(traceAppend()).containsExactlyInAnyOrder("3>1", "3>4", "3>2", "3>5");
    }
  }

  @Nested
  class Rotate extends RelayScenario {
    Rotate() {
      super("rotate");
    }

    @Test
    void sendsEachEntryOnceAndUsesEveryFollowerAsRelay() {
      List<String> hops = Stream.generate(this::traceAppend).limit(4).flatMap(List::stream).toList();

      assertThat(hops).hasSize(16).doesNotHaveDuplicates().filteredOn(hop -> hop.startsWith("3>")).hasSize(4);
    }

    @Test
    void resendsAroundPausedRelaysWithoutElection() {
      Stream.of(1, 2).map(cluster::getNode).forEach(SimulatedNode::pause);
      producer.appendFor(ofSeconds(3));

      assertThat(producer.awaitAcknowledgements()).isLessThan(ofMillis(60));
      assertThat(isLeader(cluster.getNode(3))).isTrue();
    }

    @Test
    void reachesEveryFollowerWhenNoTwoAreConnected() {
      List<Integer> followerIds = List.of(1, 2, 4, 5);
      followerIds.forEach(from -> followerIds.stream().filter(to -> !to.equals(from))
          .forEach(to -> cluster.getNetwork().cutLink(from, to)));
      producer.appendFor(ofSeconds(3));

      assertThat(producer.awaitAcknowledgements()).isLessThan(ofMillis(200));
      cluster.awaitConvergence(logId);
    }
  }

  @Nested
  class Auto extends RelayScenario {
    Auto() {
      super("auto");
    }

    @Test
    void sendsDirectlyAfterShortBursts() {
      for (int burst = 0; burst < 3; burst++) {
        cluster.getNetwork().setConditions(new NetworkConditions(ofMillis(1).toNanos(), 1 << 16, 0, 0, 0, 0));
        IntStream.range(0, 4).forEach(_ -> producer.startAppend(600_000));
        producer.awaitOutcomes();
        cluster.getNetwork().setConditions(NetworkConditions.RELIABLE);
        cluster.runFor(ofSeconds(1));
      }
      producer.appendFor(ofSeconds(6));
      producer.awaitOutcomes();

      assertThat(framesWithEntries).isNotEmpty().allMatch(frame -> frame.senderId() == 3);
      assertThat(traceAppend()).containsExactlyInAnyOrder("3>1", "3>4", "3>2", "3>5");
    }

    @Test
    void sendsDirectlyAfterCongestionOf400Millis() {
      congestLinks(400);
      producer.appendFor(ofSeconds(1));
      framesWithEntries.clear();
      for (int step = 0; step < 50; step++) {
        producer.startAppend(5000);
        cluster.runFor(ofMillis(100));
      }

      assertThat(framesWithEntries).hasSize(200).allMatch(frame -> frame.senderId() == 3);
      assertThat(traceAppend()).containsExactlyInAnyOrder("3>1", "3>4", "3>2", "3>5");
    }

    /** Appends 40 MB/s over slow links, and then makes them fast again. */
    private void congestLinks(int durationMillis) {
      cluster.getNetwork().setConditions(new NetworkConditions(ofMillis(20).toNanos(), 1 << 16, 0, 0, 0, 0));
      for (int step = 0; step < durationMillis / 10; step++) {
        producer.startAppend(400_000);
        cluster.runFor(ofMillis(10));
      }
      producer.awaitOutcomes();
      cluster.getNetwork().setConditions(NetworkConditions.RELIABLE);
    }
  }
}
