package io.tidemark.simulation.workload;

import io.tidemark.simulation.cluster.SimulatedProxy;
import io.tidemark.simulation.network.SimulatedNetwork;

/** Kills, pauses and partitions one read proxy, and undoes each fault after a while. */
final class ProxyOperator extends Actor {
  private final SimulatedProxy proxy;
  private final long maxFaultNanos;

  ProxyOperator(WorkloadContext context, SimulatedProxy proxy) {
    super(context);
    this.proxy = proxy;
    maxFaultNanos = random.drawNanos(50, 4000);
  }

  @Override
  void start() {
    proxy.start();
    SimulatedNetwork network = context.cluster().getNetwork();
    context.cluster().getNodes().forEach(node -> network.restoreLink(node.getNodeId(), proxy.getHostId()));
    scheduleStep(random.drawNanos(500, 4000), this::injectFault);
  }

  private void injectFault() {
    switch (random.nextInt(3)) {
      case 0 -> proxy.kill(random.nextBoolean());
      case 1 -> proxy.pause();
      default -> context.cluster().getNodes().stream().filter(_ -> random.drawChance(0.8))
          .forEach(node -> context.cluster().getNetwork().cutLink(node.getNodeId(), proxy.getHostId()));
    }
    scheduleStep(maxFaultNanos, this::start);
  }
}
