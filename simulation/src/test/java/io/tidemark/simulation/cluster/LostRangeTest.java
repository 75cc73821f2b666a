package io.tidemark.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.archive.ArchiveRestore;
import io.tidemark.archive.Manifest;
import io.tidemark.archive.Retirement;
import io.tidemark.client.internal.SubscriptionSpec;
import io.tidemark.core.log.OffsetSchedule;
import io.tidemark.protocol.FormatVersion;
import io.tidemark.protocol.message.ConsumerCommand;
import io.tidemark.protocol.message.ConsumerResponse;
import io.tidemark.protocol.message.PolicyCommand;
import io.tidemark.protocol.message.Query;
import io.tidemark.protocol.message.ReadResponse;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.ConsumerInfo;
import io.tidemark.protocol.model.LostRange;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** When a log commits a lost range, where that ends, and what skips it. */
class LostRangeTest extends ArchiveScenario {
  /** With a negative shift, each restore has a clock that is behind the earlier ones. */
  @ParameterizedTest
  @ValueSource(ints = {0, -3, 3})
  void restoresOfOneBackupShareNoOffset(int clockShiftDays) {
    startWithLog(3);
    appendValue(log, "kept");
    backUpAllNodes();
    List<Long> offsets = new ArrayList<>(List.of(appendValue(log, "discarded")));

    for (int count = 0; count < 3; count++) {
      cluster.getNodes().forEach(node -> node.shiftWallClock(Duration.ofDays(clockShiftDays)));
      restoreWithoutReboot();
      offsets.add(appendValue(log, "new"));
      assertThat(readValues(log)).containsExactly("kept", "new");
    }

    assertThat(offsets).doesNotHaveDuplicates().isSorted();
  }

  @Test
  void restoresOfOneArchiveWithOneClockStartAtDifferentOffsets() {
    startWithLog(1);
    appendAndArchive("a", 2);

    ArchiveRestore first = prepareRestore(Long.MAX_VALUE);
    ArchiveRestore second = prepareRestore(Long.MAX_VALUE);

    assertThat(first.endOffset()).isEqualTo(2);
    assertThat(first.nextOffset()).isGreaterThan(2);
    assertThat(second.nextOffset() - first.nextOffset())
        .isGreaterThanOrEqualTo(Duration.ofDays(1).toMillis() * OffsetSchedule.OFFSETS_PER_MILLI);
  }

  @Test
  void deletedLogContinuesWithoutARangeOnlyInItsFirstRestore() {
    startWithLog(1);
    appendAndArchive("a", 2);
    awaitResult(deleteLog(log));
    ArchiveRestore first = prepareRestore(Long.MAX_VALUE);
    ArchiveRestore second = prepareRestore(Long.MAX_VALUE);

    log = awaitResult(startRestoredLog(first));
    assertThat(appendValue(log, "b")).isEqualTo(first.nextOffset()).isEqualTo(2);
    assertThat(getVersion(log).lostRanges().ranges()).isEmpty();
    awaitResult(deleteLog(log));
    log = awaitResult(startRestoredLog(second));

    assertThat(appendValue(log, "c")).isEqualTo(second.nextOffset()).isEqualTo(getRangeEndAfter(log, 2));
  }

  @Test
  void deletedLogGetsARangeIfALaterLogOfItsNameHadRecords() {
    startWithLog(1);
    appendAndArchive("a", 2);
    awaitResult(deleteLog(log));

    assertThat(prepareRestore(new ArchiveRestore.Target(Long.MAX_VALUE, false, 3), Map.of()).nextOffset())
        .isGreaterThan(3);
  }

  @Test
  void trustInIntactDisksOfABareMajorityCommitsARange() {
    startCluster(5, 5);
    log = createLog("payments");
    appendValue(log, "kept");
    cluster.runFor(Duration.ofSeconds(2));
    cluster.getNodes().forEach(SimulatedNode::losePower);
    List<Integer> survivorIds = List.of(1, 2, 3);
    survivorIds.forEach(nodeId -> cluster.getNode(nodeId).start());
    FOUNDER_IDS.forEach(nodeId -> cluster.getNetwork().resetConnections(cluster.client.getHostId(), nodeId));
    cluster.runFor(Duration.ofSeconds(5));

    trustDisks(log, survivorIds);

    assertThat(appendValue(log, "new")).isEqualTo(getRangeEndAfter(log, 1));
  }

