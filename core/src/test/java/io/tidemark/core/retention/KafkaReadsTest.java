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
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

  /** A log that has had no write since its creation has format 1. */
  @ParameterizedTest
  @ValueSource(ints = {FormatVersion.V1, FormatVersion.V3})
  void keepsTheSuspensionOfAnOlderFormatInAStateCheckpointAndWithoutExpiry(int formatVersion) {
    raiseFormat(formatVersion);
    applyRestore(10, 1);

    log.state = RetentionState.decode(log.state.getData().descriptor, log.state.captureState().get());
    log.state.expireKafkaReadSuspension(Long.MAX_VALUE);

    assertThat(findSuspension(log.state)).contains(new KafkaReadSuspension(10, 1));
    raiseFormat(FormatVersion.V4);
    assertThat(findSuspension(log.state)).contains(new KafkaReadSuspension(10, 1));
  }

  @Test
  void resumesBeforeFormat4WithoutADecision() {
    raiseFormat(FormatVersion.V3);
    byte[] stateOfOlderRelease = log.state.captureState().get();
    applyRestore(10, 2);

    assertThat(log.applyLeaderCommand(LeaderCommand.RaiseFormat.createResumption(1))).isInstanceOf(Failure.class);
    assertThat(findSuspension(log.state)).isPresent();
    assertThat(log.applyLeaderCommand(LeaderCommand.RaiseFormat.createResumption(2))).isEqualTo(Response.DONE);

    assertThat(log.state.captureState().get()).isEqualTo(stateOfOlderRelease);
    raiseFormat(FormatVersion.V4);
    assertThat(findSuspension(log.state)).isEmpty();
  }

  @Test
  void keepsResumedConsumerAcrossTheRaiseToFormat4() {
    raiseFormat(FormatVersion.V3);
    applyRestore(10, 1);
    KafkaReads.of(log.state).resumeConsumer("indexer", Set.of("indexer", "mailer"));

    raiseFormat(FormatVersion.V4);

    assertThat(KafkaReads.of(log.state).findSuspension("indexer")).isEmpty();
    assertThat(KafkaReads.of(log.state).findSuspension("mailer")).isPresent();
  }

  @Test
  void forgetsARestoreByAnOlderReleaseLongBeforeTheUpgrade() {
    KafkaReads reads = new KafkaReads(Optional.empty());
    reads.applyTermStart(0, Optional.of(new KafkaReadSuspension(10, 1)), false);
    reads.applyTermStart(Duration.ofMinutes(1).toMillis(), Optional.empty(), true);
    reads = new KafkaReads(reads.createImage());
    assertThat(reads.findSuspension("")).isPresent();

    reads.applyTermStart(Duration.ofHours(1).toMillis(), Optional.empty(), true);
    assertThat(reads.findSuspension("")).isEmpty();
  }

  private void raiseFormat(int formatVersion) {
    log.applyLeaderCommand(log.state.createFormatCommand(formatVersion));
  }

  private void applyRestore(long endOffset, long id) {
    log.state.applyTermStart(log.appendEntry(EntryType.TERM_START, 0, 40),
        Optional.of(new KafkaReadSuspension(endOffset, id)), true);
  }

  private Optional<KafkaReadSuspension> findSuspension(RetentionState state) {
    return ((ConsumerResponse.StartPoint) state.findStart("", log.getExtent())).kafkaReadSuspension();
  }
}
