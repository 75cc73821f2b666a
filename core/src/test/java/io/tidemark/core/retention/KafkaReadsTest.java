package io.tidemark.core.retention;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.log.EntryType;
import io.tidemark.protocol.FormatVersion;
import io.tidemark.protocol.message.ConsumerResponse;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.PolicyCommand;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.KafkaReadSuspension;
import java.time.Duration;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class KafkaReadsTest {
  private final RetentionFixture log = RetentionFixture.createWithPositionPolicy();

  @Test
  void keepsTheLowestOffsetAndNeedsTheIdOfTheLatestRestore() {
    raiseFormat(FormatVersion.V4);
    applyRestore(10, 1);
    applyRestore(20, 2);

    assertThat(log.applyCommand(new PolicyCommand.ResumeKafkaReads(1))).isInstanceOf(Failure.class);
    RetentionState decoded = RetentionState.decode(log.state.getData().descriptor, log.state.captureState().get());
    assertThat(findSuspension(decoded)).contains(new KafkaReadSuspension(10, 2));
    assertThat(log.applyCommand(new PolicyCommand.ResumeKafkaReads(2))).isEqualTo(Response.DONE);
    assertThat(findSuspension(log.state)).isEmpty();
  }

  @Test
  void suspendsARestoredBackupOfFormat3BeforeAndAfterItsFormatIsRaised() {
    raiseFormat(FormatVersion.V3);
    applyRestore(10, 1);
    assertThat(findSuspension(log.state)).contains(new KafkaReadSuspension(10, 1));

    raiseFormat(FormatVersion.V4);
    assertThat(findSuspension(log.state)).contains(new KafkaReadSuspension(10, 1));
    log.applyCommand(new PolicyCommand.ResumeKafkaReads(1));
    assertThat(findSuspension(log.state)).isEmpty();
  }

  /** A known issue: a state checkpoint of format 3 has no field for it. */
  @Test
  void expectedToFailKeepsTheSuspensionOfFormat3InAStateCheckpoint() {
    raiseFormat(FormatVersion.V3);
    applyRestore(10, 1);

    RetentionState decoded = RetentionState.decode(log.state.getData().descriptor, log.state.captureState().get());

    assertThat(findSuspension(log.state)).isPresent();
    assertThat(findSuspension(decoded)).isEmpty();
  }

  @Test
  void forgetsARestoreLongBeforeTheUpgrade() {
    KafkaReads reads = new KafkaReads(Optional.empty());
    reads.applyTermStart(FormatVersion.V3, 0, Optional.of(new KafkaReadSuspension(10, 1)));
    reads.applyTermStart(FormatVersion.V3, Duration.ofMinutes(1).toMillis(), Optional.empty());
    assertThat(reads.findUnrecordedSuspension()).isPresent();
    assertThat(reads.findSuspension("", Duration.ofHours(1).toMillis())).isEmpty();

    reads.applyTermStart(FormatVersion.V3, Duration.ofHours(1).toMillis(), Optional.empty());
    assertThat(reads.findUnrecordedSuspension()).isEmpty();
  }

  private void raiseFormat(int formatVersion) {
    log.applyLeaderCommand(log.state.createFormatCommand(formatVersion));
  }

  private void applyRestore(long endOffset, long id) {
    log.state.applyTermStart(log.appendEntry(EntryType.TERM_START, 0, 40),
        Optional.of(new KafkaReadSuspension(endOffset, id)));
  }

  private Optional<KafkaReadSuspension> findSuspension(RetentionState state) {
    return ((ConsumerResponse.StartPoint) state.findStart("", log.getExtent())).kafkaReadSuspension();
  }
}
