package io.tidemark.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.internal.SubscriptionSpec;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;

class SubscriptionLimitTest extends Scenario {
  @Test
  void servesNoFurtherReaderWhileTheNodeHasNoHeapForItsSubscription() {
    producer.appendRecord();
    Semaphore permits = nodeE.getResources().getSubscriptionPermits();
    int permitCount = permits.drainPermits();

    CompletableFuture<?> records =
        client.readRecords(log, new SubscriptionSpec(0, false, false, nodeE.getNodeId(), "", TIMEOUT));
    cluster.runFor(OBSERVATION_TIME);
    assertThat(records).isNotDone();

    permits.release(permitCount);
    cluster.awaitResult(records);
    runUntil("the return of the permit", () -> permits.availablePermits() == permitCount);
  }
}
