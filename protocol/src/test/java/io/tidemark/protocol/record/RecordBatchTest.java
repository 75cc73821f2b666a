package io.tidemark.protocol.record;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidemark.protocol.Limits;
import io.tidemark.protocol.MalformedDataException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RecordBatchTest {
  private static final TestRecord RECORD =
      new TestRecord(5, new byte[]{1}, new byte[]{2, 3}, List.of(new Header("name", null)));

  @Property(tries = 200, seed = "1")
  void readsConsecutiveBatchesWithDenseOffsets(@ForAll(supplier = TestRecord.Batches.class) List<TestRecord> first,
      @ForAll(supplier = TestRecord.Batches.class) List<TestRecord> second) {
    ByteBuf buffer = TestRecord.appendBatch(Unpooled.buffer().writeZero(3).skipBytes(3), first);
    int secondIndex = 3 + RecordBatches.verifyChecksum(buffer, 3);
    TestRecord.appendBatch(buffer, second);
    RecordBatches.setBaseOffset(buffer, 3, 100);
    RecordBatches.setBaseOffset(buffer, secondIndex, RecordBatches.getEndOffset(buffer, 3));

    List<Long> offsets = new ArrayList<>();
    for (RecordCursor cursor = new RecordCursor(buffer.nioBuffer()); cursor.advance();) {
      offsets.add(cursor.getOffset());
    }

    List<TestRecord> expected = Stream.concat(first.stream(), second.stream()).toList();
    assertThat(TestRecord.readRecords(buffer.nioBuffer())).isEqualTo(expected);
    assertThat(offsets).isEqualTo(LongStream.range(100, 100 + expected.size()).boxed().toList());
    assertThat(secondIndex + RecordBatches.verifyChecksum(buffer, secondIndex)).isEqualTo(buffer.writerIndex());
  }

  @Property(tries = 200, seed = "1")
  void producerAndValidatorAgreeOnTheRecordSize(@ForAll(supplier = TestRecord.Batches.class) List<TestRecord> records) {
    long expected = records.stream()
        .mapToLong(record -> RecordBatchBuilder.computeContentBytes(record.key(), record.value(), record.headers()))
        .max().orElseThrow();

    assertThat(RecordBatches.validateBatch(TestRecord.buildBatch(records))).isEqualTo(expected);
  }

  @Property(seed = "1")
  void preservesAnyPairOfTimestamps(@ForAll long firstTimestamp, @ForAll long secondTimestamp) {
    List<TestRecord> records = Stream.of(firstTimestamp, secondTimestamp)
        .map(timestamp -> new TestRecord(timestamp, null, null, List.of())).toList();
    ByteBuf batch = TestRecord.buildBatch(records);

    assertThat(RecordBatches.validateBatch(batch)).isZero();
    assertThat(TestRecord.readRecords(batch.nioBuffer())).isEqualTo(records);
  }

  @Test
  void readsABatchWhoseOffsetDeltasTakeSeveralBytes() {
    List<TestRecord> records = Collections.nCopies(10_000, RECORD);

    assertThat(TestRecord.readRecords(TestRecord.buildBatch(records).nioBuffer())).isEqualTo(records);
  }

  @Test
  void acceptsTheLargestRecordAndRejectsABatchOverTheLimit() {
    TestRecord largest = new TestRecord(0, null, new byte[Limits.MAX_RECORD_BYTES], List.of());

    assertThat(RecordBatches.validateBatch(TestRecord.buildBatch(List.of(largest)))).isEqualTo(Limits.MAX_RECORD_BYTES);
    assertRejected(TestRecord.buildBatch(List.of(largest, largest)), "at most " + Limits.MAX_BATCH_BYTES);
  }

  @Test
  void detectsEveryFlippedBitFromTheMagicByteOn() {
    ByteBuf batch = TestRecord.buildBatch(List.of(RECORD, RECORD));
    for (int index = RecordBatches.MAGIC_INDEX; index < batch.writerIndex(); index++) {
      for (int bit = 0; bit < Byte.SIZE; bit++) {
        ByteBuf altered = batch.copy().setByte(index, batch.getByte(index) ^ (1 << bit));

        assertThatThrownBy(() -> RecordBatches.verifyChecksum(altered, 0)).isInstanceOf(MalformedDataException.class);
      }
    }
  }

  @Test
  void rejectsEveryTruncatedBatch() {
    ByteBuf batch = TestRecord.buildBatch(List.of(RECORD, RECORD));
    for (int length = 1; length < batch.writerIndex(); length++) {
      ByteBuf prefix = batch.slice(0, length);

      assertRejected(prefix, "size");
      assertThatThrownBy(() -> TestRecord.readRecords(prefix.nioBuffer())).isInstanceOf(MalformedDataException.class);
    }
  }

  @Test
  void rejectsAnythingButOneNonTransactionalBatchWithRecords() {
    assertRejected(TestRecord.buildBatch(List.of()), "recordCount=0");
    assertRejected(TestRecord.appendBatch(TestRecord.buildBatch(List.of(RECORD)), List.of(RECORD)), "one record batch");
    assertRejected(TestRecord.updateChecksum(
        TestRecord.buildBatch(List.of(RECORD)).setShort(RecordBatches.ATTRIBUTES_INDEX, 16)), "attributes=16");
  }

  @Test
  void rejectsAMaximumTimestampThatDiffersFromTheRecords() {
    ByteBuf batch = TestRecord.buildBatch(List.of(RECORD)).setLong(RecordBatches.MAX_TIMESTAMP_INDEX, 4);

    assertRejected(TestRecord.updateChecksum(batch), "maxTimestamp=4");
  }

  /** The fields are: length, attributes, timestamp delta, offset delta, key length, value length, header count. */
  @ParameterizedTest
  @CsvSource(delimiter = '|', textBlock = """
      0c 00 00 02 01 01 00           | offset delta
      0c 00 00 00 03 01 00           | length is out of range
      0c 00 00 00 01 7e 00           | length is out of range
      10 00 00 00 01 01 02 01 01     | length is out of range
      0e 00 00 00 01 01 00 00        | follow its last header
      0c 00 00 00 01 01 00 00        | follow the last record
      0c 00 00 00 01 01 80           | truncated or too long
      16 00 00 00 818080808000 01 00 | truncated or too long
      16 00 00 808080808000 01 01 00 | truncated or too long
      """)
  void rejectsAMalformedRecordDespiteAValidChecksum(String recordHex, String expectedMessage) {
    ByteBuf batch = TestRecord.buildBatch(List.of(RECORD)).writerIndex(RecordBatches.HEADER_BYTES)
        .writeBytes(HexFormat.of().parseHex(recordHex.replace(" ", "")));
    batch.setInt(RecordBatches.LENGTH_INDEX, batch.writerIndex() - RecordBatches.LENGTH_END_INDEX);

    assertRejected(TestRecord.updateChecksum(batch), expectedMessage);
  }

  private static void assertRejected(ByteBuf batch, String expectedMessage) {
    assertThatThrownBy(() -> RecordBatches.validateBatch(batch))
        .isInstanceOf(MalformedDataException.class).hasMessageContaining(expectedMessage);
  }
}
