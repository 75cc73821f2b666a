package io.tidemark.core.retention;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.protocol.message.ConsumerCommand;
import org.junit.jupiter.api.Test;

/** A log has record 0, then several segments of commands, and then record 1. */
class CommandSegmentsTest {
  private final RetentionFixture log = RetentionFixture.createWithPositionPolicy();
  private final long segmentBytes = log.state.getSegmentBytes();

  CommandSegmentsTest() {
    log.registerConsumer("ledger", 0, false, "");
    log.appendRecords(1);
    while (log.tail.bytePosition() < 4 * segmentBytes) {
      log.applyCommand(new ConsumerCommand.OpenConsumer("ledger"));
    }
    log.appendRecords(1);
  }

  @Test
  void cutPassesTheCommandsBeforeTheFirstRetainedRecord() {
    log.moveCheckpoint("ledger", 1);

    assertThat(log.trimLog()).isOne();
    assertThat(log.getUsedBytes()).isLessThanOrEqualTo(segmentBytes);
  }

  /** A known issue: a cut removes a prefix of the log. */
  @Test
  void expectedToFailCutFreesTheCommandsAfterARetainedRecord() {
    assertThat(log.trimLog()).isZero();

    assertThatThrownBy(() -> assertThat(log.getUsedBytes()).isLessThanOrEqualTo(2 * segmentBytes))
        .isInstanceOf(AssertionError.class);
  }
}
