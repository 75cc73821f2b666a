package io.tidemark.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.internal.Failures;
import io.tidemark.client.internal.SubscriptionSpec;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.message.ConsumerCommand;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.PolicyCommand;
import io.tidemark.protocol.message.Query;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.message.RetentionResponse;
import io.tidemark.protocol.model.RetentionExplanation;
import io.tidemark.simulation.cluster.SimulatedCluster;
import io.tidemark.simulation.cluster.SimulatedProxy;
import io.tidemark.simulation.runtime.SimulatedObjectStore;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An operation that fails because of the archive says so, and blames no replica. */
class ArchiveFailureMessageTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(8);
  private static final int RECORD_COUNT = 12;

  private final SimulatedCluster cluster =
      SimulatedCluster.builder().nodeCount(3).seed(1).nodeSetting("archive-roots", SimulatedObjectStore.URI).start();
  private final Response.LogLocation log = cluster.createLog("orders",
      Map.of("archive-uri", SimulatedObjectStore.URI, "archive-interval", "200ms", "max-bytes", "8MiB",
          "segment-bytes", "16KiB", "retain-bytes", "32KiB", "snapshot-policy", "position"));

  @BeforeEach
  void archiveRecords() {
    var session = cluster.awaitResult(cluster.getClient().openSession(log, ""));
    for (int index = 0; index < RECORD_COUNT; index++) {
      cluster.awaitResult(session.append(index + " ".repeat(20_000)));
      cluster.runFor(Duration.ofMillis(500));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readNamesAnUnavailableStoreAndSucceedsOnceItReturns(boolean usesProxy) {
    SubscriptionSpec spec = createSpec(usesProxy);
    cluster.getObjectStore().setFailureProbability(1);

    Failure failure = awaitFailure(cluster.getClient().readRecords(log, spec));

    assertThat(failure.code()).isEqualTo(ErrorCode.UNREACHABLE);
    assertThat(failure.message()).contains("the archive did not answer").doesNotContain("majority");
    cluster.getObjectStore().setFailureProbability(0);
    assertThat(cluster.awaitResult(cluster.getClient().readRecords(log, spec))).hasSize(RECORD_COUNT);
  }

  @Test
  void readThroughAProxyNamesAMissingObject() {
    SubscriptionSpec spec = createSpec(true);
    cluster.getObjectStore().getObjects().keySet().removeIf(key -> key.contains("/entries/"));

    Failure failure = awaitFailure(cluster.getClient().readRecords(log, spec));

    assertThat(failure.code()).isEqualTo(ErrorCode.CORRUPT_DATA);
    assertThat(failure.message()).contains("/entries/");
  }

  @Test
  void deletionNamesTheArchiveForWhichItWaits() {
    cluster.getObjectStore().setFailureProbability(1);

    Failure failure = awaitFailure(cluster.getClient().getAsyncClient().deleteLog(log, TIMEOUT));

    assertThat(failure.message()).contains("the archive did not answer").doesNotContain("majority");
  }

  @Test
  void commandThatStopsArchivingFirstCutsTheRecordsThatOnlyTheArchiveHas() {
    cluster.awaitResult(
        cluster.getClient().commitCommand(log, new ConsumerCommand.RegisterConsumer("audit", 0, false, "", "")));
    assertThat(explainRetention().holders().getFirst().commands()).as("the consumer prevents the cut").isEmpty();
    cluster.awaitResult(cluster.getClient().commitCommand(log, new ConsumerCommand.UnregisterConsumer("audit")));

    long offset = explainRetention().archive().orElseThrow().localFloorOffset();
    assertThat(explainRetention().holders().getFirst().commands()).containsExactly(
        "tidemark retention trim orders --to " + offset + " && tidemark log update orders --set archive-uri=");
    cluster.awaitResult(cluster.getClient().commitCommand(log, new PolicyCommand.Trim(offset)));
    cluster.awaitResult(
        cluster.getClient().commitCommand(log, new PolicyCommand.UpdateSettings(Map.of("archive-uri", ""))));
    assertThat(explainRetention().archive()).isEmpty();
  }

  private RetentionExplanation explainRetention() {
    return ((RetentionResponse.Explanation) cluster
        .awaitResult(cluster.getClient().queryLog(log, new Query.ExplainRetention()))).explanation();
  }

  private SubscriptionSpec createSpec(boolean usesProxy) {
    var spec = new SubscriptionSpec(0, false, false, 0, "", TIMEOUT);
    SimulatedProxy proxy = cluster.addProxy("a", "16MiB");
    cluster.runFor(Duration.ofSeconds(2));
    return spec.withProxy(Optional.of(proxy.getAddress()).filter(_ -> usesProxy));
  }

  private Failure awaitFailure(CompletableFuture<?> result) {
    cluster.runUntil("the failure", result::isDone, TIMEOUT.multipliedBy(3));
    return Failures.unwrapFailure(result.exceptionNow());
  }
}
