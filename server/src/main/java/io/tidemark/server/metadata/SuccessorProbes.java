package io.tidemark.server.metadata;

import io.tidemark.core.consensus.RoundTrips;
import io.tidemark.server.loop.EventLoopContext;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Probes the disks and links of a drained node's successors, for all logs of one event loop. Used on that loop. */
final class SuccessorProbes {
  private static final Duration TIMEOUT = Duration.ofSeconds(1);
  private static final long LIFETIME_NANOS = Duration.ofSeconds(5).toNanos();

  /** {@code durationNanos} is empty if the probe has failed. */
  private record Probe(long startNanos, CompletableFuture<OptionalLong> durationNanos) {}

  private final EventLoopContext loop;
  private final Map<Integer, Probe> probesByNodeId = new HashMap<>();

  SuccessorProbes(EventLoopContext loop) {
    this.loop = loop;
  }

  /** Returns those of {@code nodeIds} that flush not much later than the median, or nothing while a probe runs. */
  Optional<Set<Integer>> findHealthyNodes(List<Integer> nodeIds) {
    long now = loop.eventLoop().getNanoTime();
    // All probes expire together, or staggered renewals could keep one of them running at all times.
    if (probesByNodeId.values().stream().anyMatch(probe -> now - probe.startNanos() > LIFETIME_NANOS)) {
      probesByNodeId.clear();
    }
    Map<Integer, Long> durations = new HashMap<>();
    boolean isComplete = true;
    for (int nodeId : nodeIds) {
      var duration = probesByNodeId.computeIfAbsent(nodeId, this::startProbe).durationNanos();
      isComplete &= duration.isDone();
      duration.getNow(OptionalLong.empty()).ifPresent(nanos -> durations.put(nodeId, nanos));
    }
    long medianNanos = durations.values().stream().sorted().skip((durations.size() - 1) / 2).findFirst().orElse(0L);
    durations.values().removeIf(nanos -> RoundTrips.isMuchSlower(nanos, medianNanos));
    return isComplete ? Optional.of(durations.keySet()) : Optional.empty();
  }

  private Probe startProbe(int nodeId) {
    long startNanos = loop.eventLoop().getNanoTime();
    return new Probe(startNanos, loop.probeDisk(nodeId, TIMEOUT).thenApply(
        hasFlushed -> hasFlushed ? OptionalLong.of(loop.eventLoop().getNanoTime() - startNanos)
            : OptionalLong.empty()));
  }
}
