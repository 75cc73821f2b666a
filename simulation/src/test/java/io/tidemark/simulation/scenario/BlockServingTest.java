package io.tidemark.simulation.scenario;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.ClientOptions;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.block.BlockPart;
import io.tidemark.protocol.block.Blocks;
import io.tidemark.protocol.message.AccessChange;
import io.tidemark.protocol.message.AccessRequest;
import io.tidemark.protocol.message.ConsumerCommand;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.StreamControl.FetchBlocks;
import io.tidemark.protocol.model.Quota;
import io.tidemark.simulation.cluster.CheckedBlockStream;
import io.tidemark.simulation.cluster.CheckedBlockStream.Fetch;
import io.tidemark.simulation.cluster.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a replica answers to requests for blocks. The invariants compare every batch with the committed one. */
class BlockServingTest extends Scenario {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void rangesFromAnyReplicasMemoryOrDiskJoinToTheLog(int seed) {
    var random = new Random(seed);
    for (int count = 0; count < 40; count++) {
      cluster.awaitResult(producer.startAppend(random.nextInt(8) == 0 ? 600_000 : random.nextInt(40_000)));
      if (count % 10 == 4) {
        publishSnapshot();
        transferLeadership(isLeader(nodeA) ? nodeB : nodeA);
      }
    }
    restartNode(nodeC);
    restartNode(nodeD);
    cluster.awaitConvergence(logId);
    List<CheckedBlockStream> streams = cluster.getMembers(logId).stream().map(this::openStream).toList();
    long endPosition = getEndPosition();
    var boundaries = new TreeSet<>(List.of(0L, endPosition));
    random.longs(60, 0, endPosition).forEach(boundaries::add);

    List<Fetch> fetches = new ArrayList<>();
    for (long position : boundaries.headSet(endPosition)) {
      fetches.add(streams.get(random.nextInt(streams.size())).fetchBlocks(position, boundaries.higher(position), 0));
    }

    long offset = 0;
    long epochId = 0;
    for (Fetch fetch : fetches) {
      for (BlockPart part : awaitParts(fetch)) {
        assertThat(part.follows(offset, epochId)).as("%s follows offset %s", part, offset).isTrue();
        offset = part.endOffset();
        epochId = part.leaderEpochId();
      }
    }
    assertThat(offset).isEqualTo(getCommittedLog().getCommitOffset());
  }

  @Test
  void sendsTheOpenBlockAsItGrowsAndWaitsForLaterOnesWithoutDelayingOthers() {
    producer.appendRecord();
    CheckedBlockStream stream = openStream(nodeB);
    Fetch later = stream.fetchBlocks(Blocks.SIZE_BYTES, 2L * Blocks.SIZE_BYTES, 0);
    Fetch cancelled = stream.fetchBlocks(Blocks.SIZE_BYTES, 2L * Blocks.SIZE_BYTES, 0);
    Fetch open = stream.fetchBlocks(0, Blocks.SIZE_BYTES, 0);
    cluster.runFor(ofSeconds(5));
    stream.cancelFetch(cancelled);

    long offset = producer.appendRecord();
    cluster.runFor(NORMAL_LATENCY);
    assertThat(open.parts.getLast().endOffset()).isEqualTo(offset + 1);
    assertThat(later.parts).isEmpty();

    appendRecords(60);
    assertThat(awaitParts(later).getFirst().firstOffset()).isEqualTo(awaitParts(open).getLast().endOffset());
    assertThat(cancelled.parts).isEmpty();
  }

  @Test
  void findsTheBlockOfEveryOffset() {
    appendRecords(80);
    restartNode(nodeB);
    cluster.awaitConvergence(logId);
    CheckedBlockStream stream = openStream(nodeB);

    for (long offset = 0; offset < 50; offset++) {
      List<BlockPart> parts = awaitParts(stream.fetchBlocks(FetchBlocks.AT_OFFSET, 0, offset));
      assertThat(parts.getFirst().firstOffset()).isEqualTo(offset);
      assertThat(parts.getLast().endOffset()).isGreaterThan(offset);
    }
  }

