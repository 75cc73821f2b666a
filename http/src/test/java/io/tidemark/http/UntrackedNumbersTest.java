package io.tidemark.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.tidemark.api.DuplicateCheck;
import io.tidemark.client.AppendSession;
import io.tidemark.client.NewRecord;
import io.tidemark.client.NumberLookup;
import io.tidemark.client.ReadOptions;
import io.tidemark.client.TidemarkClient;
import io.tidemark.protocol.model.NumberHistory;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Repeats an input of which the session knows only the last number, as after an upgrade from format 1. */
class UntrackedNumbersTest {
  @RegisterExtension
  static final SharedNode NODE = new SharedNode();
  private static final List<String> INPUT =
      IntStream.range(0, 4000).mapToObj(index -> index % 100 == 0 ? "BEGIN" : "row-" + index).toList();

  private final String logName = NODE.createLog();
  private final TidemarkClient client = NODE.getNode().connectNativeClient();

  @AfterEach
  void closeClient() {
    client.close();
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 3000})
  void confirmsAnInputWithEqualLinesThatOtherRecordsFollow(long floorOffset) {
    appendValues(INPUT);
    appendValues(Collections.nCopies(4500, "unrelated"));
    trimLog(floorOffset);

    assertThat(countDuplicates(INPUT)).isEqualTo(INPUT.size());
    if (floorOffset == 0) {
      assertThat(countDuplicates(INPUT.subList(0, 10))).isEqualTo(10);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1000})
  void refusesNumbersThatWereSkippedAboveTheFloor(long floorOffset) {
    appendValues(INPUT.subList(0, 2010));
    appendValues(INPUT.subList(2020, INPUT.size()));
    trimLog(floorOffset);

    assertThatThrownBy(() -> countDuplicates(INPUT)).hasMessageContaining("skipped number 2019");
  }

  @Test
  void refusesAnInputThatIsDeletedEntirely() {
    appendValues(INPUT);
    appendValues(List.of("unrelated"));
    trimLog(INPUT.size());

    assertThatThrownBy(() -> countDuplicates(INPUT)).hasMessageContaining("cannot be compared");
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 3000})
  void confirmsAnInputByTheNumbersInTheLog(long floorOffset) {
    appendNumbered(0, INPUT);
    appendValues(INPUT.subList(3500, 4000));
    trimLog(floorOffset);

    assertThat(countNumberedDuplicates(0, INPUT)).isEqualTo(INPUT.size());
    assertThat(countNumberedDuplicates(3500, INPUT.subList(3500, 3600))).isEqualTo(100);
  }

  @Test
  void refusesASkippedNumberWhoseRecordEqualsALaterOne() {
    appendNumbered(0, List.of("a"));
    appendNumbered(5, List.of("b"));

    assertThatThrownBy(() -> countNumberedDuplicates(3, List.of("b"))).hasMessageContaining("skipped number 3");
  }

  /** A known issue: a true retry finds the same log and the same session. */
  @Test
  void expectedToFailRefusesASkippedNumberBelowTheFloor() {
    appendNumbered(0, List.of("a"));
    appendNumbered(2, List.of("c"));
    trimLog(1);

    Throwable refusal = catchThrowable(() -> countNumberedDuplicates(1, List.of("b", "c")));

    assertThatThrownBy(() -> assertThat(refusal).isNotNull()).isInstanceOf(AssertionError.class);
  }

  private void appendValues(List<String> values) {
    try (AppendSession session = client.openSession(logName)) {
      values.forEach(value -> session.append(createRecord(value)));
    }
  }

  private void trimLog(long floorOffset) {
    if (floorOffset > 0) {
      client.getSnapshots().publishExternalSnapshot(logName, floorOffset, "default", "file:/state", 0, "");
      NODE.getApi().trimLog("logs/" + logName).assertSuccess();
    }
    assertThat(client.getAdmin().getOffsets(logName).floorOffset()).isEqualTo(floorOffset);
  }

  private long countDuplicates(List<String> values) {
    return countDuplicates(0, values, INPUT.size() - 1, Optional.empty());
  }

  private void appendNumbered(long firstNumber, List<String> values) {
    try (AppendSession session = client.openSession(logName, "import")) {
      IntStream.range(0, values.size())
          .forEach(index -> session.append(firstNumber + index, createRecord(values.get(index))));
    }
  }

  private long countNumberedDuplicates(long firstNumber, List<String> values) {
    try (AppendSession session = client.openSession(logName, "import")) {
      return countDuplicates(firstNumber, values, session.getLastNumber(), session.createNumberLookup());
    }
  }

  private long countDuplicates(long firstNumber, List<String> values, long lastNumber, Optional<NumberLookup> numbers) {
    try (var check = new DuplicateCheck(NumberHistory.EMPTY, lastNumber, numbers,
        offset -> client.openReader(logName, ReadOptions.fromOffset(offset)),
        () -> client.getAdmin().getOffsets(logName))) {
      long duplicateCount = 0;
      for (int index = 0; index < values.size(); index++) {
        duplicateCount += check.checkRecord(firstNumber + index, createRecord(values.get(index)), index + 1L);
      }
      return duplicateCount + check.confirmRemaining();
    }
  }

  private static NewRecord createRecord(String value) {
    return NewRecord.of(null, value.getBytes(StandardCharsets.UTF_8));
  }
}
