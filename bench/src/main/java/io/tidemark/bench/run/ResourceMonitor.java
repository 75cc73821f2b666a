package io.tidemark.bench.run;

import io.tidemark.bench.cluster.DirectoryTrees;
import io.tidemark.bench.cluster.LocalNode;
import io.tidemark.bench.group.ProcessGroup;
import io.tidemark.bench.load.Latencies;
import io.tidemark.bench.workload.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** Samples the CPU time of this process and the CPU time, memory and disk use of local nodes. Not thread-safe. */
final class ResourceMonitor {
  private static final Pattern RESIDENT_SIZE = Pattern.compile("VmRSS:\\s*(\\d+) kB");
  private static final Pattern WRITTEN_BYTES = Pattern.compile("(?m)^write_bytes: (\\d+)");

  private final List<LocalNode> nodes;
  /** The last CPU time seen of every process that a node has had, so that the sum survives restarts. */
  private final Map<Long, Long> cpuNanosByPid = new HashMap<>();
  private final Map<Long, Long> writtenBytesByPid = new HashMap<>();
  private final List<Sample> samples = new ArrayList<>();

  private record Sample(long timeNanos, long serverCpuNanos, long ownCpuNanos, long writtenBytes,
      List<Long> residentMebibytes,
      List<Long> diskMebibytes) {
    boolean hasNodes() {
      return !residentMebibytes.isEmpty();
    }
  }

  /** {@code nodes} is empty if the cluster is not local. */
  ResourceMonitor(List<LocalNode> nodes) {
    this.nodes = nodes;
  }

  void takeSample(long timeNanos) throws IOException {
    List<Long> resident = new ArrayList<>();
    List<Long> disk = new ArrayList<>();
    for (LocalNode node : nodes) {
      Optional<ProcessHandle> process = node.findProcess();
      process.ifPresent(handle -> cpuNanosByPid.merge(handle.pid(), getCpuNanos(handle), Math::max));
      process.ifPresent(
          handle -> writtenBytesByPid.merge(handle.pid(), readProcessValue(handle, "io", WRITTEN_BYTES), Math::max));
      resident.add(process.map(handle -> readProcessValue(handle, "status", RESIDENT_SIZE) >> 10).orElse(0L));
      disk.add(DirectoryTrees.measureBytes(node.loadConfig().dataDirectory()) >> 20);
    }
    samples.add(new Sample(timeNanos, cpuNanosByPid.values().stream().mapToLong(Long::longValue).sum(),
        getCpuNanos(ProcessHandle.current()), writtenBytesByPid.values().stream().mapToLong(Long::longValue).sum(),
        resident, disk));
  }

  /** Sums the CPU time of all processes of the run, and takes the nodes' figures from the first that has any. */
  void mergeProcesses(ProcessGroup group) throws IOException, InterruptedException {
    List<Sample[]> all = group.exchangeValues("resources", samples.toArray(Sample[]::new), Sample[].class);
    Sample[] source = all.stream().filter(series -> series[0].hasNodes()).findFirst().orElse(all.getFirst());
    for (int second = 0; second < source.length; second++) {
      long cpuNanos = 0;
      for (Sample[] series : all) {
        cpuNanos += series[second].ownCpuNanos;
      }
      Sample sample = source[second];
      samples.set(second,
          new Sample(sample.timeNanos, sample.serverCpuNanos, cpuNanos, sample.writtenBytes, sample.residentMebibytes,
              sample.diskMebibytes));
    }
  }

  /** Adds the values of each node at the start of {@code second} to a line of the latency file. */
  void addToLine(int second, ObjectNode line) {
    if (second < samples.size() && samples.get(second).hasNodes()) {
      samples.get(second).residentMebibytes().forEach(line.putArray("rss_mib")::add);
      samples.get(second).diskMebibytes().forEach(line.putArray("disk_mib")::add);
    }
  }

  /** Adds the figures of the measured interval to a result that has {@code achieved_rate}. */
  void addToResult(Workload workload, ObjectNode result) {
    List<Sample> measured = samples.stream().filter(sample -> sample.timeNanos() >= workload.warmupNanos()).toList();
    if (measured.size() < 2) {
      return;
    }
    Sample first = measured.getFirst();
    Sample last = measured.getLast();
    double elapsedNanos = (double) (last.timeNanos() - first.timeNanos());
    result.put("loadgen_cpu_cores", Latencies.round((last.ownCpuNanos() - first.ownCpuNanos()) / elapsedNanos));
    if (!last.hasNodes()) {
      return;
    }
    double serverCores = (last.serverCpuNanos() - first.serverCpuNanos()) / elapsedNanos;
    result.put("server_cpu_cores", Latencies.round(serverCores));
    long achievedRate = result.path("achieved_rate").asLong();
    if (achievedRate > 0) {
      result.put("server_cpu_s_per_million", Latencies.round(serverCores * 1e6 / achievedRate));
      result.put("disk_bytes_per_record",
          Math.round((last.writtenBytes() - first.writtenBytes()) * 1e9 / elapsedNanos / achievedRate));
    }
    result.set("node_rss_mib", summarize(measured, Sample::residentMebibytes));
    result.set("node_disk_mib", summarize(measured, Sample::diskMebibytes));
  }

  /** Returns the value of the largest node at three points in time, and its maximum. */
  private static ObjectNode summarize(List<Sample> measured, Function<Sample, List<Long>> values) {
    List<Long> largest = measured.stream().map(values).map(Collections::max).toList();
    return JsonNodeFactory.instance.objectNode().put("start", largest.getFirst())
        .put("middle", largest.get(largest.size() / 2)).put("end", largest.getLast())
        .put("max", Collections.max(largest));
  }

  private static long getCpuNanos(ProcessHandle process) {
    return process.info().totalCpuDuration().orElse(Duration.ZERO).toNanos();
  }

  /** Returns 0 if the process has just exited or the system has no {@code /proc}. */
  private static long readProcessValue(ProcessHandle process, String fileName, Pattern pattern) {
    try {
      Matcher matcher = pattern.matcher(Files.readString(Path.of("/proc", process.pid() + "", fileName)));
      return matcher.find() ? Long.parseLong(matcher.group(1)) : 0;
    } catch (IOException _) {
      return 0;
    }
  }
}
