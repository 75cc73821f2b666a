package io.tidemark.client.internal;

import static io.tidemark.client.internal.ScriptedCluster.LOCATION;
import static io.tidemark.client.internal.ScriptedCluster.TIMEOUT;
import static io.tidemark.client.internal.ScriptedCluster.getFailure;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.client.ClientOptions;
import io.tidemark.client.LogStatus;
import io.tidemark.client.internal.ScriptedCluster.Request;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.message.ConsumerCommand;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.PolicyCommand;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.ConsumerInfo;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class AsyncClientTest {
  private static final ConsumerInfo CONSUMER = new ConsumerInfo("indexer", ConsumerInfo.State.REGISTERED, 0, 6, false,
      "", "", 0, 0, 0, 0);

  private final ScriptedCluster cluster = new ScriptedCluster();
  private final AsyncClient client = cluster.connectClient(ClientOptions.DEFAULTS);

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void keepsTheTokenOfACommandAcrossLeaders() {
    CompletableFuture<Response> result = client.commitCommand(LOCATION, new PolicyCommand.Trim(5), TIMEOUT);
    Request first = cluster.takeRequest(0);
    cluster.electLeader(4);
    first.refuse(ErrorCode.NOT_LEADER);
    Request second = cluster.takeRequest(25);
    second.answer(Response.DONE);

    assertThat(((LogRequest.Control) first.message()).token()).isNotZero();
    assertThat(second.message()).isEqualTo(first.message());
    assertThat(second.getNodeId()).isEqualTo(4);
    assertThat(result).isCompletedWithValue(Response.DONE);
  }

  @Test
  void reportsARefusalAfterAnUnansweredAttemptAsUnknown() {
    CompletableFuture<Response> result = client.commitCommand(LOCATION, new PolicyCommand.Trim(5), TIMEOUT);
    cluster.takeRequest(0);
    cluster.electLeader(4);
    cluster.killNode(1);
    cluster.takeRequest(100).refuse(ErrorCode.DISK_FULL);

    assertThat(getFailure(result).getCode()).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
  }

  @Test
  void reportsARememberedRefusalAfterAnUnansweredAttempt() {
    CompletableFuture<Response> result = client.commitCommand(LOCATION, new PolicyCommand.Trim(5), TIMEOUT);
    cluster.takeRequest(0).refuse(ErrorCode.NOT_LEADER);
    cluster.takeRequest(100).answer(Failure.of(ErrorCode.INVALID_ARGUMENT, "refused").toConclusive());

    assertThat(getFailure(result).getCode()).isEqualTo(ErrorCode.INVALID_ARGUMENT);
  }

  @Test
  void repeatsAnExpiredCommandOnlyIfNoAttemptCanHaveTakenEffect() {
    Failure expiry = Failure.of(ErrorCode.OUTCOME_UNKNOWN, "expired").toConclusive();
    CompletableFuture<Response> result = client.commitCommand(LOCATION, new PolicyCommand.Trim(5), TIMEOUT);
    cluster.takeRequest(0).answer(expiry);
    cluster.takeRequest(100).refuse(ErrorCode.NOT_LEADER);
    cluster.takeRequest(100).answer(expiry);

    assertThat(getFailure(result).getCode()).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
  }

  @Test
  void timesOutAnUnansweredCommandAsUnknown() {
    CompletableFuture<Response> result = client.commitCommand(LOCATION, new PolicyCommand.Trim(5), TIMEOUT);
    assertThat(cluster.takeLogRequests(TIMEOUT.toMillis())).hasSize(1);
    assertThat(getFailure(result).getCode()).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
  }

  @Test
  void neverSendsACommandWithoutALeaderAndTimesOutAsNoQuorum() {
    cluster.electLeader(0);
    CompletableFuture<Response> result = client.commitCommand(LOCATION, new PolicyCommand.Trim(5), TIMEOUT);
    assertThat(cluster.takeLogRequests(TIMEOUT.toMillis())).isEmpty();
    assertThat(getFailure(result).getCode()).isEqualTo(ErrorCode.NO_QUORUM);
  }

  @Test
  void timesOutAsUnreachableIfNoNodeAnswers() {
    IntStream.rangeClosed(1, 5).forEach(cluster::killNode);
    CompletableFuture<?> result = client.createLog("orders", Map.of(), TIMEOUT);
    cluster.loop.advanceMillis(TIMEOUT.toMillis());
    assertThat(getFailure(result).getCode()).isEqualTo(ErrorCode.UNREACHABLE);
  }

  @Test
  void passesOverKilledAndPausedBootstrapNodesAndRemembersTheOneThatAnswered() {
    IntStream.rangeClosed(1, 3).forEach(cluster::killNode);
    cluster.pauseNode(4);
    CompletableFuture<Response.LogLocation> result = client.resolveLog("orders", TIMEOUT);
    cluster.takeRequest(800).answer(LOCATION);
    assertThat(result).isCompletedWithValue(LOCATION);

    cluster.loop.advanceMillis(60_000);
    client.resolveLog("orders", TIMEOUT);
    assertThat(cluster.takeRequest(0).getNodeId()).isEqualTo(5);
  }

  @Test
  void doesNotFollowANameToALogThatWasCreatedAgain() {
    cluster.electLeader(0);
    client.commitCommand(LOCATION, new PolicyCommand.Trim(5), TIMEOUT);
    cluster.takeRequest(1100).answer(new Response.LogLocation(8, "orders", ScriptedCluster.NODES, 2));
    cluster.electLeader(2);

    assertThat(cluster.takeLogRequests(1100)).extracting(request -> ((LogRequest) request.message()).logId())
        .containsExactly(LOCATION.logId());
  }

  @Test
  void failsUnfinishedAndLaterCallsWhenClosed() {
    CompletableFuture<?> query = client.resolveLog("orders", TIMEOUT);
    CompletableFuture<?> command = client.commitCommand(LOCATION, new PolicyCommand.Trim(5), TIMEOUT);
    assertThat(cluster.takeRequests(0)).hasSize(2);

    client.close();
    cluster.loop.advanceMillis(0);

    assertThat(getFailure(query).getCode()).isEqualTo(ErrorCode.CLOSED);
    assertThat(getFailure(command).getCode()).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
    assertThat(getFailure(client.resolveLog("orders", TIMEOUT)).getCode()).isEqualTo(ErrorCode.CLOSED);
  }

  @Test
  void keepsOneCheckpointInFlightAndMergesNewerOnes() {
    CheckpointWriter writer = new CheckpointWriter(client, LOCATION, CONSUMER);
    writer.commitCheckpoint(10);
    CompletableFuture<Long> merged = writer.commitCheckpoint(20);
    writer.commitCheckpoint(30);
    assertThatThrownBy(() -> writer.commitCheckpoint(29)).isInstanceOf(IllegalArgumentException.class);
    cluster.takeRequest(100).answer(Response.DONE);
    assertThat(merged).isNotDone();

    Request request = cluster.takeRequest(0);
    request.answer(Response.DONE);

    assertThat(request.message()).isEqualTo(new LogRequest.Control(LOCATION.logId(), 0,
        ClientOptions.DEFAULTS.getActor(), new ConsumerCommand.Checkpoint("indexer", 6, 30)));
    assertThat(merged).isCompletedWithValue(30L);
  }

  @Test
  void givesATokenToACheckpointThatNoEpochProtectsFromARewind() {
    client.commitCommand(LOCATION, new ConsumerCommand.Checkpoint("indexer", ConsumerCommand.Checkpoint.ANY_EPOCH, 5),
        TIMEOUT);
    assertThat(((LogRequest.Control) cluster.takeRequest(0).message()).token()).isNotZero();
  }

  @Test
  void remembersThatAConsumerInstanceIsFenced() {
    CheckpointWriter writer = new CheckpointWriter(client, LOCATION, CONSUMER);
    writer.commitCheckpoint(10);
    cluster.takeRequest(0).refuse(ErrorCode.CONSUMER_FENCED);

    assertThat(writer.getRevocation().getCode()).isEqualTo(ErrorCode.CONSUMER_FENCED);
    assertThat(writer.getCommittedOffset()).isZero();
  }

  @Test
  void confirmedStatusIsNeverBelowTheBarrier() {
    cluster.pauseNode(1);
    CompletableFuture<LogStatus> result = LogStatusQuery.getStatus(client, LOCATION);
    cluster.takeRequest(0).answer(new Response.Offsets(3, 99));
    cluster.loop.advanceMillis(500);

    LogStatus status = result.getNow(null);
    assertThat(status).isEqualTo(new LogStatus(7, "orders", true, 1, 1, 99, 99, 3, status.replicas()));
    assertThat(status.replicas()).extracting(replica -> replica.status().isPresent())
        .containsExactly(false, true, true, true, true);
  }

  @Test
  void statusWithoutAMajorityHasTheReportsAndNoLeader() {
    CompletableFuture<LogStatus> result = LogStatusQuery.getStatus(client, LOCATION);
    cluster.loop.advanceMillis(3000);

    LogStatus status = result.getNow(null);
    assertThat(status).isEqualTo(new LogStatus(7, "orders", false, 0, 1, 10, 10, 0, status.replicas()));
    assertThat(status.replicas()).hasSize(5).allMatch(replica -> replica.status().isPresent());
  }
}
