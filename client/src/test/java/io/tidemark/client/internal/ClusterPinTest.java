package io.tidemark.client.internal;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.ClientOptions;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.Handshake;
import io.tidemark.protocol.message.NodeRequest;
import io.tidemark.protocol.message.Response;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClusterPinTest {
  private final ScriptedCluster cluster = new ScriptedCluster();

  @BeforeEach
  void identifyNodes() {
    IntStream.rangeClosed(1, 5).forEach(nodeId -> setIdentity(nodeId, "production", "uuid-1", nodeId));
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @CsvSource({"staging,uuid-2", "production,uuid-2", "'',''"})
  void sendsNothingToOtherClusterAtBootstrapAddress(String clusterId, String clusterUuid) {
    for (int foreignId = 1; foreignId <= 5; foreignId++) {
      identifyNodes();
      setIdentity(foreignId, clusterId, clusterUuid, foreignId);
      AsyncClient client = cluster.connectClient(ClientOptions.DEFAULTS);

      Response response = callNode(client, foreignId);

      assertThat(((Failure) response).code()).isEqualTo(ErrorCode.UNREACHABLE);
      assertThat(callNode(client, foreignId % 5 + 1)).isEqualTo(Response.DONE);
    }
  }

  @Test
  void acceptsMemberThatHasNoUuidYet() {
    setIdentity(2, "production", "", 2);
    AsyncClient client = cluster.connectClient(ClientOptions.DEFAULTS);

    assertThat(List.of(callNode(client, 1), callNode(client, 2))).containsOnly(Response.DONE);
  }

  @Test
  void acceptsOnlyNodeThatAnswersUnlessClusterIsNamed() {
    IntStream.rangeClosed(2, 5).forEach(cluster::killNode);

    assertThat(callNode(cluster.connectClient(ClientOptions.DEFAULTS), 1)).isEqualTo(Response.DONE);
    assertThat(callNode(cluster.connectClient(ClientOptions.builder().clusterId("staging").build()), 1))
        .isInstanceOf(Failure.class);
  }

  @Test
  void sendsNothingToOtherNodeAtAddressOfExpectedOne() {
    setIdentity(5, "production", "uuid-1", 4);

    Response response = callNode(cluster.connectClient(ClientOptions.DEFAULTS), 5);

    assertThat(((Failure) response).message()).contains("it is node 4, not node 5");
  }

  private void setIdentity(int addressId, String clusterId, String clusterUuid, int nodeId) {
    cluster.setHandshake(addressId, new Handshake.Accepted(1, clusterId, clusterUuid, nodeId));
  }

  private Response callNode(AsyncClient client, int nodeId) {
    CompletableFuture<Response> result =
        client.callNode(ScriptedCluster.NODES.get(nodeId - 1), new NodeRequest.Ping(), ScriptedCluster.TIMEOUT);
    cluster.loop.advanceMillis(1);
    assertThat(result).isDone();
    return result.join();
  }
}
