package io.tidemark.server.proxy;

import io.netty.buffer.ByteBufAllocatorMetricProvider;
import io.tidemark.client.ClientOptions;
import io.tidemark.client.internal.AsyncClient;
import io.tidemark.protocol.Units;
import io.tidemark.protocol.model.Identity;
import io.tidemark.server.config.ProxyConfig;
import io.tidemark.server.runtime.NodeResources;
import io.tidemark.server.runtime.ResourceLimits;
import io.tidemark.server.security.ProxySecurity;
import io.tidemark.transport.Connection;
import io.tidemark.transport.ConnectionListener;
import io.tidemark.transport.EventLoop;
import io.tidemark.transport.Network;
import java.io.IOException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A process without a disk or a node id that serves subscriptions in place of the replicas. The first event loop
 * receives and caches all logs, and the others send to their readers. With two loops or fewer, all do.
 */
public final class ReadProxy {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReadProxy.class);
  /** A proxy has a seventh of a node's memory for readers, so far fewer paused ones use it up. */
  private static final int READ_STALL_SECONDS = 2;
  /** The uses of direct memory are each bounded, but cannot all reach their bounds together. */
  private static final double MAX_POOL_FRACTION = 0.875;
  /** For what no share counts: the classes, the connections, and decompressed batches of the largest size. */
  private static final long UNSHARED_HEAP_BYTES = 32 << 20;
  static final long TICK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  /** Stripes from peers get four times this, which covers 0.4 s of a 150 MB/s log. */
  static final int UPSTREAM_WINDOW_BYTES = 16 << 20;

  private final ProxyContext context;
  private final AsyncClient backlogClient;
  private final NodeResources resources;
  private final ProxySecurity security;
  private final Announcer announcer;
  private final FollowedLogs logs;
  private boolean stopped;

  private ReadProxy(ProxyConfig config, Network network, ResourceLimits limits, RandomGenerator random) {
    EventLoop loop = network.getEventLoops().getFirst();
    ClientOptions.Builder options =
        ClientOptions.builder().clusterId(config.clusterId()).rack(config.rack()).actor("proxy").useProxies(false)
            .shareReads(false);
    // Each has its own connections, so that no answer waits behind records, and no new record behind old ones.
    var client =
        new AsyncClient(network, loop, config.bootstrap(), options.build(), new SplittableRandom(random.nextLong()));
    var streamClient =
        new AsyncClient(network, loop, config.bootstrap(), options.readWindowBytes(UPSTREAM_WINDOW_BYTES).build(),
            new SplittableRandom(random.nextLong()));
    backlogClient = new AsyncClient(network, loop, config.bootstrap(),
        options.readWindowBytes(BacklogCursor.LARGE_WINDOW_BYTES).build(), new SplittableRandom(random.nextLong()));
    var sharedLimits = new ResourceLimits(Math.max(limits.heapBytes() / 2, limits.heapBytes() - UNSHARED_HEAP_BYTES),
        limits.directBytes(), limits.descriptorCount());
    // A proxy takes no batches, and its caches need most of a node's share for those.
    resources = new NodeResources(sharedLimits, loop, READ_STALL_SECONDS, limits.directBytes() / 32);
    security = new ProxySecurity(config, network.getCredentials().tls(), client, resources);
    announcer = new Announcer(client);
    BooleanSupplier isMemoryLow = () -> network.getAllocator() instanceof ByteBufAllocatorMetricProvider pool
        && pool.metric().usedDirectMemory() > MAX_POOL_FRACTION * limits.directBytes();
    context =
        new ProxyContext(config, client, streamClient, new CacheBudget(config.tailCacheBytes() * 3 / 4, isMemoryLow),
            new CacheBudget(config.tailCacheBytes() / 4, isMemoryLow),
            new BacklogCursors(backlogClient), announcer::getPeers);
    logs = new FollowedLogs(context);
  }

  /** Listens, and announces the proxy once a node answers. {@code network} carries the proxy's own credentials. */
  public static ReadProxy start(ProxyConfig config, Network network, ResourceLimits limits, RandomGenerator random)
      throws IOException {
    if (config.tailCacheBytes() > limits.directBytes() / 3) {
      throw new IllegalArgumentException("tail-cache-bytes=" + Units.formatSize(config.tailCacheBytes())
          + " exceeds a third of the direct memory; lower it, or raise -XX:MaxDirectMemorySize");
    }
    var proxy = new ReadProxy(config, network, limits, random);
    List<EventLoop> loops = network.getEventLoops();
    network.listen(config.listenAddress(), loops.size() > 2 ? loops.subList(1, loops.size()) : loops,
        proxy::acceptConnection);
    proxy.context.getEventLoop().execute(() -> {
      proxy.announcer.announceRepeatedly(proxy.logs::describeProxy);
      proxy.runTick();
    });
    LOGGER.info("the read proxy of rack {} listens on {}", config.rack(), config.listenAddress());
    return proxy;
  }

  public ProxySecurity getSecurity() {
    return security;
  }

  /** Returns a client with the proxy's own identity. */
  public AsyncClient getClient() {
    return context.client();
  }

  /** Returns the listener for an in-process connection of {@code reader}, whom the caller has authenticated. */
  public ConnectionListener createReaderListener(Identity reader) {
    return security.getQuotas().limitRequests(reader,
        new ReaderConnection(context, logs, resources, security.openRights(reader)));
  }

  public NodeResources getResources() {
    return resources;
  }

  /** Sends the readers elsewhere and releases the cache. The caller closes the network afterwards. */
  public CompletableFuture<Void> stop() {
    return CompletableFuture.runAsync(() -> {
      stopped = true;
      announcer.close();
      logs.close();
      backlogClient.close();
      context.streamClient().close();
      context.client().close();
    }, context.getEventLoop());
  }

  private ConnectionListener acceptConnection(Connection connection) {
    if (!announcer.knowsCluster()) {
      connection.close();
    }
    return security.guardConnection(connection, rights -> new ReaderConnection(context, logs, resources, rights),
        announcer::acceptHandshake);
  }

  private void runTick() {
    if (!stopped) {
      context.cacheBudget().evictExcess();
      context.stripeBudget().evictExcess();
      logs.onTick(context.getEventLoop().getNanoTime());
      context.getEventLoop().schedule(TICK_INTERVAL_NANOS, this::runTick);
    }
  }
}
