package io.tidemark.core.retention;

import static io.tidemark.protocol.message.Command.Checkpoint.ANY_EPOCH;
import static io.tidemark.protocol.message.Command.Checkpoint.UNKNOWN_EPOCH;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.FormatVersion;
import io.tidemark.protocol.message.Command;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.Decision;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class OwnershipTest {
  private final RetentionFixture log = RetentionFixture.createWithPositionPolicy();
  private final long firstEpoch;

  OwnershipTest() {
    log.appendUnplanned(100);
    firstEpoch = getEpoch(log.registerConsumer("audit", 50, false, ""));
  }

  @Test
  void operatorsCheckpointFencesTheOpenInstanceAndLeavesOneDecision() {
    raiseFormat();
    long epoch = getEpoch(log.applyCommand(new Command.OpenConsumer("audit")));

    assertThat(log.moveCheckpoint("audit", 60)).isEqualTo(Response.DONE);
    assertThat(log.moveCheckpoint("audit", 70)).isEqualTo(Response.DONE);

    assertFenced(log.applyCommand(new Command.Checkpoint("audit", epoch, 80)));
    assertThat(log.listDecisions()).extracting(Decision::reason).singleElement().asString().contains("from 50 to 60");
  }

  @Test
  void readerFromBeforeARewindIsFencedWithOrWithoutItsEpoch() {
    raiseFormat();
    long epoch = getEpoch(log.applyCommand(new Command.RewindConsumer("audit", 0)));

    assertFenced(checkpointAsReader(100, firstEpoch));
    assertFenced(checkpointAsReader(100, UNKNOWN_EPOCH));
    assertThat(checkpointAsReader(10, epoch)).isEqualTo(Response.DONE);
    assertFenced(checkpointAsReader(100, UNKNOWN_EPOCH));
    assertThat(checkpointAsReader(100, epoch)).isEqualTo(Response.DONE);

    log.appendUnplanned(1);
    assertThat(checkpointAsReader(101, UNKNOWN_EPOCH)).isEqualTo(Response.DONE);
    assertThat(log.listDecisions()).isEmpty();
  }

  @Test
  void recordedReadLetsASuccessorWithoutAnEpochCheckpointWhatItWasSent() {
    raiseFormat();
    long epoch = getEpoch(log.applyCommand(new Command.RewindConsumer("audit", 0)));
    assertThat(log.applyCommand(new Command.RecordRead("audit", firstEpoch, 100))).isInstanceOf(Failure.class);

    assertThat(log.applyCommand(new Command.RecordRead("audit", epoch, 10))).isEqualTo(Response.DONE);

    assertFenced(checkpointAsReader(100, UNKNOWN_EPOCH));
    assertThat(checkpointAsReader(10, UNKNOWN_EPOCH)).isEqualTo(Response.DONE);
  }

  @Test
  void readerWithTheHigherEpochOfADeletedLogIsFenced() {
    raiseFormat();

    assertFenced(checkpointAsReader(100, firstEpoch + 50));
  }

  @Test
  void readerThatReplacesAnInstanceKeepsItsOwnEpochValid() {
    raiseFormat();
    long epoch = getEpoch(log.applyCommand(new Command.OpenConsumer("audit")));

    assertThat(checkpointAsReader(60, epoch)).isEqualTo(Response.DONE);
    log.state = RetentionState.decode(log.descriptor, log.state.captureState().get());

    assertThat(checkpointAsReader(70, epoch)).isEqualTo(Response.DONE);
    assertFenced(log.applyCommand(new Command.Checkpoint("audit", epoch, 80)));
    assertThat(log.listDecisions()).hasSize(1);
  }

  @Test
  void reopeningUnderAnEarlierEpochNeitherMovesTheCheckpointNorFencesTheSuccessor() {
    raiseFormat();
    long epoch = getEpoch(log.applyCommand(new Command.OpenConsumer("audit")));

    assertFenced(log.applyCommand(new Command.ReopenConsumer("audit", firstEpoch, 10, false)));

    assertThat(log.applyCommand(new Command.Checkpoint("audit", epoch, 50))).isEqualTo(Response.DONE);
  }

  @Test
  void reopeningPastAnInstanceFencesItAndLeavesADecision() {
    raiseFormat();
    long epoch = getEpoch(log.applyCommand(new Command.OpenConsumer("audit")));

    long sharedEpoch = getEpoch(log.applyCommand(new Command.ReopenConsumer("audit", epoch, 60, true)));
    getEpoch(log.applyCommand(new Command.ReopenConsumer("audit", sharedEpoch, 40, true)));

    assertFenced(log.applyCommand(new Command.Checkpoint("audit", epoch, 80)));
    assertThat(log.listDecisions()).extracting(Decision::reason).singleElement().asString().contains("from 50 to 60");
  }

  @Test
  void logOfFormat1AppliesTheNewFieldsAsRelease1Does() {
    Response opened = log.applyCommand(
        new Command.OpenConsumer("audit", Optional.of(new Command.ConsumerOptions(true, "ledger", ""))));

    assertThat(((Response.ConsumerResult) opened).consumer().evictable()).isFalse();
    assertThat(checkpointAsReader(60, firstEpoch)).isEqualTo(Response.DONE);
    assertThat(log.applyCommand(new Command.Checkpoint("audit", getEpoch(opened), 70))).isEqualTo(Response.DONE);
    assertThat(log.listDecisions()).isEmpty();
  }

  /** A known issue: format 1 did not record that an instance holds the consumer. */
  @Test
  void expectedToFailOperatorsCheckpointFencesAnInstanceOpenedInFormat1() {
    long epoch = getEpoch(log.applyCommand(new Command.OpenConsumer("audit")));
    raiseFormat();

    assertThat(log.moveCheckpoint("audit", 60)).isEqualTo(Response.DONE);
    Response response = log.applyCommand(new Command.Checkpoint("audit", epoch, 80));

    assertThatThrownBy(() -> assertFenced(response)).isInstanceOf(AssertionError.class);
  }

  private void raiseFormat() {
    log.applyLeaderCommand(new LeaderCommand.RaiseFormat(FormatVersion.V2));
  }

  private Response checkpointAsReader(long offset, long readEpoch) {
    return log.applyCommand(new Command.Checkpoint("audit", ANY_EPOCH, offset, readEpoch, 0));
  }

  private static long getEpoch(Response response) {
    return ((Response.ConsumerResult) response).consumer().epoch();
  }

  private static void assertFenced(Response response) {
    assertThat(response).isInstanceOfSatisfying(Failure.class,
        failure -> assertThat(failure.code()).isEqualTo(ErrorCode.CONSUMER_FENCED));
  }
}
