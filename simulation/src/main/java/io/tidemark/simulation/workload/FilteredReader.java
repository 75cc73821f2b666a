package io.tidemark.simulation.workload;

import io.tidemark.protocol.model.RecordFilter;
import io.tidemark.simulation.invariant.ConditionsHold;
import java.nio.charset.StandardCharsets;

/** Follows the log from random offsets, with a filter by key prefix or by shard. */
final class FilteredReader extends Actor {
  private static final RecordFilter PREFIX_FILTER =
      RecordFilter.ALL.withKeyPrefix((ConditionsHold.KEY_PREFIX + "key-1").getBytes(StandardCharsets.UTF_8));

  FilteredReader(WorkloadContext context) {
    super(context);
  }

  @Override
  void start() {
    RecordFilter filter = random.drawChance(0.5) ? PREFIX_FILTER : RecordFilter.ALL.withShard(random.nextInt(3), 3);
    scheduleRestart(new FilteredSubscription(this, filter, context.drawOffset(), _ -> {}));
  }

  private void scheduleRestart(FilteredSubscription subscription) {
    scheduleStep(() -> {
      if (subscription.hasFailed() || random.drawChance(0.1)) {
        subscription.close();
        start();
      } else {
        scheduleRestart(subscription);
      }
    });
  }
}
