package io.tidemark.protocol.record;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidemark.protocol.Checksums;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ArbitrarySupplier;
import net.jqwik.api.Combinators;

/** The content of a record, with conversions to and from batches. */
record TestRecord(long timestamp, byte[] key, byte[] value, List<Header> headers) {
  /** Supplies the records of one batch. Field lengths cross the boundary between one- and two-byte varints. */
  static final class Batches implements ArbitrarySupplier<List<TestRecord>> {
    @Override
    public Arbitrary<List<TestRecord>> get() {
      Arbitrary<byte[]> fields = Arbitraries.bytes().array(byte[].class).ofMaxSize(150).injectNull(0.2);
      Arbitrary<String> names = Arbitraries.of("", "trace-id", "größe", "\uD83C\uDF0A");
      Arbitrary<List<Header>> headers = Combinators.combine(names, fields).as(Header::new).list().ofMaxSize(3);
      return Combinators.combine(Arbitraries.longs().greaterOrEqual(0), fields, fields, headers).as(TestRecord::new)
          .list().ofMinSize(1).ofMaxSize(8);
    }
  }

  static ByteBuf buildBatch(List<TestRecord> records) {
    return appendBatch(Unpooled.buffer(), records);
  }

  static ByteBuf appendBatch(ByteBuf buffer, List<TestRecord> records) {
    RecordBatchBuilder builder = new RecordBatchBuilder(buffer);
    records.forEach(record -> builder.addRecord(record.timestamp, record.key, record.value, record.headers));
    return builder.finishBatch();
  }

  static List<TestRecord> readRecords(ByteBuffer batches) {
    List<TestRecord> records = new ArrayList<>();
    for (RecordCursor cursor = new RecordCursor(batches); cursor.advance();) {
      records.add(new TestRecord(cursor.getTimestamp(), cursor.copyKey(), cursor.copyValue(), cursor.copyHeaders()));
    }
    return records;
  }

  /** Gives an altered batch a valid checksum, as a defective producer would. */
  static ByteBuf updateChecksum(ByteBuf batch) {
    int index = RecordBatches.ATTRIBUTES_INDEX;
    return batch.setInt(RecordBatches.CRC_INDEX, Checksums.computeCrc(batch, index, batch.writerIndex() - index));
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof TestRecord && toString().equals(other.toString());
  }

  @Override
  public int hashCode() {
    return toString().hashCode();
  }

  @Override
  public String toString() {
    return timestamp + " " + Arrays.toString(key) + " " + Arrays.toString(value) + " "
        + headers.stream().map(header -> header.name() + "=" + Arrays.toString(header.value())).toList();
  }
}
