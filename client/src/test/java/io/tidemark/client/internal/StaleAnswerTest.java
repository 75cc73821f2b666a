package io.tidemark.client.internal;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.ClientOptions;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.Response;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class StaleAnswerTest {
  private static final Response.LogLocation DELETED = new Response.LogLocation(3, "orders", ScriptedCluster.NODES, 1);
  private static final Failure DENIAL = Failure.of(ErrorCode.ACCESS_DENIED, "no grant").withUnconfirmedVersion(1);

  private final ScriptedCluster cluster = new ScriptedCluster();
  private final AsyncClient client = cluster.connectClient(ClientOptions.DEFAULTS);

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void prefersConfirmedLocationToUnconfirmedOne() {
    CompletableFuture<Response.LogLocation> result = resolveThroughStaleNode();
    cluster.takeRequests(0).get(2).answer(ScriptedCluster.LOCATION);

    assertThat(result).isCompletedWithValue(ScriptedCluster.LOCATION);
  }

  @Test
  void usesNewestCatalogWithoutMetadataMajority() {
    CompletableFuture<Response.LogLocation> result = resolveThroughStaleNode();
    cluster.takeRequests(0).forEach(request -> request.answer(
        request.getNodeId() == 2 ? ScriptedCluster.LOCATION.withUnconfirmedVersion(9)
            : DELETED.withUnconfirmedVersion(5)));

    assertThat(result).isCompletedWithValue(ScriptedCluster.LOCATION);
  }

  @Test
  void resolvesNoLogThatNewerCatalogLacks() {
    CompletableFuture<Response.LogLocation> result = resolveThroughStaleNode();
    cluster.takeRequests(0).forEach(request -> request.answer(request.getNodeId() == 2
        ? Failure.of(ErrorCode.REPLICA_UNAVAILABLE, "no such log").withUnconfirmedVersion(9)
        : DELETED.withUnconfirmedVersion(5)));
    cluster.loop.advanceMillis(ScriptedCluster.TIMEOUT.toMillis());

    assertThat(ScriptedCluster.getFailure(result).getCode()).isEqualTo(ErrorCode.NO_QUORUM);
  }

  @Test
  void asksAnotherNodeAfterUnconfirmedDenial() {
    CompletableFuture<Response.LogLocation> result = client.resolveLog("orders", ScriptedCluster.TIMEOUT);
    cluster.takeRequest(0).answer(DENIAL);
    cluster.takeRequest(0).answer(ScriptedCluster.LOCATION);

    assertThat(result).isCompletedWithValue(ScriptedCluster.LOCATION);
  }

  @Test
  void reportsUnconfirmedDenialOfEveryReachableNode() {
    cluster.killNode(1);
    cluster.killNode(2);
    cluster.killNode(3);
    CompletableFuture<Response.LogLocation> result = client.resolveLog("orders", ScriptedCluster.TIMEOUT);
    cluster.takeRequest(0).answer(DENIAL);
    cluster.takeRequest(0).answer(DENIAL);

    assertThat(ScriptedCluster.getFailure(result).getCode()).isEqualTo(ErrorCode.ACCESS_DENIED);
  }

  @Test
  void forgetsRefusalsOfRenewedCertificate() {
    cluster.setRefusingNodes(1, 2, 3, 4, 5);
    for (int attempt = 0; attempt < 5; attempt++) {
      CompletableFuture<?> refused = client.resolveLog("orders", ScriptedCluster.TIMEOUT);
      cluster.loop.advanceMillis(0);
      assertThat(ScriptedCluster.getFailure(refused).getCode()).isEqualTo(ErrorCode.UNAUTHENTICATED);
    }
    cluster.setRefusingNodes();
    client.resolveLog("orders", ScriptedCluster.TIMEOUT);
    ScriptedCluster.Request accepted = cluster.takeRequest(0);
    accepted.answer(ScriptedCluster.LOCATION);
    cluster.killNode(accepted.getNodeId());
    cluster.loop.advanceMillis(11_000);

    CompletableFuture<Response.LogLocation> result = client.resolveLog("orders", ScriptedCluster.TIMEOUT);
    cluster.takeRequest(0).answer(ScriptedCluster.LOCATION);

    assertThat(result).isCompletedWithValue(ScriptedCluster.LOCATION);
  }

  private CompletableFuture<Response.LogLocation> resolveThroughStaleNode() {
    CompletableFuture<Response.LogLocation> result = client.resolveLog("orders", ScriptedCluster.TIMEOUT);
    cluster.takeRequest(0).answer(DELETED.withUnconfirmedVersion(5));
    assertThat(result).isNotDone();
    return result;
  }
}
