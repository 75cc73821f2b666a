package io.tidemark.faulttests.history;

import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Checks that the decision records form one chain that explains every cut and every released consumer. */
record DecisionChecks(History history, Observations observed, Report report) {
  void checkAll() {
    SortedMap<Long, Event.Decision> decisions = new TreeMap<>();
    for (Event.Decision decision : history.listEvents(Event.Decision.class)) {
      Event.Decision first = decisions.computeIfAbsent(decision.id(), _ -> decision);
      report.require(first.hash().equals(decision.hash()), Promise.DECISIONS_RECORDED, "%s changed to %s", first,
          decision);
    }
    checkChain(decisions.values());
    checkReleases(decisions);
  }

  private void checkChain(Collection<Event.Decision> decisions) {
    long previousId = 0;
    long floorOffset = observed.firstOffset;
    String previousHash = "";
    for (Event.Decision decision : decisions) {
      boolean isCut = decision.type().equals(Event.Decision.FLOOR_ADVANCE);
      boolean isFloorConsistent = decision.previousFloorOffset() == floorOffset
          && (isCut ? decision.floorOffset() > floorOffset : decision.floorOffset() == floorOffset);
      report.require(decision.id() == previousId + 1 && decision.previousHash().equals(previousHash)
          && isFloorConsistent, Promise.DECISIONS_RECORDED, "%s does not follow decision %d with floor %d and hash %s",
          decision, previousId, floorOffset, previousHash);
      previousId = decision.id();
      floorOffset = decision.floorOffset();
      previousHash = decision.hash();
    }
    report.require(observed.floorOffsets.getMaximum() <= floorOffset, Promise.DECISIONS_RECORDED,
        "the floor reached %d, but the decisions explain only %d", observed.floorOffsets.getMaximum(), floorOffset);
  }

  private void checkReleases(Map<Long, Event.Decision> decisions) {
    Set<List<String>> recorded = decisions.values().stream()
        .map(decision -> List.of(decision.type(), decision.subject())).collect(Collectors.toSet());
    Set<List<String>> permitted = new HashSet<>();
    history.streamEvents(Event.Register.class).filter(Event.Register::evictable)
        .forEach(register -> permitted.add(List.of(Event.Decision.EVICTION, register.consumer())));
    for (Event.Release release : history.listEvents(Event.Release.class)) {
      List<String> key = List.of(release.type(), release.consumer());
      if (release.outcome() != Event.Outcome.REFUSED) {
        permitted.add(key);
      }
      report.require(release.outcome() != Event.Outcome.ACKNOWLEDGED || recorded.contains(key),
          Promise.DECISIONS_RECORDED, "%s has no decision record", release);
    }
    for (List<String> key : recorded) {
      boolean isRelease = List.of(Event.Decision.EVICTION, Event.Decision.UNREGISTRATION).contains(key.getFirst());
      report.require(!isRelease || permitted.contains(key), Promise.DECISIONS_RECORDED,
          "decision %s concerns a protected consumer, and no operator requested it", key);
    }
    for (Event.Evicted evicted : history.listEvents(Event.Evicted.class)) {
      Event.Decision decision = decisions.get(evicted.decisionId());
      report.require(decision != null && decision.type().equals(Event.Decision.EVICTION)
          && decision.subject().equals(evicted.consumer()), Promise.DECISIONS_RECORDED,
          "%s, but that decision is %s", evicted, decision);
    }
  }
}
