package io.tidemark.client;

import io.tidemark.client.internal.AsyncClient;
import io.tidemark.client.internal.AsyncSession;
import io.tidemark.client.internal.CheckpointWriter;
import io.tidemark.client.internal.SharedBlocks;
import io.tidemark.client.internal.SubscriptionSpec;
import io.tidemark.protocol.Names;
import io.tidemark.protocol.Partitions;
import io.tidemark.protocol.message.Query;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.message.SessionResponse;
import io.tidemark.protocol.model.Address;
import io.tidemark.protocol.model.ConsumerInfo;
import io.tidemark.protocol.model.Precondition;
import io.tidemark.transport.EventLoop;
import io.tidemark.transport.Network;
import io.tidemark.transport.netty.NettyNetwork;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A connection to a cluster. It is thread-safe, and one per process is enough. Retries, failover and the choice of
 * replicas are automatic.
 *
 * <p>
 * Operations throw {@link TidemarkException} when they fail, {@link IllegalArgumentException} for an invalid name or
 * value, and {@link CancellationException} if the waiting thread is interrupted. Futures complete on the client's event
 * loop, so their callbacks must not block.
 */
public final class TidemarkClient implements AutoCloseable {
  private static final AtomicInteger CLIENT_COUNT = new AtomicInteger();
  private static final SharedBlocks SHARED_BLOCKS = new SharedBlocks();

  private final @Nullable Network ownedNetwork;
  private final BlockingClient client;
  private final Set<AppendSession> sessions = ConcurrentHashMap.newKeySet();
  private final Set<PartitionedSession> partitionedSessions = ConcurrentHashMap.newKeySet();
  private final Set<LogReader> readers = ConcurrentHashMap.newKeySet();

  private TidemarkClient(List<Address> bootstrap, ClientOptions options) {
    Network network = options.getNetwork().orElseGet(() -> NettyNetwork.create("tidemark-client", 1));
    ownedNetwork = options.getNetwork().isPresent() ? null : network;
    List<EventLoop> loops = network.getEventLoops();
    EventLoop loop = loops.get(Math.floorMod(CLIENT_COUNT.getAndIncrement(), loops.size()));
    // Tokens must differ between processes, even those that start at the same instant.
    RandomGenerator random = new SplittableRandom(new SecureRandom().nextLong());
    client = new BlockingClient(
        new AsyncClient(network.withCredentials(options.getCredentials()), loop, bootstrap, options, random,
            SHARED_BLOCKS));
  }

  /** Creates a client with the default options; see {@link #connect(String, ClientOptions)}. */
  public static TidemarkClient connect(String bootstrap) {
    return connect(bootstrap, ClientOptions.DEFAULTS);
  }

  /**
   * Creates a client. It connects on first use, so this succeeds while the cluster is down.
   *
   * @param bootstrap some nodes of the cluster, as {@code HOST:PORT,HOST:PORT}
   */
  public static TidemarkClient connect(String bootstrap, ClientOptions options) {
    return connect(Arrays.stream(bootstrap.split(",")).filter(text -> !text.isBlank()).map(Address::parse).toList(),
        options);
  }

  /** Creates a client from parsed addresses; see {@link #connect(String, ClientOptions)}. */
  public static TidemarkClient connect(List<Address> bootstrap, ClientOptions options) {
    if (bootstrap.isEmpty()) {
      throw new IllegalArgumentException("bootstrap is empty; give at least one HOST:PORT");
    }
    return new TidemarkClient(bootstrap, options);
  }

  /** Opens an anonymous session, which ends with this process and may expire when it is unused. */
  public AppendSession openSession(String logName) {
    return createSession(logName, "");
  }

  /** Opens a named session, which never expires. Its previous holder is fenced and can store nothing more. */
  public AppendSession openSession(String logName, String sessionName) {
    return createSession(logName, Names.requireValidName("session name", sessionName));
  }

  /**
   * Opens a reader, which does not hold the floor.
   *
   * @throws BelowFloorException if the start has been deleted
   */
  public LogReader openReader(String logName, ReadOptions options) {
    return addReader(options.openReader(client, client.resolveLog(logName), null, readers::remove));
  }

  /**
   * Like {@link #openReader(String, ReadOptions)}, for a process that bounds the memory of all its readers together.
   */
  public LogReader openReader(String logName, ReadOptions options, ReadMemory memory) {
    return addReader(options.openReader(client, client.resolveLog(logName), memory, readers::remove));
  }

