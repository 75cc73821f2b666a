package io.tidemark.core.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.SessionResponse;
import io.tidemark.protocol.record.ProducerBatch;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ProducerTableTest {
  private static final long PRODUCER_ID = 5L << ProducerTable.BLOCK_BITS;

  private SessionTable table = new SessionTable();
  private long nextOffset;

  @Test
  void comparesSequencesModuloTwoToThe31() {
    storeBatch(PRODUCER_ID, 0, Integer.MAX_VALUE - 1);
    long offset = storeBatch(PRODUCER_ID, Integer.MAX_VALUE - 1, 5);

    assertThat(getErrorCode(PRODUCER_ID, 4)).isEqualTo(ErrorCode.SEQUENCE_GAP);
    storeBatch(PRODUCER_ID, 3, 1);
    assertThat(table.checkBatch(createAppend(PRODUCER_ID, Integer.MAX_VALUE - 1, 5)))
        .isEqualTo(new SessionResponse.Appended(offset));
  }

  @Test
  void capturedStateExcludesLaterBatches() {
    storeBatch(PRODUCER_ID, 0, 1);
    Supplier<byte[]> encoder = table.captureState();
    byte[] expected = encoder.get();

    storeBatch(PRODUCER_ID, 1, 1);

    assertThat(encoder.get()).isEqualTo(expected);
  }

  @Test
  void acceptsTheEarlyWrapOfKafkajsOnlyAtTheEndOfTheRange() {
    storeBatch(PRODUCER_ID, 0, Integer.MAX_VALUE - 6);
    for (int remaining = 6; remaining > 1; remaining--) {
      storeBatch(PRODUCER_ID, Integer.MAX_VALUE - remaining, 1);
    }
    assertThat(getErrorCode(PRODUCER_ID, 0)).isEqualTo(ErrorCode.SEQUENCE_GAP);

    storeBatch(PRODUCER_ID, Integer.MAX_VALUE - 1, 1);
    assertThat(
        table.checkBatch(ProducerTable.createAppend(1, new ProducerBatch(PRODUCER_ID, 0, 0, 1, 0, 1), nextOffset)))
        .isNull();
    long offset = nextOffset;
    LogRequest.Append append = createAppend(PRODUCER_ID, 0, 1);
    table.recordBatch(append.sessionId(), append.sequence(), append.lastNumber(), offset);
    assertThat(table.checkBatch(append)).isEqualTo(new SessionResponse.Appended(offset));
  }

  @Test
  void refusesSequenceZeroWhileTheLastSequenceIsMissing() {
    storeBatch(PRODUCER_ID, 0, Integer.MAX_VALUE - 6);
    IntStream.range(Integer.MAX_VALUE - 6, Integer.MAX_VALUE).forEach(sequence -> storeBatch(PRODUCER_ID, sequence, 1));

    assertThat(getErrorCode(PRODUCER_ID, 0)).isEqualTo(ErrorCode.SEQUENCE_GAP);
    storeBatch(PRODUCER_ID, Integer.MAX_VALUE, 1);
    storeBatch(PRODUCER_ID, 0, 1);
  }

  @Test
  void admitsTheFirstBatchOfAnIdBelowExpiredOnes() {
    for (int index = 0; index < ProducerTable.MAX_PRODUCERS + 10; index++) {
      storeBatch(PRODUCER_ID + (index < 5 ? 2 * index + 1 : index + 10), 0, 1);
    }
    table = SessionTable.decode(table.captureState().get());

    for (int index = 0; index < 5; index++) {
      assertThat(getErrorCode(PRODUCER_ID + 2 * index + 1, 0)).isEqualTo(ErrorCode.SESSION_EXPIRED);
      storeBatch(PRODUCER_ID + 2 * index, 0, 1);
    }
    for (int index = 0; index < ProducerTable.MAX_PRODUCERS; index++) {
      storeBatch(2 * PRODUCER_ID + index, 0, 1);
    }
    assertThat(getErrorCode(PRODUCER_ID + 2, 0)).isEqualTo(ErrorCode.SESSION_EXPIRED);
    storeBatch(PRODUCER_ID + 12, 0, 1);
  }

  @Test
  void neverStoresARetryThatIsOlderThanTheWindow() {
    IntStream.range(0, 6).forEach(sequence -> storeBatch(PRODUCER_ID, sequence, 1));
    table = SessionTable.decode(table.captureState().get());

    assertThat(table.checkBatch(createAppend(PRODUCER_ID, 0, 1)))
        .isEqualTo(new SessionResponse.Appended(ProducerTable.UNKNOWN_OFFSET));
    assertThat(table.checkBatch(createAppend(PRODUCER_ID, 1, 1))).isEqualTo(new SessionResponse.Appended(1));
  }

  @Test
  void refusesASequenceThatPrecedesZero() {
    for (int sequence = 0; sequence < 2 * ProducerTable.WINDOW_BATCHES; sequence++) {
      storeBatch(PRODUCER_ID, sequence, 1);

      assertThat(table.checkBatch(createAppend(PRODUCER_ID, Integer.MAX_VALUE - 2, 3))).isInstanceOfSatisfying(
          Failure.class, failure -> assertThat(failure.code()).isEqualTo(ErrorCode.OUTCOME_UNKNOWN));
    }
  }

  @Test
  void expiresTheLeastRecentlyUsedProducerAndAdmitsNewIdsOfAnOldBlock() {
    storeBatch(PRODUCER_ID, 0, 1);
    storeBatch(PRODUCER_ID + 1, 0, 1);
    storeBatch(PRODUCER_ID, 1, 1);
    table = SessionTable.decode(table.captureState().get());
    for (int index = 0; index < ProducerTable.MAX_PRODUCERS - 1; index++) {
      storeBatch(2 * PRODUCER_ID + index, 0, 1);
    }
    table = SessionTable.decode(table.captureState().get());

    assertThat(getErrorCode(PRODUCER_ID + 1, 0)).isEqualTo(ErrorCode.SESSION_EXPIRED);
    storeBatch(PRODUCER_ID, 2, 1);
    storeBatch(PRODUCER_ID + 2, 0, 1);
  }

  @Test
  void refusesEveryExpiredIdInBoundedSpace() {
    int expiredCount = 2 * ProducerTable.MAX_EXPIRED_BLOCKS;
    for (long block = 1; block <= expiredCount + ProducerTable.MAX_PRODUCERS; block++) {
      storeBatch(block << ProducerTable.BLOCK_BITS, 0, 1);
    }
    int encodedBytes = table.captureState().get().length;
    table = SessionTable.decode(table.captureState().get());

    for (long block = 1; block <= expiredCount; block++) {
      assertThat(getErrorCode(block << ProducerTable.BLOCK_BITS, 0)).isEqualTo(ErrorCode.SESSION_EXPIRED);
    }
    storeBatch(20_000L << ProducerTable.BLOCK_BITS, 0, 1);
    assertThat(table.captureState().get().length).isLessThanOrEqualTo(encodedBytes + 4);
  }

  private long storeBatch(long producerId, int sequence, int recordCount) {
    LogRequest.Append append = createAppend(producerId, sequence, recordCount);
    assertThat(table.checkBatch(append)).isNull();
    table.recordBatch(append.sessionId(), append.sequence(), append.lastNumber(), nextOffset);
    nextOffset += recordCount;
    return nextOffset - recordCount;
  }

  private ErrorCode getErrorCode(long producerId, int sequence) {
    return ((Failure) table.checkBatch(createAppend(producerId, sequence, 1))).code();
  }

  private static LogRequest.Append createAppend(long producerId, int sequence, int recordCount) {
    return ProducerTable.createAppend(1, new ProducerBatch(producerId, 0, sequence, recordCount, sequence, 1));
  }
}
