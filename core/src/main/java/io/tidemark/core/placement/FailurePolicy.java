package io.tidemark.core.placement;

import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Decides when a node that is down counts as failed, so that its replicas are replaced. The outage of a rack is usually
 * one of power or network and leaves the disks intact, so its nodes get a longer delay.
 */
public final class FailurePolicy {
  /** A member of the cluster; {@code downSinceMillis} is 0 while it is up. */
  public record Liveness(int nodeId, String rack, long downSinceMillis) {}

  private final long repairDelayMillis;
  private final long rackRepairDelayMillis;
  /** When each rack was last seen in an outage. Its nodes return one by one, and the last must not count as failed. */
  private final Map<String, Long> outageMillisByRack = new HashMap<>();

  public FailurePolicy(Duration repairDelay, Duration rackRepairDelay) {
    repairDelayMillis = repairDelay.toMillis();
    rackRepairDelayMillis = Math.max(repairDelayMillis, rackRepairDelay.toMillis());
  }

  /** Returns when the rack was last seen in an outage, or 0. */
  public long getOutageMillis(String rack) {
    return outageMillisByRack.getOrDefault(rack, 0L);
  }

  /** Takes over what an earlier controller has seen. */
  public void recordOutage(String rack, long outageMillis) {
    outageMillisByRack.merge(rack, outageMillis, Math::max);
  }

  /** Returns, for each node that is down, the time from which it counts as failed. */
  public Map<Integer, Long> computeFailureTimes(Collection<Liveness> nodes, long nowMillis) {
    Map<Integer, Long> failureMillisByNodeId = new TreeMap<>();
    nodes.stream().collect(Collectors.groupingBy(Liveness::rack)).forEach((rack, members) -> {
      List<Liveness> downNodes = members.stream().filter(node -> node.downSinceMillis() != 0).toList();
      boolean isOutage = downNodes.size() >= 2 && 2 * downNodes.size() > members.size();
      if (isOutage) {
        outageMillisByRack.put(rack, nowMillis);
      }
      for (Liveness node : downNodes) {
        long latestMillis = node.downSinceMillis() + rackRepairDelayMillis;
        long startMillis = Math.max(node.downSinceMillis(), getOutageMillis(rack));
        failureMillisByNodeId.put(node.nodeId(),
            isOutage ? latestMillis : Math.min(latestMillis, startMillis + repairDelayMillis));
      }
    });
    return failureMillisByNodeId;
  }
}
