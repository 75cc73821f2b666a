package io.tidemark.kafka.data;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.protocol.record.ProducerHeader;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AcknowledgedBatchesTest {
  private static final long LOG_ID = 3;

  private final AcknowledgedBatches batches = new AcknowledgedBatches();

  @Test
  void allowsAnEarlyWrapOnlyIfTheLastSequenceWasNeverSent() {
    batches.addBatch(LOG_ID, createHeader(0, Integer.MAX_VALUE - 1, 10), 70);
    assertThat(batches.findPrecedingEndOffset(LOG_ID, createHeader(0, 0, 10))).isEqualTo(71);

    batches.findPrecedingEndOffset(LOG_ID, createHeader(0, Integer.MAX_VALUE, 10));
    assertThat(batches.findPrecedingEndOffset(LOG_ID, createHeader(0, 0, 10))).isZero();
  }

  @Test
  void excludesANewEpochThatMayRepeatAnUnacknowledgedBatch() {
    batches.addBatch(LOG_ID, createHeader(0, 0, 10), 70);
    batches.addBatch(LOG_ID, createHeader(0, 2, 12), 72);
    batches.addBatch(LOG_ID, createHeader(0, 3, 13), 73);

    assertThat(batches.findPrecedingEndOffset(LOG_ID, createHeader(1, 0, 11))).isZero();
    assertThat(batches.findPrecedingEndOffset(LOG_ID, createHeader(1, 0, 13))).isEqualTo(74);
  }

  @Test
  void excludesABatchOfAnotherConnectionHoweverManyFollowedIt() {
    IntStream.rangeClosed(2, 9).forEach(number -> batches.addBatch(LOG_ID, createHeader(0, number, number), number));

    assertThat(batches.findPrecedingEndOffset(LOG_ID, createHeader(1, 0, 1))).isZero();
    assertThat(batches.findPrecedingEndOffset(LOG_ID, createHeader(1, 0, 9))).isEqualTo(10);
  }

  @Test
  void excludesABatchOfAnotherConnectionThatIsNewerThanThoseAfterIt() {
    batches.addBatch(LOG_ID, createHeader(0, 2, 50), 72);

    assertThat(batches.findPrecedingEndOffset(LOG_ID, createHeader(1, 0, 100))).isZero();
  }

  /** A known issue: the batch with sequence 1 may have had the timestamp 100, and be unanswered elsewhere. */
  @Test
  void expectedToFailExcludesABatchOfAnotherConnectionWithTheTimestampOfTheLast() {
    batches.addBatch(LOG_ID, createHeader(0, 2, 50), 72);
    batches.addBatch(LOG_ID, createHeader(0, 3, 100), 73);
    long endOffset = batches.findPrecedingEndOffset(LOG_ID, createHeader(1, 0, 100));

    assertThatThrownBy(() -> assertThat(endOffset).isZero()).isInstanceOf(AssertionError.class);
  }

  private static ProducerHeader createHeader(int epoch, int sequence, long timestamp) {
    return new ProducerHeader(7, epoch, sequence, 1, timestamp, timestamp);
  }
}
