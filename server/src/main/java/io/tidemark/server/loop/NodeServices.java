package io.tidemark.server.loop;

import io.tidemark.server.cluster.ClusterClock;
import io.tidemark.server.cluster.NodeDirectory;
import io.tidemark.server.cluster.ProxyRegistry;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.peer.PeerHealth;
import io.tidemark.server.peer.PeerProbes;
import io.tidemark.server.runtime.ArchiveResources;
import io.tidemark.server.runtime.BackgroundReadLimiter;
import io.tidemark.server.runtime.CoalescingPolicy;
import io.tidemark.server.runtime.FetchRanges;
import io.tidemark.server.runtime.NodeEnvironment;
import io.tidemark.server.runtime.NodeResources;
import io.tidemark.server.runtime.ScrubScheduler;
import io.tidemark.transport.EventLoop;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * The event loops of a node, and the thread-safe services that they share.
 *
 * @param serviceLoop the element of {@code loops} that runs the timers of these services and other node-wide tasks
 * @param rollbackFound completes once a replica shows that the data directory may be an old copy
 */
public record NodeServices(List<EventLoopContext> loops, EventLoopContext serviceLoop, NodeDirectory nodeDirectory,
    ClusterClock clock, PeerHealth peerHealth, NodeResources resources, BackgroundReadLimiter backgroundReads,
    ScrubScheduler scrubScheduler, FetchRanges fetchRanges, ArchiveResources archives, ProxyRegistry proxies,
    CompletableFuture<Void> rollbackFound) {
  public static NodeServices create(NodeConfig config, NodeEnvironment environment) {
    List<? extends EventLoop> eventLoops = environment.network().getEventLoops();
    EventLoop timerLoop = eventLoops.getFirst();
    var nodeDirectory = new NodeDirectory(config);
    var clock = new ClusterClock(timerLoop::getNanoTime, timerLoop::getTimeMillis);
    var coalescing = new CoalescingPolicy(config.coalescing(),
        intervalNanos -> eventLoops.forEach(loop -> loop.setMinIterationInterval(intervalNanos)));
    List<EventLoopContext> loops = IntStream.range(0, eventLoops.size())
        .mapToObj(index -> new EventLoopContext(config, environment, nodeDirectory, clock, coalescing, index)).toList();
    EventLoopContext serviceLoop = loops.getFirst();
    var peerHealth =
        new PeerHealth(timerLoop, serviceLoop.peerLinks(), clock, serviceLoop.random(), config.electionTimeout(),
            new PeerProbes(config.nodeId(), serviceLoop.client(), nodeDirectory, eventLoops));
    return new NodeServices(loops, serviceLoop, nodeDirectory, clock, peerHealth,
        new NodeResources(environment.limits(), timerLoop),
        new BackgroundReadLimiter(config.catchUpBytesPerSecond(), timerLoop.getNanoTime()),
        new ScrubScheduler(timerLoop),
        new FetchRanges(), new ArchiveResources(config.archive(), environment),
        new ProxyRegistry(nodeDirectory.getIdentity(), timerLoop::getNanoTime), new CompletableFuture<>());
  }

  /** May be called from any thread. */
  public void close() {
    for (EventLoopContext loop : loops) {
      loop.client().close();
      peerHealth.close();
      loop.eventLoop().execute(loop.peerLinks()::close);
    }
  }
}
