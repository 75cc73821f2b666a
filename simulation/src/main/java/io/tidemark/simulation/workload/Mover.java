package io.tidemark.simulation.workload;

import io.tidemark.core.log.LogDescriptor;
import io.tidemark.protocol.message.NodeRequest;
import io.tidemark.protocol.message.Query;
import io.tidemark.protocol.model.Membership;
import io.tidemark.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Replaces voters, and adds and removes read replicas, without waiting for the previous move to end. */
final class Mover extends Actor {
  private static final int MIN_VOTER_COUNT = 5;

  private final long maxIntervalNanos;
  private final double metadataProbability;

  Mover(WorkloadContext context) {
    super(context);
    maxIntervalNanos = random.drawNanos(100, 2500);
    metadataProbability = random.drawElement(List.of(0.0, 0.0, 0.3));
  }

  @Override
  void start() {
    long logId = random.drawChance(metadataProbability) ? LogDescriptor.METADATA_LOG_ID : context.log().logId();
    Membership membership = context.cluster().getCommittedLog(logId).getMembership();
    List<Integer> voters = random.drawChance(0.75) ? drawVoters(membership) : List.of();
    List<Integer> others = listNodesOutside(voters.isEmpty() ? membership.targetVoters() : voters);
    List<Integer> added = random.drawElements(others, random.nextInt(Math.min(2, others.size()) + 1));
    List<Integer> removed = membership.readReplicas().stream().filter(_ -> random.drawChance(0.3)).toList();
    Duration timeout = Duration.ofSeconds(1);
    client.handleOutcome(client.getAsyncClient()
        .callAnyNode(new NodeRequest.ChangeReplicas(logId, voters, added, removed, "mover"), timeout), _ -> {},
        _ -> {});
    // Otherwise the clients would never try a new read replica while a voter answers.
    client.handleOutcome(client.getAsyncClient().resolveLog(context.log().name(), timeout),
        location -> random.drawElement(context.cluster().getClients()).queryLog(location, new Query.GetOffsets()),
        _ -> {});
    scheduleStep(maxIntervalNanos, this::start);
  }

  /** Replaces up to all voters that can be replaced, often the leader, and at times changes their number. */
  private List<Integer> drawVoters(Membership membership) {
    List<Integer> candidates = listNodesOutside(membership.voters());
    List<Integer> voters = new ArrayList<>(random.drawElements(candidates, random.nextInt(candidates.size() + 1)));
    int voterCount = random.drawChance(0.8)
        ? MIN_VOTER_COUNT
        : random.nextInt(MIN_VOTER_COUNT, Membership.MAX_VOTER_COUNT + 1);
    voters.addAll(random.drawElements(membership.voters(), membership.voters().size()));
    return voters.stream().limit(voterCount).sorted().toList();
  }

  private List<Integer> listNodesOutside(List<Integer> nodeIds) {
    return context.cluster().getNodes().stream().map(SimulatedNode::getNodeId)
        .filter(nodeId -> !nodeIds.contains(nodeId)).toList();
  }
}
