package io.tidemark.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.DuplicateCheck;
import io.tidemark.api.OperationFailure;
import io.tidemark.client.AppendSession;
import io.tidemark.client.NewRecord;
import io.tidemark.client.NumberLookup;
import io.tidemark.client.ReadOptions;
import io.tidemark.client.TidemarkClient;
import io.tidemark.protocol.model.SequenceRanges;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Repeats an input of which the session knows only the last number, as after an upgrade from format 1. */
class UntrackedNumbersTest {
  @RegisterExtension
  static final SharedNode NODE = new SharedNode();
  private final String logName = NODE.createLog();
  private final TidemarkClient client = NODE.getNode().connectNativeClient();

  @AfterEach
  void closeClient() {
    client.close();
  }

  @Test
  void refusesASkippedNumberWhoseRecordEqualsALaterOne() {
    appendNumbered(0, List.of("a"));
    appendNumbered(5, List.of("b"));

    assertUnverified(3, List.of("b"));
  }

  @Test
  void refusesASkippedNumberBelowTheFloor() {
    appendNumbered(0, List.of("a"));
    appendNumbered(2, List.of("c"));
    trimLog(1);

    assertUnverified(1, List.of("b", "c"));
  }

  @Test
  void refusesAnEqualRecordBecauseAnotherSessionMayHaveStoredIt() {
    appendNumbered(0, List.of("a"));

    assertUnverified(0, List.of("a"));
  }

  private void assertUnverified(long firstNumber, List<String> values) {
    assertThatThrownBy(() -> countNumberedDuplicates(firstNumber, values)).isInstanceOfSatisfying(
        OperationFailure.class, failure -> assertThat(failure.getCode()).isEqualTo("NUMBER_UNVERIFIED"));
  }

  private void trimLog(long floorOffset) {
    if (floorOffset > 0) {
      client.getSnapshots().publishExternalSnapshot(logName, floorOffset, "default", "file:/state", 0, "");
      NODE.getApi().trimLog("logs/" + logName).assertSuccess();
    }
    assertThat(client.getAdmin().getOffsets(logName).floorOffset()).isEqualTo(floorOffset);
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
    try (var check = new DuplicateCheck(SequenceRanges.EMPTY, lastNumber, numbers,
        offset -> client.openReader(logName, ReadOptions.fromOffset(offset)))) {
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
