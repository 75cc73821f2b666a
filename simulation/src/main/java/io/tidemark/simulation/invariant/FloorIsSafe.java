package io.tidemark.simulation.invariant;

import io.tidemark.protocol.model.Decision;
import java.util.List;

/** The floor passes no registered checkpoint, and a snapshot of each required kind covers it. */
final class FloorIsSafe extends Invariant {
  @Override
  void onRetentionChanged(CommittedLog log, RetentionView previous, RetentionView current, List<Decision> decisions) {
    long floorOffset = current.floorOffset();
    require(floorOffset >= previous.floorOffset(), "the floor fell from %s to %s", previous.floorOffset(), floorOffset);
    require(floorOffset == log.getFirstOffset()
        || current.snapshots().stream().anyMatch(snapshot -> snapshot.offset() >= floorOffset),
        "no snapshot covers the floor in %s", current);
    for (RetentionView.ConsumerView consumer : current.consumers()) {
      require(!consumer.isRegistered() || consumer.checkpointOffset() >= floorOffset, "the floor %s is above %s",
          floorOffset, consumer);
      previous.findConsumer(consumer.name()).filter(earlier -> earlier.epoch() == consumer.epoch())
          .ifPresent(earlier -> {
            require(earlier.checkpointOffset() <= consumer.checkpointOffset(), "%s moved back to %s without a rewind",
                earlier, consumer);
            if (consumer.isRegistered() && !consumer.snapshotKind().isEmpty()) {
              requireKindCoversCut(previous, current, consumer.snapshotKind());
            }
          });
    }
    // One task can apply a change of the kinds, a cut, and the reverse change.
    if (decisions.stream().noneMatch(decision -> decision.type() == Decision.Type.POLICY_CHANGE)) {
      current.requiredKinds().forEach(kind -> requireKindCoversCut(previous, current, kind));
    }
  }

  private void requireKindCoversCut(RetentionView previous, RetentionView current, String kind) {
    require(current.floorOffset() == previous.floorOffset() || current.snapshots().stream()
        .anyMatch(snapshot -> snapshot.kind().equals(kind) && snapshot.offset() >= current.floorOffset()),
        "the floor rose without a snapshot of kind '%s' in %s", kind, current);
  }
}
