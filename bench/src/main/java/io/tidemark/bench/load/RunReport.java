package io.tidemark.bench.load;

import io.tidemark.bench.group.ClockOffset;
import io.tidemark.bench.verify.Violation;
import io.tidemark.bench.workload.Workload;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * What one process has observed, apart from its appends, and how the reports of all processes merge into result keys.
 *
 * @param logKeys the result keys that describe the logs; empty except in the coordinator's report
 */
record RunReport(int producerCount, long acknowledgedCount, List<Reader.Report> readers, long unfinishedCount,
    ObjectNode logKeys, Map<String, Long> errorCounts, Map<Violation, Long> violationCounts, List<String> failures) {

  static void addReaders(List<RunReport> reports, Workload workload, ObjectNode result) {
    List<Reader.Report> readers = reports.stream().flatMap(report -> report.readers.stream()).toList();
    ObjectNode groups = result.putObject("reader_groups");
    workload.readerGroups().forEach(group -> groups.set(group.name(),
        Reader.summarize(readers.stream().filter(reader -> reader.groupName().equals(group.name())).toList(),
            workload.getMeasuredSeconds())));
    result.put("checkpoints", readers.stream().mapToLong(Reader.Report::checkpointCount).sum());
  }

  /** Adds each process's share and clock. The run used {@code initialOffsets}; {@code finalOffsets} show the drift. */
  static void addProcesses(List<RunReport> reports, List<ClockOffset> initialOffsets, List<ClockOffset> finalOffsets,
      ObjectNode result) {
    ArrayNode processes = result.putArray("processes");
    List<Long> uncertainties = new ArrayList<>();
    for (int index = 0; index < reports.size(); index++) {
      RunReport report = reports.get(index);
      uncertainties.add(initialOffsets.get(index).getUncertaintyNanos(finalOffsets.get(index)));
      processes.addObject().put("index", index).put("producers", report.producerCount)
          .put("readers", report.readers.size()).put("acknowledged", report.acknowledgedCount)
          .put("clock_offset_ms", Latencies.round(initialOffsets.get(index).getEstimateNanos() / 1e6))
          .put("clock_uncertainty_ms", Latencies.round(uncertainties.getLast() / 1e6));
    }
    // A delivery latency has the errors of two clocks: the producer's and the reader's.
    result.put("clock_uncertainty_ms", Latencies.round(
        uncertainties.stream().sorted(Comparator.reverseOrder()).limit(2).mapToLong(Long::longValue).sum() / 1e6));
  }

  static void addOutcome(List<RunReport> reports, long unacknowledgedCount, long unreadCount, ObjectNode result) {
    long unfinishedCount = reports.stream().mapToLong(RunReport::unfinishedCount).sum();
    result.put("acknowledged", reports.stream().mapToLong(RunReport::acknowledgedCount).sum())
        .put("unacknowledged", unacknowledgedCount).put("unread", unreadCount)
        .put("unfinished_readers", unfinishedCount);
    Map<String, Long> errorCounts = new TreeMap<>();
    reports.forEach(report -> report.errorCounts.forEach((name, count) -> errorCounts.merge(name, count, Long::sum)));
    errorCounts.forEach(result.putObject("client_errors")::put);
    ObjectNode violations = result.putObject("violations");
    long violationCount = 0;
    for (Violation violation : Violation.values()) {
      long count = reports.stream().mapToLong(report -> report.violationCounts.getOrDefault(violation, 0L)).sum();
      violations.put(violation.name().toLowerCase(Locale.ROOT), count);
      violationCount += count;
    }
    ArrayNode failures = result.putArray("failures");
    for (int index = 0; index < reports.size(); index++) {
      String prefix = reports.size() > 1 ? "process " + index + ": " : "";
      reports.get(index).failures.forEach(failure -> failures.add(prefix + failure));
    }
    boolean complete = failures.isEmpty() && unreadCount + unacknowledgedCount + unfinishedCount == 0;
    result.put("result", violationCount > 0 ? "violation" : complete ? "verified" : "incomplete");
  }
}
