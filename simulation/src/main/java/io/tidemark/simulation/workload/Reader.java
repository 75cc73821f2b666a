package io.tidemark.simulation.workload;

import io.tidemark.client.internal.SubscriptionSpec;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.Query;
import io.tidemark.protocol.model.NodeInfo;
import io.tidemark.simulation.cluster.SimulatedProxy;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** Queries the end of the log and reads from any offset and replica, at times too slowly for its credit. */
final class Reader extends Actor {
  Reader(WorkloadContext context) {
    super(context);
  }

  @Override
  void start() {
    if (random.nextBoolean()) {
      // A client would avoid the replicas that are cut off, which are the ones that could give a stale answer.
      NodeInfo node = random.drawElement(context.cluster().getNodes()).getInfo();
      client.getAsyncClient().callNode(node, new LogRequest.Inspect(context.log().logId(), new Query.GetOffsets()),
          Duration.ofSeconds(1));
      scheduleStep(this::start);
      return;
    }
    long fromOffset = random.drawElement(List.of(context.drawOffset(), context.drawOffset(), LogRequest.FROM_FLOOR,
        LogRequest.FROM_END));
    int nodeId = random.nextBoolean() ? 0 : random.drawElement(context.cluster().getNodes()).getNodeId();
    SubscriptionSpec spec = new SubscriptionSpec(fromOffset, random.nextBoolean(), random.drawChance(0.2), nodeId, "",
        Duration.ofSeconds(1));
    List<SimulatedProxy> proxies = context.cluster().getProxies();
    if (nodeId == 0 && !proxies.isEmpty() && random.drawChance(0.7)) {
      spec = spec.withProxy(Optional.of(random.drawElement(proxies).getAddress()));
    }
    CheckedSubscription subscription = new CheckedSubscription(this, spec);
    scheduleStep(5 * context.parameters().maxPauseNanos(), () -> {
      subscription.close();
      start();
    });
  }
}
