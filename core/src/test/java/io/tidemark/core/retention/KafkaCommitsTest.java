package io.tidemark.core.retention;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.log.EntryType;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.FormatVersion;
import io.tidemark.protocol.message.ConsumerCommand;
import io.tidemark.protocol.message.ConsumerResponse;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.KafkaCommit;
import io.tidemark.protocol.model.KafkaCommit.Sender;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KafkaCommitsTest {
  private final RetentionFixture log = RetentionFixture.createWithPositionPolicy();

  @ParameterizedTest
  @CsvSource({"rewind,3", "restore,3", "eviction,3", "unregistration,3", "rewind,2", "restore,2"})
  void refusesCommitsWithoutAGenerationUntilResumed(String event, int formatVersion) {
    startInFormat(formatVersion);
    switch (event) {
      case "rewind" -> log.applyCommand(new ConsumerCommand.RewindConsumer("audit", 10));
      case "restore" -> log.state.applyPossibleRestore(log.appendEntry(EntryType.TERM_START, 0, 40), 1);
      default -> {
        log.applyCommand(event.equals("eviction")
            ? new ConsumerCommand.EvictConsumer("audit", "test")
            : new ConsumerCommand.UnregisterConsumer("audit"));
        log.registerConsumer("audit", 10, false, "");
      }
    }
    assertThat(getConsumer().awaitsResume()).isEqualTo(formatVersion == FormatVersion.V3);
    log.applyLeaderCommand(log.state.createFormatCommand(FormatVersion.V3));

    assertRefused(commitOffset(Sender.READER, 60, ""), ErrorCode.CONSUMER_FENCED);
    assertRefused(commitOffset(Sender.TOOL, 60, ""), ErrorCode.CONSUMER_FENCED);
    log.applyCommand(new ConsumerCommand.OpenConsumer("audit"));
    assertThat(getConsumer().awaitsResume()).isFalse();
    assertThat(commitOffset(Sender.MEMBER, 60, "")).isEqualTo(Response.DONE);
    assertRefused(commitOffset(Sender.READER, 70, ""), ErrorCode.CONSUMER_FENCED);

    log.applyCommand(createResumption());
    assertThat(commitOffset(Sender.READER, 70, "")).isEqualTo(Response.DONE);
    assertThat(log.listDecisions().getLast().reason()).contains("resumed at checkpoint 60");
  }

  @Test
  void refusesALateResumptionAfterAnotherRewind() {
    startInFormat(FormatVersion.V3);
    log.applyCommand(new ConsumerCommand.RewindConsumer("audit", 10));
    ConsumerCommand.ResumeConsumer lateCommand = createResumption();
    log.applyCommand(new ConsumerCommand.RewindConsumer("audit", 10));

    assertRefused(log.applyCommand(lateCommand), ErrorCode.CONSUMER_FENCED);
    assertThat(getConsumer().awaitsResume()).isTrue();
  }

  @Test
  void acceptsCommitsAfterAnEvictedConsumerIsRegisteredAtAHigherOffset() {
    startInFormat(FormatVersion.V3);
    log.applyCommand(new ConsumerCommand.EvictConsumer("audit", "test"));
    log.registerConsumer("audit", 60, false, "");

    assertThat(commitOffset(Sender.READER, 70, "")).isEqualTo(Response.DONE);
  }

  @ParameterizedTest
  @CsvSource({"50, true", "60, true", "100, false"})
  void suspendsAnEvictedConsumerThatIsRegisteredBelowTheEndInFormat4(long offset, boolean isSuspended) {
    startInFormat(FormatVersion.V4);
    log.applyCommand(new ConsumerCommand.EvictConsumer("audit", "test"));
    log.registerConsumer("audit", offset, false, "");

    assertThat(commitOffset(Sender.READER, 100, "") instanceof Failure).isEqualTo(isSuspended);
  }

  @Test
  void commitsThatChangeOnlyMetadataLeaveSpaceForAppends() {
    startInFormat(FormatVersion.V3);
    commitOffset(Sender.MEMBER, 60, "");
    for (int index = 0; log.tail.bytePosition() < RetentionFixture.BUDGET_BYTES && isAdmitted(60, "next"); index++) {
      assertThat(commitOffset(Sender.MEMBER, 60, "heartbeat-" + index)).isEqualTo(Response.DONE);
    }

    assertThat(log.getUsedBytes()).isGreaterThan(RetentionFixture.BUDGET_BYTES / 2);
    assertThat(log.appendRecords(100)).isEmpty();
    assertThat(isAdmitted(61, "next")).isTrue();
  }

  private boolean isAdmitted(long offset, String metadata) {
    return log.state.checkCommand(log.segments, log.tail.bytePosition(), new ConsumerCommand.Checkpoint("audit",
        getConsumer().epoch(), offset, 0, 0, Optional.of(new KafkaCommit(Sender.MEMBER, metadata)))).isEmpty();
  }

  @Test
  void keepsMetadataFromFormat3UntilTheCheckpointMoves() {
    startInFormat(FormatVersion.V2);
    commitOffset(Sender.MEMBER, 60, "first");
    assertThat(getConsumer().kafkaMetadata()).isEmpty();

    log.applyLeaderCommand(log.state.createFormatCommand(FormatVersion.V3));
    commitOffset(Sender.MEMBER, 60, "second");
    log.applyCommand(new ConsumerCommand.OpenConsumer("audit"));
    assertThat(getConsumer().kafkaMetadata()).contains("second");
    log.moveCheckpoint("audit", 70);
    assertThat(getConsumer().kafkaMetadata()).isEmpty();
  }

  @Test
  void limitsTheMetadataOfOneConsumerAndOfAll() {
    startInFormat(FormatVersion.V3);
    String metadata = "m".repeat(KafkaCommit.MAX_METADATA_LENGTH);
    assertRefused(commitOffset(Sender.MEMBER, 60, metadata + "m"), ErrorCode.RECORD_TOO_LARGE);
    for (int index = 0; index < KafkaCommits.MAX_TOTAL_METADATA_LENGTH / metadata.length(); index++) {
      assertThat(log.applyCommand(new ConsumerCommand.RegisterConsumer("group-" + index, 0, false, "", "",
          Optional.of(new KafkaCommit(Sender.READER, metadata))))).isInstanceOf(ConsumerResponse.ConsumerResult.class);
    }

    assertRefused(commitOffset(Sender.MEMBER, 60, "m"), ErrorCode.RECORD_TOO_LARGE);
    assertThat(getConsumer().getCheckpointOffset()).isEqualTo(50);
    assertThat(commitOffset(Sender.MEMBER, 60, "")).isEqualTo(Response.DONE);
  }

  private void startInFormat(int formatVersion) {
    log.applyLeaderCommand(log.state.createFormatCommand(formatVersion));
    log.appendUnplanned(100);
    log.registerConsumer("audit", 50, false, "");
  }

  private ConsumerRecord getConsumer() {
    return ConsumerCommands.requireRegistered(log.state.getData(), "audit");
  }

  private ConsumerCommand.ResumeConsumer createResumption() {
    return new ConsumerCommand.ResumeConsumer("audit", getConsumer().kafkaSuspension().orElseThrow().id());
  }

  private Response commitOffset(Sender sender, long offset, String metadata) {
    return log.applyCommand(new ConsumerCommand.Checkpoint("audit", getConsumer().epoch(), offset, 0, 0,
        Optional.of(new KafkaCommit(sender, metadata))));
  }

  private static void assertRefused(Response response, ErrorCode expectedCode) {
    assertThat(response).isInstanceOfSatisfying(Failure.class,
        failure -> assertThat(failure.code()).isEqualTo(expectedCode));
  }
}
