package io.tidemark.bench.scale;

import io.tidemark.bench.cluster.LocalNode;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Measures what the node processes of this machine use during an interval. Linux only. */
final class NodeMeter {
  private static final Pattern STATUS_FIELDS = Pattern.compile("(?s)VmRSS:\\s*(\\d+) kB.*Threads:\\s*(\\d+)");
  private static final Pattern SOCKET_OWNER = Pattern.compile("pid=(\\d+)");
  private static final Pattern SOCKET_BYTES = Pattern.compile("bytes_(?:sent|received):(\\d+)");

  /**
   * One node's use. The counts are those at the end of the interval.
   *
   * @param networkBytesPerSecond sent plus received, on the connections that are open at the end
   */
  record Usage(int nodeId, double cpuCores, double networkBytesPerSecond, long connectionCount, long threadCount,
      long descriptorCount, long residentMebibytes) {}

  private record Start(int nodeId, ProcessHandle process, long cpuNanos) {}

  private record Socket(long pid, String addresses) {}

  private final List<Start> starts = new ArrayList<>();
  private final Map<Socket, Long> startBytes;
  private final long startNanos;

  /** Starts the interval. */
  NodeMeter(List<LocalNode> nodes) throws IOException {
    startBytes = nodes.isEmpty() ? Map.of() : readSocketBytes();
    for (LocalNode node : nodes) {
      node.findProcess().ifPresent(process -> starts.add(new Start(node.getNodeId(), process, getCpuNanos(process))));
    }
    startNanos = System.nanoTime();
  }

  /** Ends the interval. Nodes that did not run throughout it are left out. */
  List<Usage> measureUsage() throws IOException {
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    Map<Start, Long> cpuNanos = new LinkedHashMap<>();
    starts.forEach(start -> cpuNanos.put(start, getCpuNanos(start.process()) - start.cpuNanos()));
    Map<Long, List<Long>> bytesByPid = new HashMap<>();
    if (!starts.isEmpty()) {
      readSocketBytes().forEach((socket, bytes) -> bytesByPid.computeIfAbsent(socket.pid(), _ -> new ArrayList<>())
          .add(Math.max(0, bytes - startBytes.getOrDefault(socket, 0L))));
    }
    List<Usage> usages = new ArrayList<>();
    for (Map.Entry<Start, Long> node : cpuNanos.entrySet()) {
      long pid = node.getKey().process().pid();
      List<Long> bytes = bytesByPid.getOrDefault(pid, List.of());
      Path directory = Path.of("/proc", Long.toString(pid));
      try (Stream<Path> descriptors = Files.list(directory.resolve("fd"))) {
        Matcher status = STATUS_FIELDS.matcher(Files.readString(directory.resolve("status")));
        if (status.find()) {
          usages.add(new Usage(node.getKey().nodeId(), node.getValue() / 1e9 / seconds,
              bytes.stream().mapToLong(Long::longValue).sum() / seconds, bytes.size(), Long.parseLong(status.group(2)),
              descriptors.count(), Long.parseLong(status.group(1)) >> 10));
        }
      } catch (NoSuchFileException _) {
        // The node was stopped during the interval.
      }
    }
    return usages;
  }

  private static long getCpuNanos(ProcessHandle process) {
    return process.info().totalCpuDuration().orElse(Duration.ZERO).toNanos();
  }

  /** The kernel counts bytes per socket but not per process, and shows them only through netlink. */
  private static Map<Socket, Long> readSocketBytes() throws IOException {
    Process command = new ProcessBuilder("ss", "--tcp", "--info", "--numeric", "--processes", "--no-header",
        "--oneline", "state", "established").redirectError(Redirect.INHERIT).start();
    String output = new String(command.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    if (command.onExit().join().exitValue() != 0) {
      throw new IOException("'ss' exited with status " + command.exitValue() + "; install iproute2 5.0 or later");
    }
    Map<Socket, Long> bytesBySocket = new HashMap<>();
    output.lines().forEach(line -> {
      Matcher owner = SOCKET_OWNER.matcher(line);
      if (owner.find()) {
        String[] columns = line.strip().split("\\s+", 5);
        bytesBySocket.put(new Socket(Long.parseLong(owner.group(1)), columns[2] + " " + columns[3]),
            SOCKET_BYTES.matcher(line).results().mapToLong(match -> Long.parseLong(match.group(1))).sum());
      }
    });
    return bytesBySocket;
  }
}