  /**
   * Takes over a registered consumer and follows the log from its checkpoint. Its previous instance is fenced.
   *
   * @throws ConsumerEvictedException if the consumer has been evicted
   * @see TidemarkAdmin#registerConsumer
   */
  public LogConsumer openConsumer(String logName, String consumerName) {
    return openConsumer(logName, ReadOptions.fromCheckpoint(consumerName).follow(true));
  }

  /** Like {@link #openConsumer(String, String)}, with options that start with {@link ReadOptions#fromCheckpoint}. */
  public LogConsumer openConsumer(String logName, ReadOptions options) {
    Response.LogLocation location = client.resolveLog(logName);
    return resumeConsumer(location, options.openConsumer(client, location, Optional.empty()), options, null);
  }

  /** Opens an anonymous session over all partitions of a log. An unpartitioned log counts as one partition. */
  public PartitionedSession openPartitionedSession(String logName) {
    return createPartitionedSession(logName, "");
  }

  /** Opens a named session on every partition of a log, and fences its previous holder. */
  public PartitionedSession openPartitionedSession(String logName, String sessionName) {
    return createPartitionedSession(logName, Names.requireValidName("session name", sessionName));
  }

  /**
   * Opens a reader of all partitions of a log. An unpartitioned log counts as one partition. Unless it starts at the
   * end or follows from the floor, it treats one without a majority as {@link #openPartitionedConsumer} does.
   */
  public PartitionedReader openPartitionedReader(String logName, ReadOptions options) {
    return openPartitionedReader(logName, partition -> options);
  }

  /** Opens a reader with separate options for each partition. {@code getOptions} is called on several threads. */
  public PartitionedReader openPartitionedReader(String logName, IntFunction<ReadOptions> getOptions) {
    return openPartitionedReader(logName, getOptions, null);
  }

  /** Like {@link #openPartitionedReader(String, IntFunction)}, within {@code memory} if that is not null. */
  public PartitionedReader openPartitionedReader(String logName, IntFunction<ReadOptions> getOptions,
      @Nullable ReadMemory memory) {
    var deferred = new DeferredPartitions(client);
    var isFollowing = new AtomicBoolean();
    PartitionedReader opened = PartitionedReader.open(client, logName, (reader, location) -> {
      int partition = Partitions.findIndex(location.name()).orElse(0);
      ReadOptions options = getOptions.apply(partition);
      isFollowing.compareAndSet(false, options.isFollowing());
      Runnable openPartition = () -> reader.addReader(partition,
          addReader(options.openReader(client, location, reader.selectMemory(memory), readers::remove)));
      if (options.hasMovingStart()) {
        openPartition.run();
      } else {
        deferred.openOrDefer(reader, location, openPartition);
      }
    });
    if (isFollowing.get()) {
      deferred.startRetries(opened);
    }
    return opened;
  }

  /**
   * Like {@link #openConsumer(String, ReadOptions)}, for one instance that takes over all partitions of a log. It opens
   * even if some after partition 0 have no majority or are full, and the reader's methods for those throw that failure.
   * If it follows the log, it takes them over as soon as it can; otherwise a poll fails after the others' records.
   */
  public PartitionedReader openPartitionedConsumer(String logName, ReadOptions options) {
    var deferred = new DeferredPartitions(client);
    PartitionedReader opened = PartitionedReader.open(client, logName, (reader, location) -> {
      if (Partitions.findIndex(location.name()).orElse(0) == 0 || Partitions.findIndex(logName).isPresent()) {
        deferred.openFirst(location, () -> openPartition(reader, location, options, Optional.empty()));
      } else {
        deferred.openConsumer(reader, location,
            (found, precondition) -> openPartition(reader, found, options, precondition));
      }
    });
    if (options.isFollowing()) {
      deferred.startRetries(opened);
    }
    return opened;
  }

  /** Joins the instances that share the key shards of a registered consumer, or the partitions of its log. */
  public ShardedConsumer joinConsumer(String logName, String consumerName) {
    return joinConsumer(logName, ReadOptions.fromCheckpoint(consumerName));
  }

  /** Like {@link #joinConsumer(String, String)}, with options that start with {@link ReadOptions#fromCheckpoint}. */
  public ShardedConsumer joinConsumer(String logName, ReadOptions options) {
    return joinConsumer(logName, options, "", null);
  }

