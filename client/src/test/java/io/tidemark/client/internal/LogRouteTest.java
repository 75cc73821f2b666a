package io.tidemark.client.internal;

import static io.tidemark.client.internal.ScriptedCluster.LOCATION;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.ClientOptions;
import io.tidemark.protocol.message.Response;
import java.lang.ref.WeakReference;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class LogRouteTest {
  private final ScriptedCluster cluster = new ScriptedCluster();
  private final AsyncClient client = cluster.connectClient(ClientOptions.builder().build());

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void releasesAnOldRouteUnlessItIsHeld() {
    LogRoute held = getRoute(1);
    WeakReference<LogRoute> unused = new WeakReference<>(getRoute(2));

    for (int index = 0; index < RouteTable.MAX_RETAINED_COUNT; index++) {
      getRoute(3 + index);
    }
    System.gc();

    assertThat(unused.get()).isNull();
    assertThat(getRoute(1)).isSameAs(held);
  }

  private LogRoute getRoute(long logId) {
    return client.getContext().getRoute(new Response.LogLocation(logId, "log-" + logId, LOCATION.replicas(), 0,
        LOCATION.readReplicaIds(), LOCATION.placementVersion(), 0, 0));
  }
}
