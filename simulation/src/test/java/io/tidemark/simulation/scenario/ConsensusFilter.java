package io.tidemark.simulation.scenario;

import io.tidemark.protocol.message.ConsensusMessage;
import io.tidemark.simulation.cluster.SimulatedNode;
import io.tidemark.simulation.network.Envelope;
import io.tidemark.simulation.network.MessageRule;
import io.tidemark.simulation.network.SimulatedNetwork;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Takes one log's consensus messages out of the network. Clients and the metadata log stay connected, so that an
 * emptied node still learns of the log, and no message arrives late unless the test delivers it.
 */
final class ConsensusFilter {
  private final SimulatedNetwork network;
  private final long logId;
  private final List<MessageRule> rules = new ArrayList<>();
  private List<List<SimulatedNode>> groups = List.of();
  private @Nullable SimulatedNode candidate;

  ConsensusFilter(SimulatedNetwork network, long logId) {
    this.network = network;
    this.logId = logId;
    network.addRule(this::isBlocked);
  }

  /** Replaces the partition by one between {@code side} and the other nodes. */
  void isolateNodes(SimulatedNode... side) {
    groups = List.of(List.of(side));
  }

  /** Replaces the partition by one between each of {@code newGroups} and all other nodes. */
  void isolateGroups(List<List<SimulatedNode>> newGroups) {
    groups = newGroups;
  }

  void removePartition() {
    groups = List.of();
  }

  void allowCampaignsOnlyBy(SimulatedNode node) {
    candidate = node;
  }

  /** Holds the messages of a type that the partition lets through and {@code predicate} selects. */
  MessageRule holdMessages(Class<? extends ConsensusMessage> type, Predicate<Envelope> predicate) {
    rules.add(network.addRule(frame -> frame.findConsensusBody(logId, type).isPresent() && predicate.test(frame)));
    return rules.getLast();
  }

  MessageRule holdMessagesTo(SimulatedNode receiver, Class<? extends ConsensusMessage> type) {
    return holdMessages(type, frame -> frame.receiverId() == receiver.getNodeId());
  }

  MessageRule holdMessagesFrom(SimulatedNode sender, Class<? extends ConsensusMessage> type) {
    return holdMessages(type, frame -> frame.senderId() == sender.getNodeId());
  }

  void removeAllRules() {
    rules.forEach(MessageRule::remove);
    removePartition();
    candidate = null;
  }

  private boolean isBlocked(Envelope frame) {
    ConsensusMessage body = frame.findConsensusBody(logId, ConsensusMessage.class).orElse(null);
    if (body instanceof ConsensusMessage.PreVoteRequest && candidate != null
        && candidate.getNodeId() != frame.senderId()) {
      return true;
    }
    return body != null && groups.stream()
        .anyMatch(group -> containsNode(group, frame.senderId()) != containsNode(group, frame.receiverId()));
  }

  private static boolean containsNode(List<SimulatedNode> group, int nodeId) {
    return group.stream().anyMatch(node -> node.getNodeId() == nodeId);
  }
}