  /** A large segment stays on the disk after the cut, and small ones are deleted. */
  @ParameterizedTest
  @ValueSource(strings = {"16KiB", "4MiB"})
  void refusesRecordsBelowTheFloorButNotLaterOnesOfARequestWithAnOldOffset(String segmentBytes) {
    updateSettings(Map.of("segment-bytes", segmentBytes));
    appendRecords(40);
    long floorPosition = getEndPosition();
    publishSnapshot();
    appendRecords(40);
    CheckedBlockStream stream = openStream(nodeB);
    cluster.awaitConvergence(logId);
    long floorOffset = trimLog();
    runUntil("the floor", () -> getStatus(nodeB).floorOffset() == floorOffset);
    assertThat(floorOffset).isEqualTo(40);

    for (long position : List.of(0L, floorPosition - 15_000)) {
      Fetch below = stream.fetchBlocks(position, floorPosition + 50_000, 0);
      assertThat(cluster.awaitResult(below.result)).extracting(Failure::code).isEqualTo(ErrorCode.BELOW_FLOOR);
      assertThat(below.parts).isEmpty();
      assertThat(awaitParts(stream.fetchBlocks(position, floorPosition + 50_000, floorOffset)))
          .filteredOn(part -> part.endOffset() > part.firstOffset()).first()
          .extracting(BlockPart::firstOffset).isEqualTo(floorOffset);
    }
    assertThat(awaitParts(stream.fetchBlocks(floorPosition + 50_000, floorPosition + 90_000, 0)).getFirst()
        .firstOffset()).isGreaterThan(floorOffset);
  }

  @Test
  void refusesAConsumerThatIsEvictedWhileItsStreamIsOpen() {
    commitCommand(new ConsumerCommand.RegisterConsumer("audit", 0, false, "", ""));
    appendRecords(3);
    var stream = new CheckedBlockStream(client, nodeA, logId, "audit");
    assertThat(awaitParts(stream.fetchBlocks(0, 20_000, 0))).isNotEmpty();

    commitCommand(new ConsumerCommand.EvictConsumer("audit", "test"));

    assertThat(cluster.awaitResult(stream.fetchBlocks(0, 20_000, 0).result)).extracting(Failure::code)
        .isEqualTo(ErrorCode.CONSUMER_EVICTED);
  }

  @Test
  void limitsBlocksByTheReadQuota() {
    appendRecords(60);
    cluster.awaitResult(client.getAsyncClient().callAnyNode(new AccessRequest.ChangeAccess(1,
        AccessChange.SetQuota.of(new Quota("batch", Quota.UNLIMITED, 50_000, Quota.UNLIMITED))), TIMEOUT));
    cluster.runFor(ofSeconds(1));

    Fetch fetch = new CheckedBlockStream(cluster.createClient(ClientOptions.builder(), "batch"), nodeB, logId, "")
        .fetchBlocks(0, getEndPosition(), 0);
    cluster.runFor(ofSeconds(5));

    assertThat(fetch.parts.getLast().endPosition()).isBetween(200_000L, 400_000L);
    assertThat(awaitParts(fetch).getLast().endOffset()).isEqualTo(60);
  }

  @Test
  void endsAStreamWhoseRequestHasNoRange() {
    assertThat(cluster.awaitResult(openStream(nodeB).fetchBlocks(5, 5, 0).result)).extracting(Failure::code)
        .isEqualTo(ErrorCode.INVALID_ARGUMENT);
  }

  private CheckedBlockStream openStream(SimulatedNode node) {
    return new CheckedBlockStream(client, node, logId, "");
  }

  private List<BlockPart> awaitParts(Fetch fetch) {
    assertThat(cluster.awaitResult(fetch.result)).isNull();
    return fetch.parts;
  }

  private long getEndPosition() {
    return getRaft(cluster.awaitLeader(logId)).getWatermarks().getVisible().tail().bytePosition();
  }

  private void appendRecords(int recordCount) {
    for (int count = 0; count < recordCount; count++) {
      cluster.awaitResult(producer.startAppend(10_000));
    }
  }
}
