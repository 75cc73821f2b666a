package io.tidemark.kafka.data;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.message.SessionResponse;
import io.tidemark.protocol.record.ProducerHeader;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AcknowledgedBatchesTest {
  private static final long LOG_ID = 3;

  private final AcknowledgedBatches batches = new AcknowledgedBatches();

  @Test
  void allowsAnEarlyWrapOnlyIfTheLastSequenceWasNeverSent() {
    addBatch(createHeader(0, Integer.MAX_VALUE - 1, 10), 70);
    assertThat(batches.findPrecedingEndOffset(LOG_ID, createHeader(0, 0, 10))).isEqualTo(71);

    batches.findPrecedingEndOffset(LOG_ID, createHeader(0, Integer.MAX_VALUE, 10));
    assertThat(batches.findPrecedingEndOffset(LOG_ID, createHeader(0, 0, 10))).isZero();
  }

  @Test
  void excludesANewEpochThatMayRepeatAnUnacknowledgedBatch() {
    addBatch(createHeader(0, 0, 10), 70);
    addBatch(createHeader(0, 2, 12), 72);
    addBatch(createHeader(0, 3, 13), 73);

    assertThat(batches.findPrecedingEndOffset(LOG_ID, createHeader(1, 0, 11))).isZero();
    assertThat(batches.findPrecedingEndOffset(LOG_ID, createHeader(1, 0, 13))).isEqualTo(74);
  }

  @Test
  void excludesABatchOfAnotherConnectionHoweverManyFollowedIt() {
    IntStream.rangeClosed(2, 9).forEach(number -> addBatch(createHeader(0, number, number), number));

    assertThat(batches.findPrecedingEndOffset(LOG_ID, createHeader(1, 0, 1))).isZero();
    assertThat(batches.findPrecedingEndOffset(LOG_ID, createHeader(1, 0, 9))).isEqualTo(10);
  }

  @Test
  void excludesABatchOfAnotherConnectionThatIsNewerThanThoseAfterIt() {
    addBatch(createHeader(0, 2, 50), 72);

    assertThat(batches.findPrecedingEndOffset(LOG_ID, createHeader(1, 0, 100))).isZero();
  }

  @Test
  void excludesABatchOfAnotherConnectionWithTheTimestampOfTheLast() {
    batches.addBatch(LOG_ID, createHeader(0, 2, 50), new SessionResponse.Appended(72, 100, 0));
    batches.addBatch(LOG_ID, createHeader(0, 3, 100), new SessionResponse.Appended(73, 100, 0));

    assertThat(batches.findPrecedingEndOffset(LOG_ID, createHeader(1, 0, 100))).isZero();
  }

  private void addBatch(ProducerHeader header, long baseOffset) {
    batches.addBatch(LOG_ID, header, new SessionResponse.Appended(baseOffset, header.firstTimestamp() - 1, 0));
  }

  private static ProducerHeader createHeader(int epoch, int sequence, long timestamp) {
    return new ProducerHeader(7, epoch, sequence, 1, timestamp, timestamp);
  }
}
