package io.tidemark.core.retention;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.FormatVersion;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.PolicyCommand;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.Decision;
import io.tidemark.protocol.model.KafkaReadSuspension;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
/** The replay of what release 0.4.0 has stored about suspended Kafka reads. */
class RestoreMarkTest {
  private final RetentionFixture log = RetentionFixture.createWithPositionPolicy();

  @Test
  void storedResumptionNeedsTheIdOfTheLatestRestoreAndRecordsTheLowestOffset() {
    raiseFormat(FormatVersion.V4);
    log.state.applyKnownRestore(10, 1);
    log.state.applyKnownRestore(20, 2);
    log.state = RetentionState.decode(log.descriptor, log.state.captureState().get());

    assertThat(log.applyCommand(new PolicyCommand.ResumeKafkaReads(1))).isInstanceOf(Failure.class);
    assertThat(log.applyCommand(new PolicyCommand.ResumeKafkaReads(2))).isEqualTo(Response.DONE);
    assertThat(log.applyCommand(new PolicyCommand.ResumeKafkaReads(2))).isEqualTo(Response.DONE);

    assertThat(listReasons()).containsExactly("Kafka reads above the restored offset 10 resumed");
    raiseFormat(FormatVersion.V5);
    assertThat(new LossCommands(log.state).findPendingLoss()).isEmpty();
  }

  @Test
  void storedRaiseToFormat4CarriesTheSuspension() {
    log.applyLeaderCommand(new LeaderCommand.RaiseFormat(FormatVersion.V4, Optional.empty(),
        Optional.of(new KafkaReadSuspension(7, 1)), 0));

    log.applyCommand(new PolicyCommand.ResumeKafkaReads(1));

    assertThat(listReasons()).containsExactly("Kafka reads above the restored offset 7 resumed");
  }

  @Test
  void raiseToFormat5ReplacesAnOpenSuspensionByALostRange() {
    raiseFormat(FormatVersion.V4);
    log.state.applyKnownRestore(10, 1);

    raiseFormat(FormatVersion.V5);

    assertThat(new LossCommands(log.state).findPendingLoss()).isPresent();
    log.applyCommand(new PolicyCommand.ResumeKafkaReads(1));
    assertThat(listReasons()).isEmpty();
  }

  private void raiseFormat(int formatVersion) {
    log.applyLeaderCommand(log.state.createFormatCommand(formatVersion));
  }

  private List<String> listReasons() {
    return log.state.getDecisions().listRecent().stream().map(Decision::reason).toList();
  }
}