  @Test
  void restoredLogOfFormat4AcceptsNoRecordUntilEveryNodeIsUpgraded() {
    cluster = new LargeCluster(3, 3, 3, Map.of());
    cluster.getNodes().forEach(SimulatedNode::kill);
    for (SimulatedNode node : cluster.getNodes()) {
      node.setFormatVersion(FormatVersion.V4);
      node.start();
    }
    cluster.runFor(Duration.ofSeconds(10));
    log = createLog("payments");
    appendValue(log, "kept");
    backUpAllNodes();
    appendValue(log, "discarded");
    cluster.getNodes().forEach(SimulatedNode::kill);
    List.of(1, 2).forEach(nodeId -> cluster.getNode(nodeId).setFormatVersion(FormatVersion.V5));
    restoreWithoutReboot();
    assertThat(cluster.getNode(1).findStatus(log.logId()).orElseThrow().leaderId()).as("an upgraded leader").isIn(1, 2);

    assertThatThrownBy(() -> appendValue(log, "refused")).hasMessageContaining("upgrade every node");
    assertThat(readValues(log)).containsExactly("kept");
    cluster.getNode(3).kill();
    cluster.getNode(3).setFormatVersion(FormatVersion.V5);
    cluster.getNode(3).start();

    assertThat(appendValue(log, "new")).isEqualTo(getRangeEndAfter(log, 1));
    assertThat(readValues(log)).containsExactly("kept", "new");
  }

  @Test
  void lagsAndLookupsByTimeSkipTheRangeOnDiskAndInTheArchive() {
    startWithLog(1);
    appendAndArchive("a", 3);
    commitCommand(log, new ConsumerCommand.RegisterConsumer("idle", 3, false, "", ""));
    commitCommand(log, new ConsumerCommand.RegisterConsumer("behind", 1, false, "", ""));
    backUpAllNodes();
    appendAndArchive("discarded", 1);
    restoreWithoutReboot();
    long toOffset = getRangeEndAfter(log, 3);
    assertThat(getConsumer("idle"))
        .extracting(ConsumerInfo::lagRecords, ConsumerInfo::lagBytes, ConsumerInfo::lagMillis)
        .containsOnly(0L);
    long timeMillis = cluster.client.getAsyncClient().getEventLoop().getTimeMillis();

    for (int round = 0; round < 2; round++) {
      appendAndArchive("b" + round, 1 + 7 * round);
      assertThat(findState().orElseThrow().getLocalFloor().offset() > toOffset).isEqualTo(round == 1);
      assertThat(awaitResult(cluster.client.queryLog(log, new Query.FindOffset(timeMillis))))
          .isEqualTo(new ReadResponse.OffsetFound(toOffset));
      assertThat(awaitResult(cluster.client.queryLog(log, new Query.FindTimestamp(timeMillis))))
          .extracting("offset").isEqualTo(toOffset);
      assertThat(readFromFloor()).startsWith("a0", "a1", "a2", "b00");
    }
    assertThat(getConsumer("behind").lagRecords()).isEqualTo(11);
    assertThat(getConsumer("behind").lagBytes()).isBetween(9 * 20_000L, 13 * 20_000L);
  }

  @Test
  void restoreToAnOffsetInsideARangeEndsAtItsStartAndLaterOnesKeepIt() {
    startWithLog(1);
    appendAndArchive("a", 2);
    appendAndArchive("discarded", 1);
    awaitResult(deleteLog(log));
    Manifest original = createReader().selectManifest(LOG_NAME, "");
    log = awaitResult(startRestoredLog(prepareRestore(2)));
    appendAndArchive("b", 2);
    LostRange range = getVersion(log).lostRanges().ranges().getFirst();
    awaitResult(deleteLog(log));
    Retirement.retireInstance(createReader(), original);

    assertThat(prepareRestore(range.toOffset() - 5).endOffset()).isEqualTo(2);
    log = awaitResult(startRestoredLog(prepareRestore(range.toOffset() + 1)));
    appendAndArchive("c", 1);

    assertThat(getVersion(log).lostRanges().ranges()).hasSize(2).startsWith(range);
    assertThat(readFromFloor()).containsExactly("a0", "a1", "b0", "c0");
    assertThat(((Response.Trimmed) commitCommand(log, new PolicyCommand.Trim(range.toOffset() + 1))).floorOffset())
        .isEqualTo(range.toOffset() + 1);
    CompletableFuture<?> read = cluster.client.readRecords(log, new SubscriptionSpec(3, false, false, 0, "", TIMEOUT));
    assertThatThrownBy(() -> awaitResult(read)).hasMessageContaining("a restore has lost");
  }

  @Test
  void logWhoseScheduleIsExhaustedRefusesAppendsUntilItsClockIsCorrected() {
    startWithLog(1);
    appendAndArchive("a", 1);
    backUpAllNodes();
    appendValue(log, "discarded");
    cluster.getNode(1).shiftWallClock(Duration.ofDays(80 * 365));

    restoreWithoutReboot();

    assertThatThrownBy(() -> appendValue(log, "new")).hasMessageContaining("correct the clock");
    cluster.getNode(1).shiftWallClock(Duration.ofDays(-80 * 365));
    assertThat(appendValue(log, "new")).isEqualTo(getRangeEndAfter(log, 1));
  }

  private ConsumerInfo getConsumer(String name) {
    return ((ConsumerResponse.ConsumerList) awaitResult(cluster.client.queryLog(log, new Query.ListConsumers())))
        .consumers().stream().filter(consumer -> consumer.name().equals(name)).findFirst().orElseThrow();
  }
}
