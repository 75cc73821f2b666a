package io.tidemark.simulation.scenario;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.message.ReadResponse;
import io.tidemark.simulation.cluster.SimulatedNode;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A reader without a proxy, on links of which none carries the log. */
@Tag("long")
class ParallelReadTest extends LoadScenario {
  private static final int BATCH_BYTES = 1_070;

  private long receivedBytes;
  private long firstBlockOffset;

  ParallelReadTest() {
    super(Environment.NETWORK_NAMESPACES);
  }

  /** The seed selects the reader's lag, the fault, its node and its time. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
  void catchesUpFromAnyLagThroughAFaultAndReceivesEachByteAboutOnce(int seed) {
    var random = new Random(seed * 7919L);
    runLoad(1, ofMillis(500 + random.nextInt(1_500)));
    // A restarted replica reads the backlog from its disk.
    restartNode(nodeE);
    long fromOffset = random.nextLong(getCommittedLog().getCommitOffset() / 2);
    var reader = new TailReader(this, fromOffset);
    limitBandwidth(reader.hostId);
    cluster.getNetwork().addObserver(frame -> {
      if (frame.receiverId() == reader.hostId && frame.message() instanceof ReadResponse.BlockData) {
        firstBlockOffset = receivedBytes == 0 ? reader.nextOffset : firstBlockOffset;
        receivedBytes += frame.payload().readableBytes();
      }
    });
    runLoad(1, ofMillis(300 + random.nextInt(500)));

    SimulatedNode node = List.of(nodeB, nodeC, nodeD).get(random.nextInt(3));
    switch (seed % 4) {
      case 0 -> node.pause();
      case 1 -> node.kill();
      case 2 -> cluster.getNetwork().cutLink(node.getNodeId(), reader.hostId);
      default -> transferLeadership(node);
    }

    for (int millis = 0; getCommittedLog().getCommitOffset() - reader.nextOffset > 1_500; millis += 100) {
      assertThat(millis).as("milliseconds until the reader is within 100 ms of the end").isLessThan(8_000);
      runLoad(1, ofMillis(100));
    }
    assertThat((double) receivedBytes / BATCH_BYTES / (reader.nextOffset - firstBlockOffset)).isBetween(0.9, 1.15);
  }
}
