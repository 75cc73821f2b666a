package io.tidemark.simulation.workload;

import io.tidemark.protocol.message.AccessChange;
import io.tidemark.protocol.message.AccessRequest;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.Quota;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Keeps changing the quota of one user, from far below the size of a record to none. */
final class QuotaOperator extends Actor {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final long MAX_PAUSE_NANOS = 1_500_000_000;

  private final String user;

  QuotaOperator(WorkloadContext context, String user) {
    super(context);
    this.user = user;
  }

  @Override
  void start() {
    continueAfter(setQuota(new Quota(user, drawRate(), drawRate(), Quota.UNLIMITED)),
        _ -> scheduleStep(MAX_PAUSE_NANOS, this::start));
  }

  /** Lets the user's backlog end before the recovery is checked. */
  void removeQuota() {
    client.getAsyncClient().getEventLoop().execute(() -> setQuota(Quota.createUnlimited(user)));
  }

  private CompletableFuture<Response> setQuota(Quota quota) {
    return client.getAsyncClient()
        .callAnyNode(new AccessRequest.ChangeAccess(random.nextLong() | 1, AccessChange.SetQuota.of(quota)), TIMEOUT);
  }

  private long drawRate() {
    return random.drawChance(0.2) ? Quota.UNLIMITED : random.drawLogUniform(50, 100_000);
  }
}
