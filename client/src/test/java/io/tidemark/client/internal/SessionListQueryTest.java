package io.tidemark.client.internal;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.ClientOptions;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.Query;
import io.tidemark.protocol.message.Response;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SessionListQueryTest {
  @ParameterizedTest
  @CsvSource({"true, UNSUPPORTED_VERSION", "false, NO_QUORUM"})
  void namesTheUpgradeOnlyIfAnOlderNodeAnswers(boolean isOlderNode, ErrorCode expectedCode) {
    var cluster = new ScriptedCluster();
    CompletableFuture<Response> result = SessionListQuery.queryPage(cluster.connectClient(ClientOptions.DEFAULTS),
        ScriptedCluster.LOCATION, "", Duration.ofSeconds(1));

    for (int step = 0; step < 100; step++) {
      for (ScriptedCluster.Request request : cluster.takeLogRequests(50)) {
        if (isOlderNode && request.message() instanceof LogRequest.Inspect inspect
            && inspect.query() instanceof Query.GetOffsets) {
          request.answer(new Response.Offsets(0, 0));
        } else {
          request.refuse(ErrorCode.REPLICA_UNAVAILABLE);
        }
      }
    }

    assertThat(ScriptedCluster.getFailure(result).getCode()).isEqualTo(expectedCode);
    cluster.close();
  }
}
