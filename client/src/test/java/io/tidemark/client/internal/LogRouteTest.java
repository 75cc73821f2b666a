package io.tidemark.client.internal;

import static io.tidemark.client.internal.ScriptedCluster.LOCATION;
import static io.tidemark.client.internal.ScriptedCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.client.ClientOptions;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.message.Query;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class LogRouteTest {
  private final ScriptedCluster cluster = new ScriptedCluster();
  private final AsyncClient client = cluster.connectClient(ClientOptions.builder().build());

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  /** A known issue: {@link ClientContext} removes no route. */
  @Test
  void expectedToFailReleasesTheRouteOfADeletedLog() {
    LogRoute route = client.getContext().getRoute(LOCATION);
    var query = client.queryLog(LOCATION, new Query.GetOffsets(), TIMEOUT);

    cluster.takeRequest(0).refuse(ErrorCode.UNKNOWN_LOG);

    assertThat(ScriptedCluster.getFailure(query).getCode()).isEqualTo(ErrorCode.UNKNOWN_LOG);
    assertThatThrownBy(() -> assertThat(client.getContext().getRoute(LOCATION)).isNotSameAs(route))
        .isInstanceOf(AssertionError.class);
  }
}
