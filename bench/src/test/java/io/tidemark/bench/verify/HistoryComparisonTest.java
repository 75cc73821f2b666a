package io.tidemark.bench.verify;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.bench.group.InMemoryGroup;
import io.tidemark.bench.verify.HistoryComparison.Outcome;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Plants violations that no process can detect alone, among two producing and two reading processes. */
class HistoryComparisonTest {
  /** More offsets than the processes exchange entries for, so only digests can locate a violation. */
  private static final int END = 400_000;

  private final Violations violations = new Violations(_ -> {});
  private final List<LogVerifier> processes = Stream.generate(() -> new LogVerifier("events", 1, violations)).limit(4)
      .toList();
  private final LogVerifier firstReader = processes.get(2);
  private final LogVerifier secondReader = processes.get(3);

  @Test
  void acceptsReadersThatCoverDifferentRanges() throws Exception {
    acknowledgeRange(0, END);
    readRange(firstReader, 0, 1_001);
    readRange(firstReader, 300_007, END);
    readRange(secondReader, 999, END);
    assertThat(assertViolations()).isEqualTo(new Outcome(0, 0));
  }

  @Test
  void acceptsStoredRecordWithoutAcknowledgement() throws Exception {
    addCorrectHistory();
    readRange(firstReader, END, END + 1);
    assertThat(assertViolations()).isEqualTo(new Outcome(0, 0));
  }

  @Test
  void countsRecordsThatNoProcessRead() throws Exception {
    acknowledgeRange(0, END);
    readRange(firstReader, 0, 10);
    readRange(secondReader, 17, END - 1);
    assertThat(assertViolations()).isEqualTo(new Outcome(8, 0));
  }

  @Test
  void detectsRecordsOfTwoProducersAtEachOthersOffsets() throws Exception {
    addCorrectHistory();
    acknowledgeRange(END, END + 2);
    readRecord(firstReader, END, getRecordId(END + 1));
    readRecord(firstReader, END + 1, getRecordId(END));
    assertViolations(Violation.ACKNOWLEDGED_MISMATCH);
  }

  @Test
  void detectsWrongRecordThatOnlyOneReaderReceived() throws Exception {
    addCorrectHistory();
    acknowledgeRange(END, END + 1);
    readRange(firstReader, END, END + 1);
    readRecord(secondReader, END, getRecordId(END + 1));
    assertViolations(Violation.ACKNOWLEDGED_MISMATCH, Violation.READER_DISAGREEMENT);
  }

  @Test
  void detectsOffsetAcknowledgedToTwoProcesses() throws Exception {
    addCorrectHistory();
    acknowledgeRange(END, END + 1);
    processes.get(1).checkAcknowledgement(END, getRecordId(END + 1));
    assertViolations(Violation.OFFSET_REUSED);
  }

  @Test
  void detectsReadersThatDisagreeOnUnacknowledgedOffset() throws Exception {
    addCorrectHistory();
    readRecord(firstReader, END, getRecordId(END));
    readRecord(secondReader, END, getRecordId(END + 1));
    assertViolations(Violation.READER_DISAGREEMENT);
  }

  @Test
  void detectsDuplicateWhoseCopiesDifferentProcessesRead() throws Exception {
    addCorrectHistory();
    readRecord(secondReader, END, getRecordId(5));
    assertViolations(Violation.DUPLICATE);
  }

  @Test
  void detectsUnacknowledgedRecordAfterLaterOneOfItsProducer() throws Exception {
    addCorrectHistory();
    processes.getFirst().checkAcknowledgement(END, getRecordId(END + 2));
    readRecord(firstReader, END, getRecordId(END + 2));
    readRecord(secondReader, END + 1, getRecordId(END));
    assertViolations(Violation.PRODUCER_ORDER);
  }

  @Test
  void countsMismatchedOffsetsBeyondExchangeLimit() throws Exception {
    readRange(firstReader, 0, END);
    assertThat(assertViolations().uncheckedCount()).isEqualTo(END - (1 << 18));
  }

  private void addCorrectHistory() {
    acknowledgeRange(0, END);
    readRange(firstReader, 0, END);
  }

  private void acknowledgeRange(int startOffset, int endOffset) {
    for (int offset = startOffset; offset < endOffset; offset++) {
      processes.get(offset % 2).checkAcknowledgement(offset, getRecordId(offset));
    }
  }

  private static void readRange(LogVerifier reader, int startOffset, int endOffset) {
    for (int offset = startOffset; offset < endOffset; offset++) {
      readRecord(reader, offset, getRecordId(offset));
    }
  }

  private static void readRecord(LogVerifier reader, long offset, long recordId) {
    reader.checkRead(offset, recordId);
    reader.raiseReadEndOffset(offset + 1);
  }

  /** In the correct history the two producers alternate. */
  private static long getRecordId(int offset) {
    return RecordLayout.createRecordId(offset % 2, offset / 2);
  }

  private Outcome assertViolations(Violation... expected) throws Exception {
    processes.forEach(process -> process.checkHistory(2));
    assertThat(violations.getTotalCount()).as("violations within single processes").isZero();

    List<Outcome> outcomes = InMemoryGroup.runProcesses(processes.size(),
        group -> HistoryComparison.checkHistories(group, List.of(processes.get(group.getIndex())), 2));
    assertThat(Stream.of(Violation.values()).filter(kind -> violations.getCount(kind) > 0)).containsExactly(expected);
    assertThat(outcomes).containsOnly(outcomes.getFirst());
    return outcomes.getFirst();
  }
}
