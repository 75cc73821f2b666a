package io.tidemark.protocol.record;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidemark.protocol.Limits;
import io.tidemark.protocol.MalformedDataException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import net.jpountz.lz4.LZ4FrameOutputStream;
import net.jpountz.lz4.LZ4FrameOutputStream.BLOCKSIZE;
import net.jpountz.lz4.LZ4FrameOutputStream.FLG;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class CompressionTest {
  /** Spans several blocks of every codec; the random value is a block that does not compress. */
  private static final List<TestRecord> RECORDS = List.of(createTextRecord(100), createTextRecord(300_000),
      createRandomRecord(150_000), createTextRecord(1));

  @ParameterizedTest
  @EnumSource
  void kafkaReadsOurCompressedBatches(Compression compression) {
    ByteBuf batch = buildBatch(RECORDS, compression);

    assertThat(RecordBatches.getCompression(batch, 0)).isEqualTo(compression);
    assertThat(RecordBatches.validateBatch(batch)).isEqualTo(300_000);
    assertThat(KafkaCompatibilityTest.readWithKafka(batch)).isEqualTo(RECORDS);
  }

  @ParameterizedTest
  @EnumSource
  void readsBatchesThatKafkaCompressed(Compression compression) {
    ByteBuf batch = buildKafkaBatch(RECORDS, compression);

    assertThat(RecordBatches.validateBatch(batch)).isEqualTo(300_000);
    assertThat(TestRecord.readRecords(batch.nioBuffer())).isEqualTo(RECORDS);
  }

  @Test
  void oneCursorReadsConsecutiveBatchesOfDifferentCodecs() {
    ByteBuf batches = Unpooled.buffer();
    List<TestRecord> expected = new ArrayList<>();
    for (Compression compression : List.of(Compression.LZ4, Compression.NONE, Compression.ZSTD, Compression.GZIP,
        Compression.SNAPPY, Compression.NONE)) {
      List<TestRecord> records = List.of(createTextRecord(5_000 - 300 * expected.size()), createRandomRecord(10));
      batches.writeBytes(buildBatch(records, compression));
      expected.addAll(records);
    }

    assertThat(TestRecord.readRecords(batches.nioBuffer())).isEqualTo(expected);
  }

  @Test
  void readsAnLz4FrameWithChecksums() throws IOException {
    ByteBuf batch = TestRecord.buildBatch(RECORDS);
    ByteArrayOutputStream frame = new ByteArrayOutputStream();
    try (OutputStream stream = new LZ4FrameOutputStream(frame, BLOCKSIZE.SIZE_256KB, FLG.Bits.BLOCK_INDEPENDENCE,
        FLG.Bits.BLOCK_CHECKSUM, FLG.Bits.CONTENT_CHECKSUM)) {
      batch.getBytes(RecordBatches.HEADER_BYTES, stream, batch.writerIndex() - RecordBatches.HEADER_BYTES);
    }
    batch.setShort(RecordBatches.ATTRIBUTES_INDEX, Compression.LZ4.toAttributes())
        .writerIndex(RecordBatches.HEADER_BYTES).writeBytes(frame.toByteArray());
    RecordBatches.setLengthAndChecksum(batch, 0);

    assertThat(TestRecord.readRecords(batch.nioBuffer())).isEqualTo(RECORDS);
  }

  @Test
  void leavesIncompressibleRecordsUncompressed() {
    List<TestRecord> records = List.of(createRandomRecord(1_000));

    assertThat(buildBatch(records, Compression.ZSTD)).isEqualTo(TestRecord.buildBatch(records));
  }

  @ParameterizedTest
  @EnumSource(names = "NONE", mode = EnumSource.Mode.EXCLUDE)
  void limitsTheDecompressedSize(Compression compression) {
    TestRecord largest = new TestRecord(1, null, new byte[Limits.MAX_RECORD_BYTES], List.of());
    List<TestRecord> oversized = List.of(largest, createTextRecord(1 << 20));

    assertThat(RecordBatches.validateBatch(buildKafkaBatch(List.of(largest), compression)))
        .isEqualTo(Limits.MAX_RECORD_BYTES);
    for (ByteBuf batch : List.of(buildBatch(oversized, compression), buildKafkaBatch(oversized, compression))) {
      assertThatThrownBy(() -> RecordBatches.validateBatch(batch)).isInstanceOf(MalformedDataException.class)
          .hasMessageContaining(DecompressionBuffer.MAX_BYTES + " bytes");
    }
  }

  @ParameterizedTest
  @EnumSource(names = "NONE", mode = EnumSource.Mode.EXCLUDE)
  void readsAStoredBatchOfUpToTwiceTheLimit(Compression compression) {
    TestRecord largest = new TestRecord(1, null, new byte[Limits.MAX_RECORD_BYTES], List.of());

    RecordCursor cursor = new RecordCursor(buildBatch(List.of(largest, largest), compression).nioBuffer());
    assertThat(cursor.advance() && cursor.advance()).isTrue();
    assertThat(cursor.getValueLength()).isEqualTo(Limits.MAX_RECORD_BYTES);
    RecordCursor oversized = new RecordCursor(buildBatch(List.of(largest, largest, largest), compression).nioBuffer());
    assertThatThrownBy(oversized::advance).isInstanceOf(MalformedDataException.class);
  }

  @ParameterizedTest
  @EnumSource(names = "NONE", mode = EnumSource.Mode.EXCLUDE)
  void decompressesOnlyUpToTheGivenLimit(Compression compression) {
    ByteBuf batch = buildKafkaBatch(List.of(createTextRecord(300_000)), compression);

    assertThat(RecordBatches.tryDecompressBatch(batch, 200_000)).isEmpty();
    assertThat(RecordBatches.tryDecompressBatch(batch, 400_000).orElseThrow())
        .isEqualTo(RecordBatches.decompressBatch(batch));
  }

  @Test
  void removingTheFirstRecordEnlargesNoOther() {
    List<TestRecord> records =
        new ArrayList<>(Collections.nCopies(100, new TestRecord(1L << 60, null, null, List.of())));
    records.set(1, new TestRecord(0, null, null, List.of()));
    ByteBuf batch = TestRecord.buildBatch(records);

    ByteBuf remainder = RecordBatches.copyBatchWithout(batch, BitSet.valueOf(new long[]{1}), Unpooled.buffer());

    assertThat(remainder.readableBytes()).isLessThan(batch.readableBytes());
    RecordBatches.validateBatch(remainder);
    assertThat(KafkaCompatibilityTest.readWithKafka(remainder)).isEqualTo(records.subList(1, records.size()));
  }

  @ParameterizedTest
  @EnumSource(names = "NONE", mode = EnumSource.Mode.EXCLUDE)
  void rejectsEveryTruncationOfTheCompressedData(Compression compression) {
    ByteBuf batch = buildKafkaBatch(List.of(createTextRecord(500)), compression);
    for (int size = RecordBatches.HEADER_BYTES; size < batch.writerIndex(); size++) {
      ByteBuf truncated = batch.copy(0, size);
      RecordBatches.setLengthAndChecksum(truncated, 0);

      assertThatThrownBy(() -> RecordBatches.validateBatch(truncated)).isInstanceOf(MalformedDataException.class);
    }
  }

  @ParameterizedTest
  @EnumSource(names = "NONE", mode = EnumSource.Mode.EXCLUDE)
  void kafkaReadsEveryAlteredBatchThatPassesValidationAsWeDo(Compression compression) {
    ByteBuf batch = buildBatch(List.of(createTextRecord(500)), compression);
    int rejectedCount = 0;
    for (int bit = 8 * RecordBatches.HEADER_BYTES; bit < 8 * batch.writerIndex(); bit++) {
      ByteBuf altered = TestRecord.updateChecksum(batch.copy().setByte(bit / 8, batch.getByte(bit / 8) ^ 1 << bit % 8));
      try {
        RecordBatches.validateBatch(altered);
      } catch (MalformedDataException e) {
        rejectedCount++;
        continue;
      }
      assertThat(KafkaCompatibilityTest.readWithKafka(altered)).isEqualTo(TestRecord.readRecords(altered.nioBuffer()));
    }
    assertThat(rejectedCount).isPositive();
  }

  private static ByteBuf buildBatch(List<TestRecord> records, Compression compression) {
    ByteBuf batch = TestRecord.buildBatch(records);
    RecordBatches.compressBatch(batch, 0, compression);
    return batch;
  }

  private static ByteBuf buildKafkaBatch(List<TestRecord> records, Compression compression) {
    SimpleRecord[] kafkaRecords = records.stream().map(KafkaCompatibilityTest::convertToKafka)
        .toArray(SimpleRecord[]::new);
    String name = compression.name().toLowerCase(Locale.ROOT);
    return Unpooled.wrappedBuffer(MemoryRecords
        .withRecords(org.apache.kafka.common.compress.Compression.of(name).build(), kafkaRecords).buffer());
  }

  private static TestRecord createTextRecord(int valueBytes) {
    byte[] text = "{\"type\":\"order\"}".repeat(valueBytes / 16 + 1).getBytes(StandardCharsets.UTF_8);
    return new TestRecord(1, null, Arrays.copyOf(text, valueBytes), List.of());
  }

  private static TestRecord createRandomRecord(int valueBytes) {
    byte[] value = new byte[valueBytes];
    new SplittableRandom(1).nextBytes(value);
    return new TestRecord(2, new byte[]{7}, value, List.of());
  }
}
