package io.tidemark.simulation.workload;

import io.tidemark.client.internal.SubscriptionSpec;
import io.tidemark.protocol.message.LogRequest;
import java.util.ArrayList;
import java.util.List;

/** Subscriptions of one client that fetch blocks, and therefore share them. One at a time is replaced. */
final class SharingReaders extends Actor {
  private static final int MAX_SUBSCRIPTION_COUNT = 4;

  private final List<CheckedSubscription> subscriptions = new ArrayList<>();

  SharingReaders(WorkloadContext context) {
    super(context);
  }

  @Override
  void start() {
    if (subscriptions.size() == MAX_SUBSCRIPTION_COUNT) {
      subscriptions.remove(random.nextInt(MAX_SUBSCRIPTION_COUNT)).close();
    }
    long fromOffset = random.nextBoolean() ? LogRequest.FROM_END : context.drawOffset();
    subscriptions.add(new CheckedSubscription(this, SubscriptionSpec.followFrom(fromOffset), 1));
    scheduleStep(random.drawNanos(50, 2000), this::start);
  }
}
