package io.tidemark.faulttests.history;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Checks that checkpoints hold the floor and survive failures. */
record ConsumerChecks(History history, Observations observed, Report report) {
  void checkAll() {
    Map<String, List<Event.Checkpoint>> checkpoints = history.groupEvents(Event.Checkpoint.class,
        Event.Checkpoint::consumer);
    Map<String, List<Event.ConsumerOpen>> opens = history.groupEvents(Event.ConsumerOpen.class,
        Event.ConsumerOpen::consumer);
    Map<String, Long> releaseFloors = new HashMap<>();
    for (Event.Decision decision : history.listEvents(Event.Decision.class)) {
      if (List.of(Event.Decision.EVICTION, Event.Decision.UNREGISTRATION).contains(decision.type())) {
        releaseFloors.merge(decision.subject(), decision.floorOffset(), Math::min);
      }
    }
    for (Event.Register register : history.listEvents(Event.Register.class)) {
      List<Event.Checkpoint> attempts = checkpoints.getOrDefault(register.consumer(), List.of()).stream()
          .filter(checkpoint -> checkpoint.outcome() != Event.Outcome.REFUSED).toList();
      checkFloor(register, attempts, releaseFloors.getOrDefault(register.consumer(), Long.MAX_VALUE));
      checkInstances(register, attempts, opens.getOrDefault(register.consumer(), List.of()));
    }
  }

  /**
   * Until an attempt starts, the checkpoint is at most the highest earlier one, and so is the floor. That holds before
   * the registration too, which would have been refused otherwise. A decision that releases the consumer records the
   * floor at that point, and only cuts up to that floor happened while it was registered.
   */
  private void checkFloor(Event.Register register, List<Event.Checkpoint> attempts, long releaseFloor) {
    long upperBound = register.offset();
    for (int index = 0; index <= attempts.size(); index++) {
      long timeMicros = index < attempts.size() ? attempts.get(index).time().start() : Long.MAX_VALUE;
      long floorOffset = Math.min(releaseFloor, observed.floorOffsets.getMaximumBefore(timeMicros));
      report.require(floorOffset <= upperBound, Promise.CHECKPOINT_HOLDS_FLOOR,
          "the floor reached %d while %s was registered with a checkpoint of at most %d", floorOffset,
          register.consumer(), upperBound);
      if (index < attempts.size()) {
        upperBound = Math.max(upperBound, attempts.get(index).offset());
      }
    }
  }

  private void checkInstances(Event.Register register, List<Event.Checkpoint> attempts,
      List<Event.ConsumerOpen> opens) {
    Timeline epochs = new Timeline();
    opens.forEach(open -> epochs.addValue(open.time().end(), open.epoch()));
    Timeline lowerBounds = new Timeline();
    Timeline upperBounds = new Timeline();
    lowerBounds.addValue(register.time().end(), register.offset());
    upperBounds.addValue(register.time().start(), register.offset());
    for (Event.Checkpoint attempt : attempts) {
      upperBounds.addValue(attempt.time().start(), attempt.offset());
      if (attempt.outcome() == Event.Outcome.ACKNOWLEDGED) {
        lowerBounds.addValue(attempt.time().end(), attempt.offset());
        report.require(attempt.epoch() >= epochs.getMaximumBefore(attempt.time().start()), Promise.CHECKPOINT_INTEGRITY,
            "%s came from a replaced instance", attempt);
      }
    }
    for (Event.ConsumerOpen open : opens) {
      long minimum = lowerBounds.getMaximumBefore(open.time().start());
      long maximum = upperBounds.getMaximumBefore(open.time().end() + 1);
      report.require(open.checkpointOffset() >= minimum && open.checkpointOffset() <= maximum,
          Promise.CHECKPOINT_INTEGRITY, "%s, expected a checkpoint in [%d, %d]", open, minimum, maximum);
    }
  }
}
