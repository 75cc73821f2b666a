package io.tidemark.server.peer;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidemark.client.internal.AsyncClient;
import io.tidemark.core.leadership.LeadershipPolicy;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.NodeRequest;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.message.StatusResponse;
import io.tidemark.server.cluster.NodeDirectory;
import io.tidemark.transport.EventLoop;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
/**
 * Measures the disks, links and processors of nodes on demand. All logs of the node share each measurement.
 * Thread-safe; the results complete on the event loop of {@code client}.
 */
public final class PeerProbes {
  private static final Logger LOGGER = LoggerFactory.getLogger(PeerProbes.class);
  private static final long REPORT_INTERVAL_NANOS = Duration.ofSeconds(10).toNanos();
  private static final Duration DISK_TIMEOUT = Duration.ofSeconds(1);
  private static final long DISK_LIFETIME_NANOS = Duration.ofSeconds(3).toNanos();
  private static final Duration PING_TIMEOUT = Duration.ofSeconds(1);
  /** Covers two pings by the peer, and the delays of a slow link to it. */
  private static final Duration REMOTE_PROBE_TIMEOUT = Duration.ofSeconds(6);
  private static final long LINK_LIFETIME_NANOS = Duration.ofSeconds(1).toNanos();
  /** Covers the probe, and the delays of the starved leader that waits for it. */
  private static final Duration CPU_TIMEOUT = Duration.ofSeconds(2);
  private static final long CPU_RETENTION_NANOS = Duration.ofMinutes(5).toNanos();
  private static final byte[] PING_PAYLOAD = new byte[LeadershipPolicy.LINK_PROBE_BYTES];

  /** {@code durationNanos} is empty if the probe has failed. */
  private record Probe(long startNanos, CompletableFuture<OptionalLong> durationNanos) {}

  private final int ownNodeId;
  private final AsyncClient client;
  private final EventLoop eventLoop;
  private final List<? extends EventLoop> eventLoops;
  private final NodeDirectory nodeDirectory;
  private final Map<Integer, Probe> diskProbes = new HashMap<>();
  private final Map<Integer, Probe> linkProbes = new HashMap<>();
  private final Map<Integer, Probe> cpuProbes = new HashMap<>();
  private long lastLeaderDelayNanos;
  private long retainedDelayNanos;
  private long retentionStartNanos;
  private long nextReportNanos;

  public PeerProbes(int ownNodeId, AsyncClient client, NodeDirectory nodeDirectory,
      List<? extends EventLoop> eventLoops) {
    this.eventLoops = eventLoops;
    this.ownNodeId = ownNodeId;
    this.client = client;
    this.nodeDirectory = nodeDirectory;
    eventLoop = client.getEventLoop();
    nextReportNanos = eventLoop.getNanoTime();
  }

  /** Completes with the time that each node took to answer after a flush. One that failed to do so is absent. */
  public CompletableFuture<Map<Integer, Long>> probeDisks(List<Integer> nodeIds) {
    return collectDurations(nodeIds, nodeIds.size(), nodeId -> shareProbe(diskProbes, nodeId, DISK_LIFETIME_NANOS,
        () -> timeRequest(nodeId, new NodeRequest.DescribeNode(true), List::of, DISK_TIMEOUT)));
  }

  /**
   * Completes with the result of {@link #probeOwnLinks} on each node that answers, towards the others but this one. Its
   * own probe would delay its heartbeats, so this node counts as timed out unless another could be much faster.
   */
  public CompletableFuture<Map<Integer, Long>> probeLinks(List<Integer> nodeIds, int requiredCount) {
    List<Integer> peerIds = nodeIds.stream().filter(nodeId -> nodeId != ownNodeId).toList();
    return collectDurations(peerIds, peerIds.size(), nodeId -> {
      var request = new NodeRequest.ProbeLinks(peerIds.stream().filter(id -> id != nodeId).toList(), requiredCount);
      return requestProbe(nodeId, request, REMOTE_PROBE_TIMEOUT);
    }).thenCompose(durations -> {
      CompletableFuture<Long> ownNanos =
          LeadershipPolicy.findFasterNodes(durations, PING_TIMEOUT.toNanos(), 0).isEmpty()
              ? CompletableFuture.completedFuture(PING_TIMEOUT.toNanos())
              : timeOwnLinks(new NodeRequest.ProbeLinks(peerIds, requiredCount));
      return ownNanos.thenApply(nanos -> {
        durations.put(ownNodeId, nanos);
        return durations;
      });
    });
  }

  /** Answers {@code request}. Each peer gets two pings, of which the first opens the connection and its window. */
  public CompletableFuture<Response> probeOwnLinks(NodeRequest.ProbeLinks request) {
    return timeOwnLinks(request).thenApply(StatusResponse.ProbeResult::new);
  }

  /** Completes with this node's {@link CpuProbe}, and if it is starved also with that of each node that answers. */
  public CompletableFuture<Map<Integer, Long>> probeCpus(List<Integer> nodeIds) {
    return measureOwnCpu().thenCompose(ownNanos -> {
      lastLeaderDelayNanos = ownNanos;
      List<Integer> peerIds =
          nodeIds.stream().filter(nodeId -> nodeId != ownNodeId && LeadershipPolicy.isStarved(ownNanos)).toList();
      return collectDurations(peerIds, peerIds.size(), nodeId -> shareProbe(cpuProbes, nodeId, 0,
          () -> requestProbe(nodeId, new NodeRequest.ProbeCpu(), CPU_TIMEOUT))).thenApply(delays -> {
            delays.put(ownNodeId, ownNanos);
            reportStarvation(delays);
            return delays;
          });
    });
  }

