package io.tidemark.simulation.scenario;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.tidemark.client.ClientOptions;
import io.tidemark.client.TidemarkException;
import io.tidemark.client.internal.AsyncSubscription;
import io.tidemark.client.internal.SubscriptionListener;
import io.tidemark.client.internal.SubscriptionSpec;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.message.Response;
import io.tidemark.simulation.cluster.SimulatedClient;
import io.tidemark.simulation.cluster.SimulatedCluster;
import io.tidemark.simulation.cluster.SimulatedNode;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SlowReadTest extends Scenario {
  SlowReadTest() {
    super(SimulatedCluster.builder().nodeSetting("max-unflushed-bytes", "1MiB"));
  }

  @Test
  void servesAppendsAndTailReadersWhileCatchUpReadsAreBlocked() {
    nodeE.kill();
    writeRecordsToDiskOnly();
    Reader tailReader = new Reader(getCommittedLog().getCommitOffset());
    tailReader.awaitServingNode();
    cluster.getNodes().forEach(SimulatedNode::stallReads);
    startNode(nodeE);
    Reader catchUpReader = new Reader(0);
    cluster.runFor(ofMillis(100));

    for (int count = 0; count < 100; count++) {
      long offset = producer.appendRecord();
      cluster.runUntil("the delivery of offset " + offset, () -> tailReader.nextOffset > offset, NORMAL_LATENCY);
    }

    assertThat(producer.awaitAcknowledgements()).isLessThan(NORMAL_LATENCY);
    assertThat(catchUpReader.nextOffset).isZero();
    assertThat(getStatus(nodeE).durableOffset()).isZero();
    removeFaults();
    catchUpReader.awaitEndOfLog();
  }

  @Test
  void continuesOtherReadsAndAppendsWhenReadsAreCancelledAndLeaderChanges() {
    filter.isolateNodes(nodeE);
    writeRecordsToDiskOnly();
    cluster.getNodes().forEach(SimulatedNode::stallReads);
    filter.removePartition();
    List<Reader> readers = Stream.generate(() -> new Reader(0)).limit(20).toList();
    cluster.runFor(ofMillis(200));

    readers.subList(0, 10).forEach(reader -> reader.subscription.close());
    transferLeadership(nodeB);
    producer.appendRecord();
    removeFaults();

    readers.subList(10, 20).forEach(Reader::awaitEndOfLog);
    assertThat(readers.subList(0, 10)).allMatch(reader -> reader.nextOffset == 0);
  }

  @Test
  void movesTailReaderAwayFromFollowerWhoseDiskHangs() {
    Reader reader = new Reader(0);
    SimulatedNode follower = reader.awaitServingNode();
    assertThat(follower).isNotSameAs(nodeA);
    follower.stallDisk();

    // This exceeds max-unflushed-bytes, so the follower stops receiving entries.
    for (int count = 0; count < 16; count++) {
      cluster.awaitResult(producer.startAppend(128 << 10));
    }

    reader.awaitEndOfLog();
    assertThat(getStatus(follower).visibleOffset()).isLessThan(16);
  }

  @Test
  void movesCatchUpReaderAwayFromReplicaWhoseReadsHang() {
    writeRecordsToDiskOnly();
    Reader reader = new Reader(0);

    reader.awaitServingNode().stallReads();

    reader.awaitEndOfLog();
    assertThat(reader.subscribeCount).isEqualTo(2);
  }

  /** Appends records, and runs until they have left the replicas' memory. */
  private void writeRecordsToDiskOnly() {
    producer.appendSegments(8);
    cluster.runFor(OBSERVATION_TIME);
  }

  /** Follows the log on a client of its own, which chooses the replica. */
  private final class Reader implements SubscriptionListener {
    private final AsyncSubscription subscription;
    private long nextOffset;
    private int servingNodeId;
    private int subscribeCount;

    Reader(long fromOffset) {
      nextOffset = fromOffset;
      SimulatedClient host = cluster.createClient(ClientOptions.builder());
      cluster.getNetwork().addObserver(frame -> {
        if (frame.receiverId() == host.getHostId() && frame.message() instanceof Response.Subscribed) {
          servingNodeId = frame.senderId();
          subscribeCount++;
        }
      });
      subscription = host.getAsyncClient().subscribe(log, SubscriptionSpec.followFrom(fromOffset), this);
    }

    @Override
    public void onRecords(ByteBuf batches, long fromOffset, long toOffset, long visibleOffset) {
      assertThat(fromOffset).isEqualTo(nextOffset);
      nextOffset = toOffset;
      subscription.returnCredit(batches.readableBytes());
    }

    @Override
    public void onFailure(TidemarkException exception) {
      assertThat(exception.getCode()).isEqualTo(ErrorCode.CLOSED);
    }

    SimulatedNode awaitServingNode() {
      runUntil("the start of the subscription", () -> servingNodeId != 0);
      return cluster.getNode(servingNodeId);
    }

    void awaitEndOfLog() {
      runUntil("the delivery of all records", () -> nextOffset == getCommittedLog().getCommitOffset());
    }
  }
}
