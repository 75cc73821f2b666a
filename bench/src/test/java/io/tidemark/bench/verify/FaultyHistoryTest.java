package io.tidemark.bench.verify;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.model.SnapshotInfo;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;

/** Gives the verifiers a correct history, and one faulty history for each kind of violation. */
class FaultyHistoryTest {
  private static final int LOG_TAG = 42;
  private static final byte[] KEY = new byte[RecordLayout.KEY_BYTES];
  private static final long FIRST = RecordLayout.createRecordId(0, 0);
  private static final long SECOND = RecordLayout.createRecordId(0, 1);
  private static final long OTHER_PRODUCER = RecordLayout.createRecordId(1, 0);

  private final Violations violations = new Violations(_ -> {});
  private final LogVerifier log = new LogVerifier("events", LOG_TAG, violations);
  private final RetentionVerifier retention = new RetentionVerifier(log, true);

  private record ArrayRecord(long offset, byte[] key, byte[] value) implements RecordView {
    @Override
    public long getOffset() {
      return offset;
    }

    @Override
    public int getValueLength() {
      return value.length;
    }

    @Override
    public int getValueInt(int index) {
      return ByteBuffer.wrap(value).getInt(index);
    }

    @Override
    public long getValueLong(int index) {
      return ByteBuffer.wrap(value).getLong(index);
    }

    @Override
    public void updateChecksum(CRC32C checksum, int valueIndex) {
      checksum.update(key);
      checksum.update(value, valueIndex, value.length - valueIndex);
    }
  }

  @Test
  void acceptsCorrectHistoryWhetherReadOrAcknowledgedFirst() {
    log.checkAcknowledgement(0, FIRST);
    read(0, FIRST, OTHER_PRODUCER, SECOND);
    log.checkAcknowledgement(2, SECOND);
    read(1, OTHER_PRODUCER, SECOND);
    log.checkEndOffset(() -> 3, Integer::longValue);

    assertThat(log.checkHistory(2)).isZero();
    assertViolations();
  }

  @Test
  void countsAcknowledgedRecordsThatNobodyRead() {
    for (int sequence = 0; sequence < 500_000; sequence++) {
      log.checkAcknowledgement(sequence, RecordLayout.createRecordId(0, sequence));
    }
    read(0, FIRST);

    assertThat(log.checkHistory(1)).isEqualTo(499_999);
    assertViolations();
  }

  @Test
  void detectsChangeOfAnyByte() {
    int valueLength = createValue(LOG_TAG, FIRST).length;
    for (int index = 0; index < valueLength; index++) {
      byte[] value = createValue(LOG_TAG, FIRST);
      value[index] ^= 1;
      readBatch(new ReadVerifier(log, 0), 0, KEY, List.of(value));
    }
    readBatch(new ReadVerifier(log, 0), 0, new byte[]{0, 0, 0, 0, 0, 0, 0, 1}, List.of(createValue(LOG_TAG, FIRST)));

    assertThat(violations.getCount(Violation.CORRUPT_RECORD)).isEqualTo(valueLength + 1);
  }

  @Test
  void detectsRecordOfAnotherLog() {
    readBatch(new ReadVerifier(log, 0), 0, KEY, List.of(createValue(LOG_TAG + 1, FIRST)));
    assertViolations(Violation.CORRUPT_RECORD);
  }

  @Test
  void detectsReadThatDiffersFromEarlierAcknowledgement() {
    log.checkAcknowledgement(0, FIRST);
    read(0, OTHER_PRODUCER);
    assertViolations(Violation.ACKNOWLEDGED_MISMATCH);
  }

  @Test
  void detectsAcknowledgementThatDiffersFromEarlierRead() {
    read(0, OTHER_PRODUCER);
    log.checkAcknowledgement(0, FIRST);
    assertViolations(Violation.ACKNOWLEDGED_MISMATCH);
  }

  @Test
  void detectsLostAcknowledgedRecord() {
    log.checkAcknowledgement(0, FIRST);
    log.checkEndOffset(() -> 0, Integer::longValue);
    assertViolations(Violation.ACKNOWLEDGED_LOST);
  }

  @Test
  void detectsReusedOffset() {
    log.checkAcknowledgement(0, FIRST);
    log.checkAcknowledgement(0, OTHER_PRODUCER);
    assertViolations(Violation.OFFSET_REUSED);
  }

  @Test
  void detectsOffsetGap() {
    readBatch(new ReadVerifier(log, 0), 1, KEY, List.of(createValue(LOG_TAG, FIRST)));
    assertViolations(Violation.OFFSET_GAP);
  }

