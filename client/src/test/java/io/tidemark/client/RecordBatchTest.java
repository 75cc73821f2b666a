package io.tidemark.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidemark.protocol.record.Header;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;

class RecordBatchTest {
  private final ByteBuf firstBuffer = Unpooled.wrappedBuffer(TestBatches.encodeBatch(0, 5));
  private final RecordBatch batch = new RecordBatch(
      List.of(new Chunk(firstBuffer, 3, 5, 0),
          new Chunk(Unpooled.wrappedBuffer(TestBatches.encodeBatch(5, 9)), 5, 7, 0)),
      3);

  @Test
  void copiesOnlyTheRecordsOfItsRangeAndTheCopiesOutliveIt() {
    List<LogRecord> records = new ArrayList<>();
    batch.forEach(records::add);
    batch.release();

    assertThat(records).extracting(LogRecord::offset).containsExactly(3L, 4L, 5L, 6L);
    assertThat(records).allSatisfy(record -> {
      assertThat(ByteBuffer.wrap(record.value()).getLong()).isEqualTo(record.offset());
      assertThat(record.timestampMillis()).isEqualTo(1000 + record.offset());
      assertThat(record.headers()).containsExactly(new Header("type", null));
    });
    assertThat(firstBuffer.refCnt()).isZero();
  }

  @Test
  void cursorReadsEachValueAndNothingBeyondIt() {
    BatchCursor cursor = batch.openCursor();
    for (long offset = 3; offset < 7; offset++) {
      assertThat(cursor.advance()).isTrue();
      assertThat(cursor.getValueLong(0)).isEqualTo(offset);
      assertThatThrownBy(() -> cursor.getValueLong(1)).isInstanceOf(IndexOutOfBoundsException.class);
      CRC32C actual = new CRC32C();
      cursor.updateChecksum(actual, 0, Long.BYTES);
      CRC32C expected = new CRC32C();
      expected.update(cursor.copyRecord().value());
      assertThat(actual.getValue()).isEqualTo(expected.getValue());
    }
    assertThat(cursor.advance()).isFalse();
  }

  @Test
  void accessAfterReleaseThrows() {
    BatchCursor cursor = batch.openCursor();
    cursor.advance();
    batch.release();

    assertThatThrownBy(() -> cursor.getValueByte(0)).isInstanceOf(IllegalStateException.class);
    assertThatThrownBy(batch::iterator).hasMessageContaining("until the next poll");
    assertThat(batch.nextOffset()).isEqualTo(7);
  }

  @Test
  void releaseByAnotherThreadDoesNotFreeMemoryThatTheOwnerMayBeReading() {
    CompletableFuture.runAsync(batch::release).join();

    assertThat(firstBuffer.refCnt()).isOne();
    assertThatThrownBy(batch::openCursor).isInstanceOf(IllegalStateException.class);
  }
}
