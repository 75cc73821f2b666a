package io.tidemark.bench.verify;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.bench.group.SingleProcess;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;

/** The record at each offset has the id and the key hash of that offset, so shard 0 of 2 has the even offsets. */
class FilterVerifierTest {
  private static final int END_OFFSET = 6;

  private final Violations violations = new Violations(_ -> {});
  private final LogVerifier log = new LogVerifier("log", 1, violations);
  private final FilterVerifier filters = new FilterVerifier(log);

  private record StoredRecord(long getOffset, ByteBuffer value) implements RecordView {
    @Override
    public int getValueLength() {
      return value.capacity();
    }

    @Override
    public int getValueInt(int index) {
      return value.getInt(index);
    }

    @Override
    public long getValueLong(int index) {
      return value.getLong(index);
    }

    @Override
    public void updateChecksum(CRC32C checksum, int valueIndex) {
      checksum.update(value.array(), valueIndex, value.capacity() - valueIndex);
    }
  }

  @Test
  void acceptsInstancesThatRepeatRecords() throws Exception {
    readShard(0, 3, 0, 2);
    readShard(1, END_OFFSET, 2, 4);

    assertThat(checkReads()).isEmpty();
  }

  @Test
  void reportsAMissingRecord() throws Exception {
    readShard(0, END_OFFSET, 0, 2);

    assertThat(checkReads()).containsExactly(Violation.FILTER_MISMATCH);
  }

  @Test
  void reportsARecordOfAnotherShard() throws Exception {
    readShard(0, END_OFFSET, 0, 2, 3, 4);

    assertThat(checkReads()).containsExactly(Violation.FILTER_MISMATCH);
  }

  @Test
  void reportsAGapBetweenInstances() throws Exception {
    readShard(0, 1, 0);
    readShard(3, END_OFFSET, 4);

    assertThat(checkReads()).containsExactly(Violation.OFFSET_GAP);
  }

  private void readShard(long startOffset, long endOffset, long... offsets) {
    ReadVerifier reader = filters.startRead(new FilterVerifier.Shard("indexer", 0, 2), startOffset);
    for (long offset : offsets) {
      byte[] value = new byte[RecordLayout.HEADER_BYTES];
      RecordLayout.writeHeader(new byte[0], value, log.getLogTag(), offset, 0);
      reader.checkRecord(new StoredRecord(offset, ByteBuffer.wrap(value)));
    }
    reader.finishBatch(endOffset);
  }

  private List<Violation> checkReads() throws Exception {
    for (long offset = 0; offset < END_OFFSET; offset++) {
      log.checkAcknowledgement(offset, offset);
      filters.noteAcknowledgement(offset, offset);
    }
    FilterVerifier.checkReads(new SingleProcess(), List.of(filters));
    return violations.getCounts().entrySet().stream().filter(count -> count.getValue() > 0).map(count -> count.getKey())
        .toList();
  }
}