  /** Makes the own result of the last {@link #probeCpus} the least that {@link #probeOwnCpu} reports for a time. */
  public void retainCpuProbe() {
    eventLoop.execute(() -> {
      retainedDelayNanos = lastLeaderDelayNanos;
      retentionStartNanos = eventLoop.getNanoTime();
    });
  }

  /** Answers {@link NodeRequest.ProbeCpu}. */
  public CompletableFuture<Response> probeOwnCpu() {
    return measureOwnCpu().thenApply(nanos -> new StatusResponse.ProbeResult(
        eventLoop.getNanoTime() - retentionStartNanos < CPU_RETENTION_NANOS ? Math.max(nanos, retainedDelayNanos)
            : nanos));
  }

  private void reportStarvation(Map<Integer, Long> delaysByNodeId) {
    if (LeadershipPolicy.isStarved(lastLeaderDelayNanos) && eventLoop.getNanoTime() - nextReportNanos >= 0) {
      nextReportNanos = eventLoop.getNanoTime() + REPORT_INTERVAL_NANOS;
      Map<Integer, Long> percentages = new TreeMap<>(delaysByNodeId);
      percentages.replaceAll((_, nanos) -> 100 * nanos / LeadershipPolicy.CPU_PROBE_NANOS);
      LOGGER.info("commits are slow, and node {} waits for processors; percent of the time by node: {}", ownNodeId,
          percentages);
    }
  }

  private CompletableFuture<Long> measureOwnCpu() {
    return collectDurations(List.of(ownNodeId), 1, nodeId -> shareProbe(cpuProbes, nodeId, 0,
        () -> CpuProbe.measureDelayNanos(eventLoops, eventLoop).thenApply(OptionalLong::of)))
        .thenApply(delays -> delays.getOrDefault(ownNodeId, 0L));
  }

  private CompletableFuture<OptionalLong> requestProbe(int nodeId, NodeRequest request, Duration timeout) {
    return callNode(nodeId, request, List::of, timeout)
        .thenApply(response -> response instanceof StatusResponse.ProbeResult(long durationNanos)
            ? OptionalLong.of(durationNanos)
            : OptionalLong.empty());
  }

  private CompletableFuture<Long> timeOwnLinks(NodeRequest.ProbeLinks request) {
    return collectDurations(request.peerIds(), request.requiredCount(),
        nodeId -> shareProbe(linkProbes, nodeId, LINK_LIFETIME_NANOS, () -> timePing(nodeId)
            .thenCompose(first -> first.isPresent() ? timePing(nodeId) : CompletableFuture.completedFuture(first))))
        .thenApply(durations -> durations.values().stream().sorted()
            .skip(Math.max(0, request.requiredCount() - 1L)).findFirst().orElse(PING_TIMEOUT.toNanos()));
  }

  /** Completes once {@code requiredCount} probes have succeeded, or all have ended. */
  private CompletableFuture<Map<Integer, Long>> collectDurations(List<Integer> nodeIds, int requiredCount,
      IntFunction<CompletableFuture<OptionalLong>> startProbe) {
    CompletableFuture<Map<Integer, Long>> result = new CompletableFuture<>();
    Map<Integer, Long> durations = new TreeMap<>();
    Set<Integer> pendingIds = new HashSet<>(nodeIds);
    Runnable completeIfDone = () -> {
      if (pendingIds.isEmpty() || durations.size() >= requiredCount) {
        result.complete(new TreeMap<>(durations));
      }
    };
    eventLoop.execute(() -> {
      nodeIds.forEach(nodeId -> startProbe.apply(nodeId).thenAccept(duration -> {
        pendingIds.remove(nodeId);
        duration.ifPresent(nanos -> durations.put(nodeId, nanos));
        // The result must include every shared probe that has already ended, not only the first ones.
        eventLoop.execute(completeIfDone);
      }));
      completeIfDone.run();
    });
    return result;
  }

  private CompletableFuture<OptionalLong> shareProbe(Map<Integer, Probe> probes, int nodeId, long lifetimeNanos,
      Supplier<CompletableFuture<OptionalLong>> startProbe) {
    long now = eventLoop.getNanoTime();
    probes.values().removeIf(probe -> probe.durationNanos().isDone() && now - probe.startNanos() >= lifetimeNanos);
    return probes.computeIfAbsent(nodeId, _ -> new Probe(now, startProbe.get())).durationNanos();
  }

  private CompletableFuture<OptionalLong> timePing(int nodeId) {
    return timeRequest(nodeId, new NodeRequest.Ping(), () -> List.of(Unpooled.wrappedBuffer(PING_PAYLOAD)),
        PING_TIMEOUT);
  }

  private CompletableFuture<OptionalLong> timeRequest(int nodeId, NodeRequest request, Supplier<List<ByteBuf>> payload,
      Duration timeout) {
    long startNanos = eventLoop.getNanoTime();
    return callNode(nodeId, request, payload, timeout).thenApply(response -> response instanceof Failure
        ? OptionalLong.empty()
        : OptionalLong.of(eventLoop.getNanoTime() - startNanos));
  }

  private CompletableFuture<Response> callNode(int nodeId, NodeRequest request, Supplier<List<ByteBuf>> payload,
      Duration timeout) {
    CompletableFuture<Response> result = new CompletableFuture<>();
    nodeDirectory.findDialedNode(nodeId).ifPresentOrElse(
        node -> client.callNode(node, request, payload.get(), timeout, (response, _) -> result.complete(response)),
        () -> result.complete(Failure.of(ErrorCode.UNREACHABLE, "the address of node " + nodeId + " is not known")));
    return result;
  }
}
