package io.tidemark.simulation.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.tidemark.client.AppendException;
import io.tidemark.client.ClientOptions;
import io.tidemark.protocol.Limits;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.message.SessionCommand;
import io.tidemark.protocol.message.SessionResponse;
import io.tidemark.protocol.model.Precondition;
import io.tidemark.simulation.cluster.SimulatedClient;
import io.tidemark.simulation.cluster.SimulatedNode;
import io.tidemark.simulation.network.MessageRule;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class DeduplicationTest extends Scenario {
  private static final int MAX_ANONYMOUS_SESSIONS = 4096;

  @Test
  void delayedOpeningSparesASessionThatWasOpenedAfterItsIndex() {
    commitCommand(new SessionCommand.OpenSession("outbox"));
    long nextIndex = getCommittedLog().getCommitIndex() + 1;
    List<CompletableFuture<Response>> openings = LongStream.of(1001, 1002)
        .mapToObj(token -> sendRequest(nodeA,
            new LogRequest.Control(logId, token, "producer", new SessionCommand.OpenSession("outbox"), nextIndex)
                .withPrecondition(Optional.of(Precondition.ofConsumerEpoch(nextIndex)))))
        .toList();

    assertThat(openings.stream().map(cluster::awaitResult)
        .map(response -> response instanceof Failure failure ? failure.code().name() : "OK"))
        .containsExactlyInAnyOrder("OK", "SESSION_FENCED");
  }

  @Test
  void returnsOriginalOffsetsWhenFullWindowIsRetriedOnNewLeader() {
    int batchCount = Limits.SESSION_WINDOW_BATCHES;
    Producer pipelined = new Producer(cluster,
        cluster.createClient(ClientOptions.builder().batchesInFlight(batchCount)), log);
    MessageRule responses = dropAcknowledgements();
    List<CompletableFuture<Long>> appends = Stream.generate(() -> {
      cluster.runFor(ofMillis(2));
      return pipelined.startAppend();
    }).limit(batchCount).toList();
    runUntil("the commit of the whole window", () -> responses.getMatchCount() == batchCount);

    nodeA.kill();
    responses.remove();

    assertThat(appends.stream().map(cluster::awaitResult))
        .containsExactlyElementsOf(LongStream.range(0, batchCount).boxed().toList());
    assertThat(pipelined.appendRecord()).isEqualTo(batchCount);
  }

  @Test
  void acknowledgesRetryOnlyOnceFirstCopyIsCommitted() {
    long sessionId = openSession();
    List<SimulatedNode> stalled = List.of(nodeB, nodeC, nodeD);
    stalled.forEach(SimulatedNode::stallDisk);
    CompletableFuture<Response> first = sendBatch(nodeA, sessionId, 0, 100);
    runUntil("the first copy on the leader's disk", () -> getStatus(nodeA).durableOffset() == 1);

    CompletableFuture<Response> retry = sendBatch(nodeA, sessionId, 0, 100);
    cluster.runFor(ofSeconds(1));

    assertThat(List.of(first, retry)).noneMatch(CompletableFuture::isDone);
    stalled.forEach(SimulatedNode::resumeDisk);
    assertThat(cluster.awaitResult(retry)).isEqualTo(new SessionResponse.Appended(0));
    assertThat(producer.appendRecord()).isEqualTo(1);
  }

  @Test
  void answersRepeatedOpeningWithTheNumbersOfItsName() {
    var session = cluster.awaitResult(cluster.getClient().getAsyncClient().openSession(log, "import", ofSeconds(5)));
    cluster.awaitResult(session.append(0, 0, null, new byte[1], List.of()));
    var opening = new LogRequest.Control(logId, 77, "tester", new SessionCommand.OpenSession("import"), 1);

    Response first = callNode(nodeA, opening);

    assertThat(((SessionResponse.SessionOpened) first).numbers().findRun(0)).isPresent();
    assertThat(callNode(nodeA, opening)).isEqualTo(first);
  }

  @Test
  void returnsOriginalOffsetAfterRecordIsDeleted() {
    producer.appendRecord();
    long sessionId = openSession();
    cluster.awaitResult(sendBatch(nodeA, sessionId, 0, 100));
    deleteExistingEntries();
    losePowerAndRestartAll();
    long lastOffset = producer.appendRecord();

    Response retry = cluster.awaitResult(sendBatch(cluster.awaitLeader(logId), sessionId, 0, 100));

    assertThat(retry).isEqualTo(new SessionResponse.Appended(1));
    assertThat(producer.appendRecord()).isEqualTo(lastOffset + 1);
  }

  @Test
  void reportsUnknownOutcomeInsteadOfStoringRetryOfExpiredSession() {
    updateSettings(Map.of("segment-bytes", "2MiB"));
    MessageRule responses = dropAcknowledgements();
    CompletableFuture<Long> append = producer.startAppend();
    runUntil("the commit of the record", () -> responses.getMatchCount() == 1);
    SimulatedClient other = cluster.createClient(ClientOptions.builder());
    Stream.generate(() -> other.commitCommand(log, new SessionCommand.OpenSession(""))).limit(MAX_ANONYMOUS_SESSIONS)
        .toList()
        .forEach(cluster::awaitResult);

    responses.remove();
    cluster.getNetwork().resetConnections(client.getHostId(), nodeA.getNodeId());

    AppendException failure = catchThrowableOfType(AppendException.class, () -> cluster.awaitResult(append));
    assertThat(failure).hasMessageContaining("expired");
    assertThat(failure.isDefinitelyAbsent()).isFalse();
    assertThat(readRecords(nodeA, 0)).hasSize(1);
  }

  private MessageRule dropAcknowledgements() {
    return cluster.getNetwork().addRule(frame -> frame.message() instanceof SessionResponse.Appended);
  }
}