  @Test
  void detectsReorderedRecords() {
    read(0, SECOND, FIRST);
    assertViolations(Violation.PRODUCER_ORDER);
  }

  @Test
  void detectsDuplicateThatOnlyOneReaderSaw() {
    log.checkAcknowledgement(0, FIRST);
    read(1, SECOND, FIRST);
    assertViolations(Violation.DUPLICATE);
  }

  @Test
  void detectsReadersThatDisagree() {
    read(0, FIRST);
    read(0, OTHER_PRODUCER);
    assertViolations(Violation.READER_DISAGREEMENT);
  }

  @Test
  void detectsLogThatEndsBelowReadOffset() {
    read(0, FIRST, SECOND);
    log.checkEndOffset(() -> 1, Integer::longValue);
    assertViolations(Violation.HISTORY_TRUNCATED);
  }

  @Test
  void detectsFloorAboveCheckpoint() {
    retention.noteSnapshot(20);
    retention.noteCheckpoint("indexer", 10);
    retention.checkFloor(10);
    assertViolations();

    retention.checkFloor(11);
    assertViolations(Violation.FLOOR_ABOVE_CHECKPOINT);
  }

  @Test
  void acceptsFloorAboveCheckpointOnceTheRunUnregistersItsConsumers() {
    retention.noteSnapshot(20);
    retention.noteConsumerRemoval();
    retention.noteCheckpoint("indexer", 10);

    retention.checkFloor(11);

    assertViolations();
  }

  @Test
  void acceptsFloorAboveEvictableConsumerOnlyWithEviction() {
    retention.noteSnapshot(20);
    retention.noteEvictable("indexer");
    retention.noteCheckpoint("indexer", 10);
    retention.checkFloor(11);
    retention.checkEvictions(_ -> true);
    retention.noteEviction("indexer");
    retention.checkFloor(15);
    retention.noteCheckpoint("indexer", 15);
    retention.checkEvictions(_ -> false);
    assertViolations();

    retention.checkFloor(16);
    retention.checkEvictions(_ -> false);
    assertViolations(Violation.FLOOR_ABOVE_CHECKPOINT);
  }

  @Test
  void detectsFloorAboveSnapshot() {
    retention.noteSnapshot(20);
    retention.checkFloor(21);
    assertViolations(Violation.FLOOR_ABOVE_SNAPSHOT);
  }

  @Test
  void detectsBelowFloorErrorWithoutUsableSnapshot() {
    retention.noteSnapshot(20);
    assertThat(retention.checkBelowFloor(0, 10, createSnapshot(10))).isTrue();
    assertViolations();

    assertThat(retention.checkBelowFloor(0, 10, createSnapshot(9))).isFalse();
    assertThat(retention.checkBelowFloor(0, 10, Optional.empty())).isFalse();
    assertThat(violations.getCount(Violation.SNAPSHOT_UNUSABLE)).isEqualTo(2);
  }

  @Test
  void detectsContentOfAnotherSnapshot() {
    retention.checkSnapshotContent(10, 100, retention.createSnapshotContent(10, 100));
    assertViolations();

    retention.checkSnapshotContent(10, 100, retention.createSnapshotContent(11, 100));
    assertViolations(Violation.SNAPSHOT_UNUSABLE);
  }

  private void assertViolations(Violation... expected) {
    log.checkHistory(2);
    assertThat(Stream.of(Violation.values()).filter(kind -> violations.getCount(kind) > 0)).containsExactly(expected);
  }

  private void read(long baseOffset, long... recordIds) {
    readBatch(new ReadVerifier(log, baseOffset), baseOffset, KEY,
        Arrays.stream(recordIds).mapToObj(recordId -> createValue(LOG_TAG, recordId)).toList());
  }

  private static void readBatch(ReadVerifier reader, long baseOffset, byte[] key, List<byte[]> values) {
    for (int index = 0; index < values.size(); index++) {
      reader.checkRecord(new ArrayRecord(baseOffset + index, key, values.get(index)));
    }
    reader.finishBatch();
  }

  private static byte[] createValue(int logTag, long recordId) {
    byte[] value = new byte[100];
    RecordLayout.writeHeader(KEY, value, logTag, recordId, 0);
    return value;
  }

  private static Optional<SnapshotInfo> createSnapshot(long offset) {
    return Optional.of(new SnapshotInfo(1, SnapshotInfo.Form.STORED, "default", offset, 0, "", "", 0, ""));
  }
}
