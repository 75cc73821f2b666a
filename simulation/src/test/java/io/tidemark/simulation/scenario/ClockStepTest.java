package io.tidemark.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.FormatVersion;
import io.tidemark.protocol.message.Query;
import io.tidemark.simulation.runtime.SimulatedObjectStore;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Lookups by append time after the clocks of all nodes have stepped back. */
class ClockStepTest extends TimeLookupScenario {
  ClockStepTest() {
    super(FormatVersion.CURRENT);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 365})
  void skipsOlderRecordsOfClocksThatWereAhead(int producerErrorDays) {
    long beforeMillis = appendFourRecords(Duration.ZERO);
    shiftAllClocks(Duration.ofDays(365));
    long duringMillis = appendFourRecords(Duration.ofDays(producerErrorDays));
    shiftAllClocks(Duration.ofDays(-365));
    appendFourRecords(Duration.ZERO);
    long afterMillis = appendFourRecords(Duration.ZERO);

    assertThat(findOffsets(beforeMillis, duringMillis, afterMillis, getTimeMillis())).containsExactly(0L, 4L, 12L, 16L);

    trimTo(11);
    restartAllNodes();

    assertThat(findOffsets(duringMillis, afterMillis)).containsExactly(BELOW_FLOOR, 12L);
    assertThat(getCommittedLog().getDecisions().getLast().timeMillis()).isBetween(afterMillis, getTimeMillis());
  }

  @ParameterizedTest
  @ValueSource(ints = {365, -1})
  void archiveGivesTheAnswersOfTheDisks(int errorDays) {
    long beforeMillis = appendFourRecords(Duration.ZERO);
    shiftAllClocks(Duration.ofDays(errorDays));
    long duringMillis = appendFourRecords(Duration.ofDays(Math.min(errorDays, 0)));
    shiftAllClocks(Duration.ofDays(-Math.max(errorDays, 0)));
    appendFourRecords(Duration.ofDays(Math.min(errorDays, 0)));
    long afterMillis = appendFourRecords(Duration.ofDays(Math.min(errorDays, 0)));
    long lastMillis = appendFourRecords(Duration.ofDays(Math.min(errorDays, 0)));
    List<Long> expected = findOffsets(beforeMillis, duringMillis, afterMillis, lastMillis);

    updateSettings(
        Map.of("archive-uri", SimulatedObjectStore.URI, "archive-interval", "200ms", "retain-bytes", "32KiB"));
    runUntil("the deletion of archived segments",
        () -> getStatus(nodeA).firstStoredOffset() > 12 && getStatus(nodeE).firstStoredOffset() > 12);

    assertThat(findOffsets(beforeMillis, duringMillis, afterMillis, lastMillis)).isEqualTo(expected);
  }

  @Test
  void skipsOlderRecordsBeforeAndAtTheFirstEntryOfTheCorrectedClocks() {
    shiftAllClocks(Duration.ofDays(365));
    appendFourRecords(Duration.ZERO);
    shiftAllClocks(Duration.ofDays(-365));

    assertThat(findOffsets(getTimeMillis(), getTimeMillis() + 3_600_000)).containsExactly(4L, 4L);
    assertThat(findOffsets(appendFourRecords(Duration.ZERO))).containsExactly(4L);
  }

  @Test
  void skipsOlderRecordsAfterTheClocksHaveReachedTheirTime() {
    shiftAllClocks(Duration.ofSeconds(40));
    appendFourRecords(Duration.ZERO);
    shiftAllClocks(Duration.ofSeconds(-40));
    appendFourRecords(Duration.ZERO);
    long afterMillis = appendFourRecords(Duration.ZERO);
    cluster.runFor(Duration.ofSeconds(40));

    assertThat(findOffsets(afterMillis)).containsExactly(8L);
  }

  @Test
  void omitsNoEarlierRecordWhileTheClocksAreBehind() {
    appendFourRecords(Duration.ZERO);
    long beforeMillis = appendFourRecords(Duration.ZERO);
    shiftAllClocks(Duration.ofDays(-1));
    assertThat(findOffsets(beforeMillis)).containsExactly(4L);
    appendFourRecords(Duration.ofDays(-1));
    assertThat(findOffsets(beforeMillis)).containsExactly(4L);

    shiftAllClocks(Duration.ofDays(1));
    long afterMillis = appendFourRecords(Duration.ZERO);

    assertThat(findOffsets(beforeMillis, afterMillis)).containsExactly(4L, 12L);
  }

  /** Returns a true time that is one second before the first of the records. */
  private long appendFourRecords(Duration producerError) {
    long startMillis = getTimeMillis();
    cluster.runFor(Duration.ofSeconds(1));
    for (int index = 0; index < 4; index++) {
      appendRecord(getTimeMillis() + producerError.toMillis());
    }
    cluster.runFor(Duration.ofSeconds(1));
    return startMillis;
  }

  private void shiftAllClocks(Duration step) {
    cluster.getNodes().forEach(node -> node.shiftWallClock(step));
    cluster.runFor(Duration.ofSeconds(15));
  }

  private List<Long> findOffsets(long... timesMillis) {
    return LongStream.of(timesMillis).mapToObj(timeMillis -> findOffset(new Query.FindOffset(timeMillis))).toList();
  }
}
