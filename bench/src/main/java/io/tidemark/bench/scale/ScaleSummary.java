package io.tidemark.bench.scale;

import io.tidemark.bench.load.Latencies;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** Merges the reports of all processes of a run. Percentiles of latency come from the merged histograms. */
final class ScaleSummary {
  private ScaleSummary() {}

  static ObjectNode summarizeReports(List<ProcessReport> reports, NodeRoles roles) {
    List<ProcessReport> generators = reports.stream().filter(report -> report.logCount() > 0).toList();
    List<JsonNode> results = generators.stream().map(ProcessReport::result).toList();
    long achievedRate = sumValues(results, "achieved_rate");
    ObjectNode summary = JsonNodeFactory.instance.objectNode().put("nodes", roles.nodeCount())
        .put("data_nodes", roles.dataNodeIds().size())
        .put("logs", generators.stream().mapToInt(ProcessReport::logCount).sum())
        .put("create_logs_s", findMaximum(results, "/create_logs_s"))
        .put("offered_rate", sumValues(results, "offered_rate")).put("achieved_rate", achievedRate)
        .put("rate_per_node", achievedRate / Math.max(1, roles.dataNodeIds().size()));
    summary.set("ack_ms",
        Latencies.summarize(
            Latencies.merge(generators.stream().map(ProcessReport::latencies).map(Latencies::decodeHistogram))));
    summary.put("worst_quietest_logs_p99_ms", findMaximum(results, "/quietest_logs_ack_ms/p99"))
        .put("elections", sumValues(results, "elections")).put("floor_advances", sumValues(results, "floor_advances"))
        .put("controller_id", roles.controllerId());
    List<NodeMeter.Usage> loaded = reports.stream().flatMap(report -> report.loaded().stream()).toList();
    double loadedCores = loaded.stream().mapToDouble(NodeMeter.Usage::cpuCores).sum();
    summary.put("server_cpu_s_per_million", Latencies.round(loadedCores * 1e6 / Math.max(1, achievedRate)));
    summary.set("loaded", summarizeUsages(loaded, roles));
    summary.set("idle", summarizeUsages(reports.stream().flatMap(report -> report.idle().stream()).toList(),
        roles));
    List<String> outcomes = results.stream().map(result -> result.path("result").asString()).toList();
    boolean verified = !outcomes.isEmpty() && outcomes.stream().allMatch("verified"::equals);
    return summary.put("result", outcomes.contains("violation") ? "violation" : verified ? "verified" : "incomplete");
  }

  private static ObjectNode summarizeUsages(List<NodeMeter.Usage> all, NodeRoles roles) {
    List<NodeMeter.Usage> usages = all.stream().filter(usage -> roles.dataNodeIds().contains(usage.nodeId())).toList();
    ObjectNode summary = JsonNodeFactory.instance.objectNode().put("measured_nodes", usages.size());
    Map<String, ToDoubleFunction<NodeMeter.Usage>> figures = new LinkedHashMap<>();
    figures.put("cpu_percent", usage -> 100 * usage.cpuCores());
    figures.put("network_kb_per_s", usage -> usage.networkBytesPerSecond() / 1000);
    figures.put("connections", NodeMeter.Usage::connectionCount);
    figures.put("threads", NodeMeter.Usage::threadCount);
    figures.put("descriptors", NodeMeter.Usage::descriptorCount);
    figures.put("rss_mib", NodeMeter.Usage::residentMebibytes);
    figures.forEach((key, figure) -> {
      double[] values = usages.stream().mapToDouble(figure).map(Latencies::round).sorted().toArray();
      ObjectNode target = summary.putObject(key);
      if (values.length > 0) {
        target.put("median", values[values.length / 2]).put("max", values[values.length - 1]);
      }
      all.stream().filter(usage -> usage.nodeId() == roles.controllerId())
          .forEach(usage -> target.put("controller", Latencies.round(figure.applyAsDouble(usage))));
      all.stream().filter(usage -> roles.metadataFollowerIds().contains(usage.nodeId())).mapToDouble(figure).max()
          .ifPresent(value -> target.put("metadata_follower", Latencies.round(value)));
    });
    return summary;
  }

  private static long sumValues(List<JsonNode> results, String key) {
    return results.stream().mapToLong(result -> result.path(key).asLong(0)).sum();
  }

  private static double findMaximum(List<JsonNode> results, String pointer) {
    return results.stream().mapToDouble(result -> result.at(pointer).asDouble(0)).max().orElse(0);
  }
}
