package io.tidemark.bench.demo;

import io.tidemark.bench.verify.Violations;
import io.tidemark.client.LogStatus;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Locale;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** Turns the demo's progress into events, and collects the evidence for each guarantee. Thread-safe. */
final class Narrator {
  private final Consumer<ObjectNode> events;
  private final Set<Guarantee> checkedGuarantees = new HashSet<>();
  private final Set<Guarantee> brokenGuarantees = new HashSet<>();
  private int stepCount;

  Narrator(Consumer<ObjectNode> events) {
    this.events = events;
  }

  synchronized void beginStep(String title) {
    emit(createEvent("step", "\n" + ++stepCount + ". " + title));
  }

  void addNote(String text) {
    emit(createEvent("note", "   " + text));
  }

  /** Reports an observation, which supports the guarantee if {@code passed} and breaks it otherwise. */
  synchronized void check(Guarantee guarantee, boolean passed, String observation) {
    checkedGuarantees.add(guarantee);
    if (!passed) {
      brokenGuarantees.add(guarantee);
    }
    emit(createEvent("check", "   " + (passed ? "ok: " : "FAILED: ") + observation).put("passed", passed));
  }

  void printStatus(int second, long acknowledgedPerSecond, JsonNode latencies, LogStatus status) {
    String durableOffsets = status.replicas().stream()
        .sorted(Comparator.comparingInt(replica -> replica.node().nodeId()))
        .map(replica -> replica.status().map(report -> Long.toString(report.durableOffset())).orElse("down"))
        .map("%6s"::formatted).collect(Collectors.joining(" "));
    JsonNode p99 = latencies.path("ack_ms").path("p99");
    String text = String.format(Locale.ROOT,
        "   %3d s | %5d acks/s, p99 %6s ms | leader %s | floor %6d | commit %6d | durable %s", second,
        acknowledgedPerSecond, p99.isNumber() ? String.format(Locale.ROOT, "%.1f", p99.asDouble()) : "-",
        status.leaderId() == 0 ? "-" : status.leaderId(), status.floorOffset(), status.commitOffset(), durableOffsets);
    emit(createEvent("status", text).put("second", second).put("leader_id", status.leaderId())
        .put("floor_offset", status.floorOffset()).put("commit_offset", status.commitOffset()));
  }

  /** Reports each guarantee and the overall result. A guarantee without evidence has not passed. */
  synchronized boolean printOutcome(Violations violations, ObjectNode result) {
    emit(createEvent("step", "\nGuarantees"));
    boolean passed = result.path("result").asString().equals("verified");
    for (Guarantee guarantee : Guarantee.values()) {
      boolean kept = checkedGuarantees.contains(guarantee) && !brokenGuarantees.contains(guarantee)
          && guarantee.violations.stream().allMatch(violation -> violations.getCount(violation) == 0);
      passed &= kept;
      emit(createEvent("guarantee", "   " + (kept ? "PASS  " : "FAIL  ") + guarantee.statement)
          .put("name", guarantee.name().toLowerCase(Locale.ROOT)).put("passed", kept));
    }
    emit(createEvent("result", passed ? "\nThe demo passed." : "\nThe demo FAILED: " + result).put("passed", passed)
        .set("load", result));
    return passed;
  }

  private synchronized void emit(ObjectNode event) {
    events.accept(event);
  }

  private static ObjectNode createEvent(String type, String message) {
    return JsonNodeFactory.instance.objectNode().put("event", type).put("message", message);
  }
}
