package io.tidemark.protocol.record;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidemark.protocol.MalformedDataException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Positive;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;

/** Uses the Kafka client library as an independent implementation of RecordBatch v2. */
class KafkaCompatibilityTest {
  @Property(tries = 300, seed = "1")
  void kafkaReadsOurBatches(@ForAll(supplier = TestRecord.Batches.class) List<TestRecord> records) {
    ByteBuf batch = TestRecord.buildBatch(records);
    RecordBatches.setBaseOffset(batch, 0, 1_000);

    RecordBatch kafkaBatch = MemoryRecords.readableRecords(batch.nioBuffer()).firstBatch();

    assertThat(kafkaBatch.baseOffset()).isEqualTo(1_000);
    assertThat(kafkaBatch.nextOffset()).isEqualTo(1_000 + records.size());
    assertThat(readWithKafka(batch)).isEqualTo(records);
  }

  @Property(tries = 300, seed = "1")
  void readsKafkaBatchesAndBuildsTheSameBytes(@ForAll(supplier = TestRecord.Batches.class) List<TestRecord> records) {
    SimpleRecord[] kafkaRecords = records.stream().map(KafkaCompatibilityTest::convertToKafka)
        .toArray(SimpleRecord[]::new);
    ByteBuf batch = Unpooled.wrappedBuffer(MemoryRecords.withRecords(Compression.NONE, kafkaRecords).buffer());

    RecordBatches.validateBatch(batch);

    assertThat(TestRecord.readRecords(batch.nioBuffer())).isEqualTo(records);
    assertThat(TestRecord.buildBatch(records)).isEqualTo(batch);
  }

  @Property(tries = 500, seed = "1")
  void everyReaderDecodesWhatRefusalsLeaveOfABatch(
      @ForAll(supplier = TestRecord.Batches.class) List<TestRecord> records,
      @ForAll io.tidemark.protocol.record.Compression compression, @ForAll byte removedBits) {
    BitSet removedIndexes = BitSet.valueOf(new byte[]{removedBits});
    removedIndexes.clear(records.size() - 1);
    ByteBuf batch = TestRecord.buildBatch(records);
    int plainBytes = batch.readableBytes();
    RecordBatches.compressBatch(batch, 0, compression);

    ByteBuf remainder = RecordBatches.copyBatchWithout(batch, removedIndexes, Unpooled.buffer());

    RecordBatches.validateBatch(remainder);
    assertThat(RecordBatches.isCompressed(remainder) ? RecordBatches.decompressBatch(remainder).length
        : remainder.readableBytes()).isLessThanOrEqualTo(plainBytes);
    List<TestRecord> expected =
        IntStream.range(0, records.size()).filter(index -> !removedIndexes.get(index)).mapToObj(records::get).toList();
    assertThat(TestRecord.readRecords(remainder.nioBuffer())).isEqualTo(expected);
    assertThat(readWithKafka(remainder)).isEqualTo(expected);
  }

  @Property(tries = 5_000, seed = "1")
  void kafkaReadsEveryAlteredBatchThatPassesValidationAsWeDo(
      @ForAll(supplier = TestRecord.Batches.class) List<TestRecord> records, @ForAll @Positive int index,
      @ForAll byte value) {
    ByteBuf batch = TestRecord.buildBatch(records);
    TestRecord.updateChecksum(batch.setByte(index % batch.writerIndex(), value));
    try {
      RecordBatches.validateBatch(batch);
    } catch (MalformedDataException e) {
      return; // A refusal is correct; any other exception fails the test.
    }

    assertThat(readWithKafka(batch)).isEqualTo(TestRecord.readRecords(batch.nioBuffer()));
  }

  static List<TestRecord> readWithKafka(ByteBuf batch) {
    RecordBatch kafkaBatch = MemoryRecords.readableRecords(batch.nioBuffer()).firstBatch();
    kafkaBatch.ensureValid();
    List<TestRecord> records = new ArrayList<>();
    for (Record record : kafkaBatch) {
      assertThat(record.offset()).isEqualTo(kafkaBatch.baseOffset() + records.size());
      List<Header> headers = Arrays.stream(record.headers()).map(header -> new Header(header.key(), header.value()))
          .toList();
      records.add(new TestRecord(record.timestamp(), copyBytes(record.key()), copyBytes(record.value()), headers));
    }
    return records;
  }

  static SimpleRecord convertToKafka(TestRecord record) {
    return new SimpleRecord(record.timestamp(), record.key(), record.value(), record.headers().stream()
        .map(header -> new RecordHeader(header.name(), header.value())).toArray(RecordHeader[]::new));
  }

  private static byte[] copyBytes(ByteBuffer buffer) {
    return Utils.toNullableArray(buffer);
  }
}
