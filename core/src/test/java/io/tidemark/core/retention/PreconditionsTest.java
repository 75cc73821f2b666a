package io.tidemark.core.retention;

import static io.tidemark.protocol.message.ConsumerCommand.Checkpoint.ANY_EPOCH;
import static io.tidemark.protocol.message.ConsumerCommand.Checkpoint.UNKNOWN_EPOCH;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.tidemark.core.log.EntryType;
import io.tidemark.core.state.HistoryCheck;
import io.tidemark.core.state.LeaderEpochIndex;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.FormatVersion;
import io.tidemark.protocol.codec.Codec;
import io.tidemark.protocol.message.Command;
import io.tidemark.protocol.message.ConsumerCommand;
import io.tidemark.protocol.message.ConsumerResponse;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.PolicyCommand;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.LostRanges;
import io.tidemark.protocol.model.Precondition;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PreconditionsTest {
  private static final Codec<Preconditions.Image> IMAGE_CODEC = Codec.of(Preconditions.Image.class);

  private final RetentionFixture log = RetentionFixture.createWithPositionPolicy();
  private Preconditions.Image image = Preconditions.Image.EMPTY;
  private long format3Offset;

  @Test
  void checkpointAfterARewindNeedsAnEpochOrForceUntilTheConsumerHasCaughtUp() {
    startLog(FormatVersion.V3);
    assertThat(moveCheckpoint(60, 0)).isEqualTo(Response.DONE);
    applyCommand(new ConsumerCommand.RewindConsumer("audit", 0));

    assertFenced(moveCheckpoint(100, 0));
    assertThat(moveCheckpoint(10, getReadEpoch())).isEqualTo(Response.DONE);
    assertFenced(moveCheckpoint(100, 0));
    applyCommand(new ConsumerCommand.OpenConsumer("audit"));
    assertFenced(moveCheckpoint(100, 0));
    assertThat(applyCommand(new ConsumerCommand.Checkpoint("audit", ANY_EPOCH, 100), Optional.of(Precondition.FORCED)))
        .isEqualTo(Response.DONE);
    log.appendUnplanned(1);
    assertThat(moveCheckpoint(101, 0)).isEqualTo(Response.DONE);
  }

  @ParameterizedTest
  @ValueSource(ints = {FormatVersion.V3, FormatVersion.V4})
  void delayedOpeningSparesTheSuccessorInFormat4(int formatVersion) {
    startLog(formatVersion);
    Command opening = new ConsumerCommand.OpenConsumer("audit");
    long epoch = ((ConsumerResponse.ConsumerResult) applyCommand(opening)).consumer().epoch();
    Optional<Precondition> precondition = Optional.of(Precondition.ofConsumerEpoch(epoch));
    assertThat(applyCommand(opening, precondition)).isInstanceOf(ConsumerResponse.ConsumerResult.class);

    assertThat(applyCommand(opening, precondition))
        .isInstanceOf(formatVersion == FormatVersion.V4 ? Failure.class : ConsumerResponse.ConsumerResult.class);
  }

  @Test
  void newRegistrationOfANameCountsAsARewind() {
    startLog(FormatVersion.V3);
    applyCommand(new ConsumerCommand.UnregisterConsumer("audit"));
    applyCommand(new ConsumerCommand.RegisterConsumer("audit", 0, false, "", ""));

    assertFenced(moveCheckpoint(100, 0));
  }

  @ParameterizedTest
  @ValueSource(ints = {FormatVersion.V3, FormatVersion.V4})
  void newRegistrationOfForgottenNameCountsAsRewindInFormat4(int formatVersion) {
    startLog(formatVersion);
    forgetAudit();
    applyCommand(new ConsumerCommand.RegisterConsumer("other0", 0, false, "", ""));
    applyCommand(new ConsumerCommand.RegisterConsumer("audit", 0, false, "", ""));

    if (formatVersion == FormatVersion.V4) {
      assertFenced(moveCheckpoint(100, 0));
      assertThat(moveCheckpoint(100, getReadEpoch())).isEqualTo(Response.DONE);
      log.appendUnplanned(1);
    }
    assertThat(moveCheckpoint(formatVersion == FormatVersion.V4 ? 101 : 100, 0)).isEqualTo(Response.DONE);
  }

  @Test
  void rewindInFormat2IsProtectedInFormat3() {
    startLog(FormatVersion.V2);
    applyCommand(new ConsumerCommand.RewindConsumer("audit", 0));
    log.applyLeaderCommand(log.state.createFormatCommand(FormatVersion.V3));

    assertFenced(moveCheckpoint(100, 0));
  }

  @Test
  void refusesOutdatedCheckpointAfterRewindAndOpeningInFormat2() {
    startLog(FormatVersion.V2);
    applyCommand(new ConsumerCommand.RewindConsumer("audit", 0));
    applyCommand(new ConsumerCommand.OpenConsumer("audit"));
    raiseFormat(FormatVersion.CURRENT);

    assertFenced(moveCheckpoint(100, 0));
    assertThat(moveCheckpoint(100, getReadEpoch())).isEqualTo(Response.DONE);
  }

  @Test
  void refusesOutdatedCheckpointAfterRewindInFormat2AndUpgradeThroughFormat3() {
    startLog(FormatVersion.V2);
    applyCommand(new ConsumerCommand.RewindConsumer("audit", 0));
    applyCommand(new ConsumerCommand.OpenConsumer("audit"));
    raiseFormat(FormatVersion.V3);
    raiseFormat(FormatVersion.CURRENT);

    assertFenced(moveCheckpoint(100, 0));
  }

  @Test
  void upgradeFencesNoConsumerOfALogThatBeganWithFormat3() {
    raiseFormat(FormatVersion.V3);
    startLog(FormatVersion.V3);
    applyCommand(new ConsumerCommand.OpenConsumer("audit"));
    raiseFormat(FormatVersion.CURRENT);

    assertThat(moveCheckpoint(100, 0)).isEqualTo(Response.DONE);
  }

  /** A known issue: release 0.2.0 sends no history with an offset, so the log cannot tell which records it has read. */
  @Test
  void expectedToFailAcceptsTheRegistrationOfAProjectionOfRelease020AboveARestore() {
    startLog(FormatVersion.V4);
    applyCommand(new ConsumerCommand.EvictConsumer("audit", "test"));
    var registration =
        new LogRequest.Control(2, 0, "tester", new ConsumerCommand.RegisterConsumer("audit", 80, true, "", ""));

    assertThat(
        new HistoryCheck(new LeaderEpochIndex(List.of(), Optional.of(60L), LostRanges.NONE), log.state, 100,
            registration).findFailure())
        .map(Failure::code).contains(ErrorCode.HISTORY_DIVERGED);
  }

  @Test
  void refusesOutdatedEviction() {
    startLog(FormatVersion.V3);
    var precondition = new Precondition(0, getReadEpoch(), Optional.empty(), false);
    applyCommand(new ConsumerCommand.RewindConsumer("audit", 0));

    assertFenced(applyCommand(new ConsumerCommand.EvictConsumer("audit", "late"), Optional.of(precondition)));
  }

  /** A known issue: a leader of release 0.2.0 skips the precondition, and appends the command in format 2. */
  @ParameterizedTest
  @ValueSource(ints = {FormatVersion.V2, FormatVersion.V3})
  void expectedToFailRefusesOutdatedCommandsThatALeaderOfRelease020Appends(int formatVersion) {
    startLog(formatVersion);
    var precondition = new Precondition(0, getReadEpoch(), Optional.of(image.settingsEpoch()), false);
    applyCommand(new ConsumerCommand.RewindConsumer("audit", 0));
    applyCommand(new PolicyCommand.UpdateSettings(Map.of("max-record-bytes", "2KiB")));

    for (Command command : List.of(new PolicyCommand.UpdateSettings(Map.of("max-record-bytes", "1KiB")),
        new ConsumerCommand.EvictConsumer("audit", "late"), new ConsumerCommand.UnregisterConsumer("audit"))) {
      // Once the bug is fixed, format 2 refuses them too.
      assertThat(applyCommand(command, Optional.of(precondition)) instanceof Failure).as(command.toString())
          .isEqualTo(formatVersion == FormatVersion.V3);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {FormatVersion.V2, FormatVersion.V3})
  void leaderRefusesPreconditionThatTheFormatCannotCheck(int formatVersion) {
    startLog(formatVersion);
    var precondition = new Precondition(0, getReadEpoch(), Optional.of(0L), false);

    for (Command command : List.of(new ConsumerCommand.EvictConsumer("audit", "late"),
        new ConsumerCommand.UnregisterConsumer("audit"), new PolicyCommand.UpdateSettings(Map.of()))) {
      assertThat(isRefusedByLeader(command, Optional.of(precondition))).isEqualTo(formatVersion == FormatVersion.V2);
      assertThat(isRefusedByLeader(command, Optional.of(Precondition.FORCED))).isFalse();
      assertThat(isRefusedByLeader(command, Optional.empty())).isFalse();
    }
  }

  @Test
  void format2ReplaysACheckpointAfterARewind() {
    startLog(FormatVersion.V2);
    applyCommand(new ConsumerCommand.RewindConsumer("audit", 0));

    assertThat(moveCheckpoint(100, 0)).isEqualTo(Response.DONE);
  }

  @Test
  void replacedReaderWithoutAnEpochIsFencedAfterItsSuccessorHasReadAsFar() {
    startLog(FormatVersion.V3);
    applyCommand(new ConsumerCommand.RewindConsumer("audit", 0));
    applyCommand(new ConsumerCommand.RecordRead("audit", getReadEpoch(), 100));

    assertFenced(moveCheckpoint(100, UNKNOWN_EPOCH));
  }

  @ParameterizedTest
  @ValueSource(ints = {FormatVersion.V3, FormatVersion.V4})
  void registrationOfForgottenNameSuspendsKafkaCommits(int forgettingFormat) {
    startLog(forgettingFormat);
    forgetAudit();
    raiseFormat(FormatVersion.V4);
    assertThat(ForgottenNames.needsRecall(log.state, FormatVersion.V4)).isEqualTo(forgettingFormat == FormatVersion.V3);
    var recalledNames = new ForgottenNames();
    recalledNames.addName("audit");
    applyLeaderCommand(recalledNames.createRecallCommand());
    applyCommand(new ConsumerCommand.RegisterConsumer("audit", 0, false, "", ""));
    applyCommand(new ConsumerCommand.RegisterConsumer("unused", 0, false, "", ""));

    assertThat(ConsumerCommands.requireRegistered(log.state.getData(), "audit").kafkaSuspension()).isPresent();
    assertThat(ConsumerCommands.requireRegistered(log.state.getData(), "unused").kafkaSuspension()).isEmpty();
  }

  @Test
  void describesTheChangesOfAConsumerOnlyInAClusterOfFormat4() {
    startLog(FormatVersion.V3);
    moveCheckpoint(60, getReadEpoch());
    assertThat(PartitionPolicies.findChanges(log.state, "audit", FormatVersion.V4))
        .contains(new ConsumerResponse.ConsumerChanges(false, 0));
    applyCommand(new ConsumerCommand.OpenConsumer("audit"));

    assertThat(PartitionPolicies.findChanges(log.state, "audit", FormatVersion.V3)).isEmpty();
    assertThat(PartitionPolicies.findChanges(log.state, "audit", FormatVersion.V4))
        .contains(new ConsumerResponse.ConsumerChanges(true, 0));
  }

  private void forgetAudit() {
    applyCommand(new ConsumerCommand.UnregisterConsumer("audit"));
    for (int index = 0; index < ConsumerCommands.MAX_UNREGISTERED_NAMES; index++) {
      applyCommand(new ConsumerCommand.RegisterConsumer("other" + index, 0, false, "", ""));
      applyCommand(new ConsumerCommand.UnregisterConsumer("other" + index));
    }
  }

  private void startLog(int formatVersion) {
    log.applyLeaderCommand(log.state.createFormatCommand(formatVersion));
    log.appendUnplanned(100);
    applyCommand(new ConsumerCommand.RegisterConsumer("audit", 50, false, "", ""));
  }

  private void raiseFormat(int formatVersion) {
    applyLeaderCommand(log.state.createFormatCommand(formatVersion));
  }

  private void applyLeaderCommand(LeaderCommand command) {
    int previousFormat = log.state.getFormatVersion();
    if (previousFormat < FormatVersion.V3) {
      format3Offset = log.getExtent().getEndOffset();
    }
    log.applyLeaderCommand(command);
    var preconditions = new Preconditions(image);
    preconditions.applyFormatChange(log.state, Unpooled.wrappedBuffer(RetentionState.encodeLeaderCommand(command)),
        previousFormat, format3Offset);
    image = preconditions.createImage();
  }

  private boolean isRefusedByLeader(Command command, Optional<Precondition> precondition) {
    return new HistoryCheck(new LeaderEpochIndex(List.of(), Optional.empty(), LostRanges.NONE), log.state, 100,
        new LogRequest.Control(1, 0, "tester", command).withPrecondition(precondition)).findFailure().isPresent();
  }

  private long getReadEpoch() {
    return ((ConsumerResponse.StartPoint) log.state.findStart("audit", log.getExtent())).readEpoch();
  }

  private Response moveCheckpoint(long offset, long readEpoch) {
    return applyCommand(new ConsumerCommand.Checkpoint("audit", ANY_EPOCH, offset, readEpoch, 0));
  }

  private Response applyCommand(Command command) {
    return applyCommand(command, Optional.empty());
  }

  /** Every command starts from the stored form of the state. */
  private Response applyCommand(Command command, Optional<Precondition> precondition) {
    var preconditions = new Preconditions(IMAGE_CODEC.decode(IMAGE_CODEC.encode(image)));
    Response response = preconditions.applyCommand(log.state, log.appendEntry(EntryType.CLIENT_COMMAND, 0, 40),
        new LogRequest.Control(1, 0, "tester", command).withPrecondition(precondition));
    image = preconditions.createImage();
    return response;
  }

  private static void assertFenced(Response response) {
    assertThat(response).isInstanceOfSatisfying(Failure.class,
        failure -> assertThat(failure.code()).isEqualTo(ErrorCode.CONSUMER_FENCED));
  }
}
