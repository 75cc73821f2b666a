package io.tidemark.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.protocol.FormatVersion;
import io.tidemark.protocol.message.Query;
import io.tidemark.protocol.record.Compression;
import io.tidemark.simulation.runtime.SimulatedObjectStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares lookups by record timestamp with a search of all records that were ever appended. */
class TimestampLookupTest extends TimeLookupScenario {
  private final List<Long> timestamps = new ArrayList<>();
  private final SplittableRandom random = new SplittableRandom(1);

  TimestampLookupTest() {
    super(FormatVersion.V2);
  }

  @ParameterizedTest
  @ValueSource(ints = {-1, 1})
  void findsUnorderedTimestampsAcrossCutsAndRestarts(int producerErrorDays) {
    upgradeAllNodes();
    appendRecords(30, getTimeMillis() + Duration.ofDays(producerErrorDays).toMillis(), 50);
    assertAllLookups();

    trimTo(15);
    restartAllNodes();

    assertThat(getStatus(nodeA).firstStoredOffset()).isPositive();
    assertAllLookups();
  }

  @Test
  void findsRecordsOfFormat2BeforeAndAfterTheUpgrade() {
    long baseMillis = getTimeMillis() + Duration.ofDays(1).toMillis();
    appendRecords(12, baseMillis, 50);
    assertAllLookups();
    upgradeAllNodes();
    appendRecords(12, baseMillis, 50);
    assertThat(nodeA.findReplica(logId).orElseThrow().getTimes().orElseThrow().timestamps().getFirstOffset())
        .isEqualTo(12);
    assertAllLookups();

    for (long floorOffset : List.of(5L, 17L)) {
      trimTo(floorOffset);
      assertAllLookups();
    }
  }