  /**
   * Continues the instance whose {@link ShardedConsumer#suspend} returned {@code state}, and checkpoints what it had
   * polled. An empty {@code state} starts a new instance. It reads within {@code memory} if that is not null.
   */
  public ShardedConsumer joinConsumer(String logName, ReadOptions options, String state, @Nullable ReadMemory memory) {
    return new ShardedConsumer(client, logName, options.follow(true),
        Optional.of(state).filter(text -> !text.isEmpty()).map(SuspendedInstance::parse), memory);
  }

  BlockingClient getBlockingClient() {
    return client;
  }

  /** Opens a reader that is closed with this client. */
  LogReader openReader(Response.LogLocation location, SubscriptionSpec spec, long consumerEpoch,
      @Nullable ReadMemory memory) {
    return addReader(LogReader.open(client, location, spec, consumerEpoch, null, memory, readers::remove));
  }

  private ConsumerInfo openPartition(PartitionedReader reader, Response.LogLocation location, ReadOptions options,
      Optional<Precondition> precondition) {
    LogConsumer consumer =
        resumeConsumer(location, options.openConsumer(client, location, precondition), options, reader.getMemory());
    reader.addConsumer(Partitions.findIndex(location.name()).orElse(0), consumer);
    return consumer.getInfo();
  }

  private LogConsumer resumeConsumer(Response.LogLocation location, ConsumerInfo consumer, ReadOptions options,
      @Nullable ReadMemory memory) {
    SubscriptionSpec spec =
        options.createSpec(client, location, consumer.checkpointOffset()).withFilter(consumer.filter());
    LogReader reader = openReader(location, spec, consumer.epoch(), memory);
    return new LogConsumer(client, consumer, reader, new CheckpointWriter(client.async, location, consumer));
  }

  /** Returns the operations on logs, consumers and retention. */
  public TidemarkAdmin getAdmin() {
    return new TidemarkAdmin(client);
  }

  /**
   * Like {@link #getAdmin()}, for changes that are based on the state that {@code token} names. If that is outdated,
   * they fail with the code UNKNOWN_LOG, HISTORY_DIVERGED, CONSUMER_FENCED or CONDITION_FAILED.
   */
  public TidemarkAdmin getAdmin(PositionToken token) {
    return new TidemarkAdmin(client.withToken(token));
  }

  /** Returns the operations on grants and tokens. */
  public AccessAdmin getAccess() {
    return new AccessAdmin(client);
  }

  /** Returns the operations on nodes and on the placement of replicas. */
  public ClusterAdmin getClusterAdmin() {
    return new ClusterAdmin(client);
  }

  /** Returns the operations on snapshots. */
  public SnapshotClient getSnapshots() {
    return new SnapshotClient(client);
  }

  /**
   * Like {@link #getSnapshots()}, for snapshots of the records that were read with {@code token}. Above the offset to
   * which a log was restored, a snapshot can be published only in this way.
   */
  public SnapshotClient getSnapshots(PositionToken token) {
    return new SnapshotClient(client.withToken(token));
  }

  /**
   * Waits for the unacknowledged records of all sessions, then closes everything that this client opened.
   *
   * @throws AppendException as {@link AppendSession#close()} does, for a session that was still open
   */
  @Override
  public void close() {
    client.checkMayBlock();
    if (client.isClosed()) {
      return;
    }
    try {
      List.copyOf(readers).forEach(LogReader::close);
      List<CompletableFuture<Response>> closings =
          Stream.concat(List.copyOf(sessions).stream().map(AppendSession::startClose),
              List.copyOf(partitionedSessions).stream().map(PartitionedSession::startClose)).toList();
      closings.forEach(closing -> client.await(closing.exceptionally(ignored -> Response.DONE)));
      closings.stream().filter(CompletableFuture::isCompletedExceptionally).findFirst().ifPresent(client::await);
    } finally {
      client.close();
      if (ownedNetwork != null) {
        ownedNetwork.close();
      }
    }
  }

  private AppendSession createSession(String logName, String sessionName) {
    Response.LogLocation location = client.resolveLog(logName);
    AsyncSession opened = client.await(client.async.openSession(location, sessionName, client.timeout));
    AppendSession session = new AppendSession(client, opened, offset -> client.queryLog(location,
        new Query.ListNumberedBatches(sessionName, offset), SessionResponse.NumberedBatches.class), sessions::remove);
    sessions.add(session);
    return session;
  }

  private PartitionedSession createPartitionedSession(String logName, String sessionName) {
    PartitionedSession session = new PartitionedSession(client, logName, sessionName, partitionedSessions::remove);
    partitionedSessions.add(session);
    return session;
  }

  private LogReader addReader(LogReader reader) {
    readers.add(reader);
    return reader;
  }
}
