package io.tidemark.faulttests.run;

import io.tidemark.client.ConsumerEvictedException;
import io.tidemark.client.ConsumerRegistration;
import io.tidemark.client.ReadOptions;
import io.tidemark.client.TidemarkException;
import io.tidemark.faulttests.history.Event;
import java.util.function.BooleanSupplier;

/**
 * Registers a consumer that never reads, and waits until the log or an operator evicts it. One in three is protected,
 * so the log has to refuse appends instead.
 */
final class LaggingConsumer extends TemporaryConsumer {
  private static final int MAX_GAP_MILLIS = 8_000;
  private static final int MAX_LAG_MILLIS = 20_000;
  private static final int POLL_MILLIS = 250;

  @Override
  void runConsumer(RecordingClient client, BooleanSupplier isRunning) throws InterruptedException {
    // The gap lets the floor follow the other consumers for a while.
    waitUntil(client, MAX_GAP_MILLIS, () -> !isRunning.getAsBoolean());
    String name = client.createId();
    registerConsumer(client, ConsumerRegistration.fromFloor(name).withEvictable(client.random.nextInt(3) > 0));
    if (!waitUntil(client, MAX_LAG_MILLIS, () -> !isRunning.getAsBoolean() || pollEviction(client, name))) {
      client.recordChange(() -> client.admin.evictConsumer(client.logName, name, "fault test"),
          (time, outcome) -> new Event.Release(time, name, Event.Decision.EVICTION, outcome));
      if (!isEvicted(client, name)) {
        client.history.writeEvent(
            new Event.Defect(client.history.measureInstant(), name + " could still read after its eviction"));
      }
    }
  }

  private static boolean isEvicted(RecordingClient client, String name) {
    try {
      client.client.openReader(client.logName, ReadOptions.fromCheckpoint(name)).close();
    } catch (ConsumerEvictedException e) {
      client.history.writeEvent(new Event.Evicted(client.history.measureInstant(), name, e.getDecisionId()));
      return true;
    }
    return false;
  }

  private static boolean pollEviction(RecordingClient client, String name) {
    try {
      return isEvicted(client, name);
    } catch (TidemarkException e) {
      client.recordFailure(e);
      return false;
    }
  }

  private static boolean waitUntil(RecordingClient client, int maxMillis, BooleanSupplier condition)
      throws InterruptedException {
    long endMicros = client.history.getTimeMicros() + 1_000L * client.random.nextInt(maxMillis);
    while (client.history.getTimeMicros() < endMicros) {
      if (condition.getAsBoolean()) {
        return true;
      }
      Thread.sleep(POLL_MILLIS);
    }
    return false;
  }
}
