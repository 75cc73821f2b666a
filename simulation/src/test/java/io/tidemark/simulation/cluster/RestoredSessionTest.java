package io.tidemark.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.client.AppendException;
import io.tidemark.client.internal.AsyncSession;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.message.Response;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** Sessions that outlive a restore of all nodes. */
@ParameterizedClass(name = "erasesMarkers={0}")
@ValueSource(booleans = {false, true})
class RestoredSessionTest extends RestoreScenario {
  @Test
  void expiresSessionsWhoseOpeningOrLastBatchWasDiscarded() {
    startCluster(5, 5);
    Response.LogLocation log = createLog("payments");
    AsyncSession earlier = awaitResult(cluster.client.getAsyncClient().openSession(log, "earlier", TIMEOUT));
    backUpNodes(FOUNDER_IDS);
    for (int index = 0; index < 50; index++) {
      awaitResult(earlier.append(null, new byte[1]));
    }
    AsyncSession later = awaitResult(cluster.client.getAsyncClient().openSession(log, "later", TIMEOUT));

    restoreBackups();
    // Reconnects to the leader. An attempt on a connection from before the power loss has an unknown outcome.
    appendValue(log, "new");

    for (AsyncSession session : List.of(earlier, later)) {
      assertThatThrownBy(() -> awaitResult(session.append(null, new byte[1]))).cause().isInstanceOfSatisfying(
          AppendException.class, failure -> assertThat(failure.getCode()).isEqualTo(ErrorCode.SESSION_EXPIRED));
    }
    assertThat(readValues(log)).containsExactly("new");
  }
}
