package io.tidemark.simulation.scenario;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.message.Command;
import io.tidemark.protocol.message.ConsumerCommand;
import io.tidemark.protocol.message.ConsumerResponse;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.Response;
import io.tidemark.simulation.cluster.SimulatedNode;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A checkpoint that changes nothing takes no space in the log, and gets the answer that its entry would get. */
class UnchangedCheckpointTest extends Scenario {
  private static final String CONSUMER = "ledger";

  private final long epoch;

  UnchangedCheckpointTest() {
    producer.appendSegments(2);
    commitCommand(new ConsumerCommand.RegisterConsumer(CONSUMER, 0, false, "", ""));
    epoch = ((ConsumerResponse.ConsumerResult) commitCommand(new ConsumerCommand.OpenConsumer(CONSUMER))).consumer()
        .epoch();
    commitCommand(createCheckpoint(2));
  }

  @Test
  void storesNoEntry() {
    long lastIndex = getRaft(nodeA).getTail().getIndex();

    assertThat(commitCommand(createCheckpoint(2))).isEqualTo(Response.DONE);

    assertThat(getRaft(nodeA).getTail().getIndex()).isEqualTo(lastIndex);
  }

  @Test
  void isRefusedBehindAnUncommittedHigherCheckpoint() {
    cluster.getNodes().forEach(SimulatedNode::stallDisk);
    sendCommand(nodeA, createCheckpoint(3));
    CompletableFuture<Response> repeated = sendCommand(nodeA, createCheckpoint(2));
    cluster.runFor(ofMillis(200));
    cluster.getNodes().forEach(SimulatedNode::resumeDisk);

    assertThat(cluster.awaitResult(repeated)).isInstanceOfSatisfying(Failure.class,
        failure -> assertThat(failure.code()).isEqualTo(ErrorCode.INVALID_ARGUMENT));
  }

  @Test
  void isNotConfirmedByALeaderWithoutMajority() {
    filter.isolateNodes(nodeA);

    assertThat(cluster.awaitResult(sendCommand(nodeA, createCheckpoint(2)))).isInstanceOf(Failure.class);
  }

  @Test
  void isFencedAfterAnotherInstanceHasOpenedTheConsumer() {
    commitCommand(new ConsumerCommand.OpenConsumer(CONSUMER));

    assertThat(cluster.awaitResult(sendCommand(nodeA, createCheckpoint(2)))).isInstanceOfSatisfying(Failure.class,
        failure -> assertThat(failure.code()).isEqualTo(ErrorCode.CONSUMER_FENCED));
  }

  private Command createCheckpoint(long offset) {
    return new ConsumerCommand.Checkpoint(CONSUMER, epoch, offset);
  }
}
