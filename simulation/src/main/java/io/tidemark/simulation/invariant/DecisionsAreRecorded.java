package io.tidemark.simulation.invariant;

import io.tidemark.protocol.model.Decision;
import io.tidemark.protocol.model.DecisionChain;
import java.util.List;
import java.util.Optional;

/** Every cut, eviction and unregistration has a decision record, and the records form one hash chain. */
final class DecisionsAreRecorded extends Invariant {
  @Override
  void onRetentionChanged(CommittedLog log, RetentionView previous, RetentionView current, List<Decision> decisions) {
    List<Decision> all = log.getDecisions();
    require(all.size() == current.decisionCount(), "%s decisions were seen for %s", all.size(), current);
    if (!decisions.isEmpty()) {
      Optional<?> defect = DecisionChain.findDefect(all.subList(Math.max(0, all.size() - decisions.size() - 1),
          all.size()));
      require(defect.isEmpty(), "the chain of decisions has a defect: %s", defect);
    }
    long floorOffset = previous.floorOffset();
    for (Decision decision : decisions) {
      if (decision.type() == Decision.Type.FLOOR_ADVANCE && decision.previousFloorOffset() == floorOffset) {
        floorOffset = decision.floorOffset();
      }
    }
    require(floorOffset == current.floorOffset(), "the floor moved from %s to %s, but the decisions are %s",
        previous.floorOffset(), current.floorOffset(), decisions);
    for (RetentionView.ConsumerView consumer : previous.consumers()) {
      Optional<RetentionView.ConsumerView> later = current.findConsumer(consumer.name());
      if (later.isEmpty()) {
        requireDecision(decisions, Decision.Type.UNREGISTRATION, consumer);
      } else if (consumer.isRegistered() && !later.get().isRegistered()) {
        requireDecision(decisions, Decision.Type.EVICTION, consumer);
      }
    }
  }

  private void requireDecision(List<Decision> decisions, Decision.Type type, RetentionView.ConsumerView consumer) {
    require(decisions.stream().anyMatch(found -> found.type() == type && found.subject().equals(consumer.name())),
        "%s lost its hold on the floor without a decision of type %s", consumer, type);
  }
}
