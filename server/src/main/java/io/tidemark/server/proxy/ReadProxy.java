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
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A process without durable state or a node id that serves subscriptions in place of the replicas. The first event loop
 * receives and caches all logs, and the others send to their readers. With two loops or fewer, all do.
 */
public final class ReadProxy {
  static final long TICK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private static final Logger LOGGER = LoggerFactory.getLogger(ReadProxy.class);
  /** A proxy has less memory for readers than a node, so fewer paused ones use it up. */
  private static final int READ_STALL_SECONDS = 2;
  /** The uses of direct memory are each bounded, but cannot all reach their bounds together. */
  private static final double MAX_POOL_FRACTION = 0.875;
  /** For what no share counts: the classes, the connections, and decompressed batches of the largest size. */
  private static final long UNSHARED_HEAP_BYTES = 32 << 20;
  /** 27 s of a log at 156 MB/s. */
  private static final long MAX_DEFAULT_CACHE_BYTES = 4L << 30;
  /** The range of the direct memory for records on their way, which is otherwise half of the cache's. */
  private static final long MIN_BUFFER_BYTES = 224 << 20;
  private static final long MAX_BUFFER_BYTES = 1 << 30;
  private static final int HEAP_BYTES_PER_PART = 320;
  /** The events of this time share a wakeup and a write per connection. */
  private static final long MIN_ITERATION_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  private final ProxyContext context;
  private final ProxyHost host;
  private final AsyncClient backlogClient;
  private final NodeResources resources;
  private final ProxySecurity security;
  private final Announcer announcer;
  private final FollowedLogs logs;
  private boolean stopped;

  private ReadProxy(ProxyConfig config, Network network, ProxyHost host, RandomGenerator random) {
    this.host = host;
    ResourceLimits limits = host.limits();
    long cacheBytes = selectCacheBytes(config, host);
    long bufferBytes = Math.min(limits.directBytes() - cacheBytes,
        Math.clamp(cacheBytes / 2, MIN_BUFFER_BYTES, MAX_BUFFER_BYTES));
    EventLoop loop = network.getEventLoops().getFirst();
    ClientOptions options =
        ClientOptions.builder().clusterId(config.clusterId()).rack(config.rack()).actor("proxy").useProxies(false)
            .build();
    // Each has its own connections, so that no answer waits behind records, and no new record behind old ones.
    Supplier<AsyncClient> createClient =
        () -> new AsyncClient(network, loop, config.bootstrap(), options, new SplittableRandom(random.nextLong()));
    AsyncClient client = createClient.get();
    backlogClient = createClient.get();
    var sharedLimits =
        new ResourceLimits(Math.max(limits.heapBytes() / 2, limits.heapBytes() / 4 * 3 - UNSHARED_HEAP_BYTES),
            bufferBytes, limits.descriptorCount());
    // A proxy takes no batches.
    resources = new NodeResources(sharedLimits, loop, READ_STALL_SECONDS, bufferBytes / 32);
    security = new ProxySecurity(config, network.getCredentials().tls(), client, resources);
    announcer = new Announcer(client);
    var cache = new BlockCache(
        new BlockCache.Capacity(cacheBytes, config.cacheBytes(), limits.heapBytes() / 4 / HEAP_BYTES_PER_PART),
        network.getAllocator(), host.spillFile(), loop, network.addPrivateEventLoop());
    BooleanSupplier areBuffersLow = () -> network.getAllocator() instanceof ByteBufAllocatorMetricProvider pool
        && pool.metric().usedDirectMemory() - cache.getMemoryBytes() > MAX_POOL_FRACTION * bufferBytes;
    context = new ProxyContext(config, client, createClient.get(), cache,
        new BacklogFetches(backlogClient, cache, areBuffersLow), announcer::getPeers);
    logs = new FollowedLogs(context, host.directBytesPerSecond());
  }

  /** Listens, and announces the proxy once a node answers. {@code network} carries the proxy's own credentials. */
  public static ReadProxy start(ProxyConfig config, Network network, ProxyHost host, RandomGenerator random)
      throws IOException {
    var proxy = new ReadProxy(config, network, host, random);
    List<EventLoop> loops = network.getEventLoops();
    loops.forEach(loop -> loop.setMinIterationInterval(MIN_ITERATION_NANOS));
    network.listen(config.listenAddress(), loops.size() > 2 ? loops.subList(1, loops.size()) : loops,
        proxy::acceptConnection);
    proxy.context.getEventLoop().execute(() -> {
      proxy.announcer.announceRepeatedly(proxy.logs::describeProxy);
      proxy.runTick();
    });
    LOGGER.info("the read proxy of rack {} listens on {}, and caches up to {} in memory and {} in {}", config.rack(),
        config.listenAddress(), Units.formatSize(selectCacheBytes(config, host)), Units.formatSize(config.cacheBytes()),
        config.cacheDirectory());
    return proxy;
  }

  static long countTicks(long seconds) {
    return TimeUnit.SECONDS.toNanos(seconds) / TICK_INTERVAL_NANOS;
  }

  private static long selectCacheBytes(ProxyConfig config, ProxyHost host) {
    long directBytes = host.limits().directBytes();
    long maxBytes = Math.max(directBytes / 3, directBytes - MAX_BUFFER_BYTES);
    long cacheBytes =
        config.tailCacheBytes().orElse(Math.min(maxBytes, Math.min(host.memoryBytes() / 8, MAX_DEFAULT_CACHE_BYTES)));
    if (cacheBytes > maxBytes) {
      throw new IllegalArgumentException("tail-cache-bytes=" + Units.formatSize(cacheBytes) + " exceeds the "
          + Units.formatSize(maxBytes) + " that the direct memory leaves; lower it, or raise -XX:MaxDirectMemorySize");
    }
    return cacheBytes;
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
      context.cache().close();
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
      logs.onTick();
      context.backlogFetches().onTick();
      context.cache().onTick(host.isMemoryLow().getAsBoolean());
      context.getEventLoop().schedule(TICK_INTERVAL_NANOS, this::runTick);
    }
  }
}