  @Test
  void refusesTimestampsThatFormat2HasDeleted() {
    appendRecords(12, getTimeMillis() + Duration.ofDays(1).toMillis(), 1);
    trimTo(7);
    upgradeAllNodes();

    assertThat(getStatus(nodeA).firstStoredOffset()).isPositive();
    assertAllLookups();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 100})
  void archiveThatBeginsAfterACutChangesNoAnswer(int leadMillis) {
    upgradeAllNodes();
    long baseMillis = getTimeMillis() + Duration.ofDays(1).toMillis();
    appendRecords(1, baseMillis + leadMillis, 1);
    appendRecords(19, baseMillis, 1);
    trimTo(6);

    archiveSegments();

    assertAllLookups();
  }

  /** At a floor of 2 the record is still stored. */
  @ParameterizedTest
  @CsvSource({"2, false", "8, false", "2, true", "8, true"})
  void ignoresACutRecordWithAFutureTimestamp(long floorOffset, boolean isArchived) {
    upgradeAllNodes(FormatVersion.V4);
    appendRecord(getTimeMillis());
    appendRecord(getTimeMillis() + Duration.ofDays(365).toMillis());
    List<Long> times = new ArrayList<>(List.of(0L, 0L));
    while (times.size() < 24) {
      cluster.runFor(Duration.ofMillis(100));
      times.add(getTimeMillis());
      appendRecord(times.getLast());
    }
    assertThat(findOffset(new Query.FindTimestamp(times.get(10)))).isEqualTo(1);
    trimTo(floorOffset);
    if (isArchived) {
      archiveSegments();
    }

    for (int offset : List.of(23, 10, 22, 11)) {
      assertThat(findOffset(new Query.FindTimestamp(times.get(offset)))).isEqualTo(offset);
    }
    assertThat(findOffset(new Query.FindTimestamp(times.getLast() + 1))).isEqualTo(NO_RECORD);
    assertThat(findOffset(new Query.FindTimestamp(times.get((int) floorOffset - 1)))).isEqualTo(BELOW_FLOOR);
  }

  /** In format 3, and in a compressed batch, only the highest timestamp of the deleted records is known. */
  @ParameterizedTest
  @CsvSource({"3, SEPARATE, NEVER", "4, SEPARATE, NEVER", "4, BATCH, NEVER", "4, COMPRESSED, NEVER",
      "3, SEPARATE, BEFORE_CUT", "4, SEPARATE, BEFORE_CUT", "4, BATCH, BEFORE_CUT", "4, BATCH, AFTER_CUT"})
  void refusesADeletedMatchBehindAFutureTimestamp(int formatVersion, String batching, String archiving) {
    upgradeAllNodes(formatVersion);
    long aheadMillis = getTimeMillis() + Duration.ofMinutes(10).toMillis();
    long farMillis = getTimeMillis() + Duration.ofDays(1).toMillis();
    List<Long> cutTimestamps = List.of(getTimeMillis() + Duration.ofDays(365).toMillis(), aheadMillis, farMillis);
    if (batching.equals("SEPARATE")) {
      cutTimestamps.forEach(this::appendRecord);
    } else {
      appendBatch(cutTimestamps, batching.equals("BATCH") ? Compression.NONE : Compression.GZIP);
    }
    appendRecords(4, getTimeMillis(), 1);
    long matchOffset = appendRecord(aheadMillis + 1);
    appendRecord(farMillis + 1);
    appendRecords(16, getTimeMillis(), 1);
    if (archiving.equals("BEFORE_CUT")) {
      archiveSegments();
    }
    for (long floorOffset : List.of(3L, 7L)) {
      trimTo(floorOffset);
      if (archiving.equals("AFTER_CUT")) {
        archiveSegments();
      }

      assertThat(findOffset(new Query.FindTimestamp(aheadMillis))).isEqualTo(BELOW_FLOOR);
      assertThat(findOffset(new Query.FindTimestamp(farMillis))).isEqualTo(BELOW_FLOOR);
      if (formatVersion == FormatVersion.V4 && !batching.equals("COMPRESSED")) {
        assertThat(findOffset(new Query.FindTimestamp(aheadMillis + 1))).isEqualTo(matchOffset);
      }
    }
  }

  /** A known issue: only the highest timestamp of these records is known, so any of them may match. */
  @ParameterizedTest
  @ValueSource(ints = {FormatVersion.V3, FormatVersion.V4})
  void expectedToFailIgnoresFutureTimestampsOfFormat3OrOfACompressedBatch(int formatVersion) {
    upgradeAllNodes(formatVersion);
    long futureMillis = getTimeMillis() + Duration.ofDays(365).toMillis();
    appendBatch(List.of(futureMillis, futureMillis),
        formatVersion == FormatVersion.V4 ? Compression.GZIP : Compression.NONE);
    appendRecords(8, getTimeMillis(), 1);
    trimTo(8);
    long matchOffset = appendRecord(getTimeMillis() + 1000);

    long offset = findOffset(new Query.FindTimestamp(getTimeMillis()));
    assertThat(offset).isIn(matchOffset, BELOW_FLOOR);
    assertThatThrownBy(() -> assertThat(offset).isEqualTo(matchOffset)).isInstanceOf(AssertionError.class);
  }

  private void archiveSegments() {
    updateSettings(
        Map.of("archive-uri", SimulatedObjectStore.URI, "archive-interval", "200ms", "retain-bytes", "32KiB"));
    runUntil("the deletion of archived segments", () -> getStatus(nodeE).firstStoredOffset() > 12);
  }

  private void upgradeAllNodes() {
    upgradeAllNodes(FormatVersion.V3);
  }

  private void upgradeAllNodes(int formatVersion) {
    cluster.getNodes().forEach(node -> node.setFormatVersion(formatVersion));
    restartAllNodes();
  }

  private void appendRecords(int recordCount, long baseMillis, int jitterMillis) {
    for (int index = 0; index < recordCount; index++) {
      timestamps.add(baseMillis + 10L * timestamps.size() + random.nextInt(jitterMillis));
      appendRecord(timestamps.getLast());
    }
  }

  private void assertAllLookups() {
    for (long timestamp : timestamps) {
      assertLookup(timestamp);
      assertLookup(timestamp + 1);
    }
  }

  private void assertLookup(long minTimestamp) {
    long floorOffset = getStatus(nodeA).floorOffset();
    long expected = IntStream.range(0, timestamps.size()).filter(offset -> timestamps.get(offset) >= minTimestamp)
        .mapToLong(offset -> offset < floorOffset ? BELOW_FLOOR : offset).findFirst().orElse(NO_RECORD);
    assertThat(findOffset(new Query.FindTimestamp(minTimestamp))).as("timestamp %d", minTimestamp).isEqualTo(expected);
  }
}
