package io.tidemark.bench.fault;

import io.tidemark.bench.load.RunClock;
import io.tidemark.client.ClusterAdmin;
import java.io.IOException;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Restarts a node by the procedure in docs/guide/operations.md: drain, ok-to-stop, SIGTERM, start, wait-ready,
 * undrain.
 */
record PlannedRestart(ClusterAdmin admin, FaultInjector injector, RunClock clock, Consumer<String> notices) {
  /** The same as that of the {@code node} commands. */
  private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** Returns false if the load stopped first. In either case the node runs and is not drained afterwards. */
  boolean restartNode(int nodeId, long downtimeNanos) throws IOException, InterruptedException {
    notices.accept("draining node " + nodeId);
    admin.drainNode(nodeId);
    boolean isReady = false;
    if (waitUntil(() -> admin.listLedLogs(nodeId).isEmpty() && admin.checkStop(Set.of(nodeId)).isEmpty())) {
      notices.accept("stopping node " + nodeId);
      injector.terminateNode(nodeId);
      clock.waitUntil(clock.getNanos() + downtimeNanos);
      injector.restartNode(nodeId);
      notices.accept("node " + nodeId + " listens");
      isReady = waitUntil(() -> admin.getNode(nodeId).isUp() && admin.checkReadiness(nodeId).isEmpty());
    }
    admin.undrainNode(nodeId);
    return isReady;
  }

  private boolean waitUntil(BooleanSupplier condition) throws InterruptedException {
    while (!condition.getAsBoolean()) {
      if (!clock.waitUntil(clock.getNanos() + POLL_INTERVAL_NANOS)) {
        return false;
      }
    }
    return true;
  }
}
