package io.tidemark.client.internal;

import io.netty.buffer.ByteBuf;
import io.tidemark.client.TidemarkException;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.MalformedDataException;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.ReadResponse;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.message.StreamControl;
import io.tidemark.protocol.model.Address;
import io.tidemark.protocol.model.LogVersion;
import io.tidemark.protocol.model.NodeInfo;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads consecutive records from one replica, and resumes on another at the exact offset. While one connection is too
 * slow, a {@link BlockReader} supplies them from several.
 */
public final class AsyncSubscription {
  private static final Logger LOGGER = LoggerFactory.getLogger(AsyncSubscription.class);
  private static final long ATTEMPT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final long MAX_SILENCE_LIMIT_NANOS = TimeUnit.SECONDS.toNanos(24);
  private static final long LOCAL_IDLE_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final AsyncClient client;
  private final ClientContext context;
  private final Response.LogLocation location;
  private final SubscriptionSpec spec;
  private final SubscriptionListener listener;
  private final CreditWindow window;
  private final NodeRotation rotation;
  private final LeaderAvoidance leaderAvoidance;
  private final SourceChoice sourceChoice;
  private final Timer retryTimer;
  private final SubscriptionTimeout timeout;
  private final Timer idleTimer;
  private final ThroughputPolicy policy;
  private final Callbacks callbacks = new Callbacks();
  private final DeliveryMonitor monitor;
  private final Operation operation = new Operation() {
    @Override
    public void start() {
      startTimeout();
      sendSubscribe();
    }

    @Override
    public void abort() {
      fail(Failures.createClosedFailure());
    }
  };
  private @Nullable LogRoute route;
  /** Absent while {@link #blocks} is present. */
  private @Nullable Exchange exchange;
  private @Nullable BlockReader blocks;
  /** Whether blocks could replace the source of {@link #exchange}. */
  private boolean canFetchBlocks;
  private boolean prefersBlocks;
  private boolean opened;
  private boolean ended;
  private long firstOffset;
  private long nextOffset;
  private long leaderEpochId;
  private volatile Optional<LogVersion> version = Optional.empty();
  private long stopOffset = Long.MAX_VALUE;
  private long silenceLimitNanos = NodeConnection.FAILOVER_SILENCE_NANOS;
  private long quietNanos;
  private long lastVisibleOffset;
  private boolean awaitingBacklog;
  /** Whether a local reader asks for a barrier nevertheless, so that a replica without a leader sends it elsewhere. */
  private boolean requestsBarrier;

  AsyncSubscription(AsyncClient client, ClientContext context, Response.LogLocation location, SubscriptionSpec spec,
      SubscriptionListener listener) {
    this.client = client;
    this.context = context;
    this.location = location;
    this.spec = spec;
    this.listener = listener;
    window = new CreditWindow(Math.min(context.options.getReadWindowBytes(), listener.getMaxWindowBytes()));
    nextOffset = location.resolveOffset(spec.fromOffset());
    leaderEpochId = spec.leaderEpochId();
    rotation = new NodeRotation(this::rankReplicas, context.random);
    leaderAvoidance = new LeaderAvoidance(context.random);
    sourceChoice = new SourceChoice(context, spec, this::resubscribe);
    retryTimer = new Timer(context.loop, this::sendSubscribe);
    timeout = new SubscriptionTimeout(context, spec, LogRoute.describeLog(location), this::fail);
    monitor = new DeliveryMonitor(context, location.logId(), callbacks);
    idleTimer = new Timer(context.loop, this::findCurrentReplica);
    policy = new ThroughputPolicy(context.loop.getNanoTime());
  }

  /** Reports that delivered bytes were used, which lets the replica send more. Callable from any thread. */
  public void returnCredit(int byteCount) {
    if (window.returnBytes(byteCount)) {
      context.loop.execute(this::grantCredit);
    }
  }

  /**
   * Makes the pings of an open subscription less frequent by {@code quietTime}, which delays its failover as much. Call
   * it on the client's event loop, before the subscription opens.
   */
  public void setQuietTime(Duration quietTime) {
    quietNanos = quietTime.toNanos();
  }

  /** Makes the subscription fetch blocks on any link, as simulations need. Call it on the client's event loop. */
  public void preferBlocks() {
    prefersBlocks = true;
  }

  /** Returns the log's version when the subscription opened. Callable from any thread. */
  public Optional<LogVersion> findVersion() {
    return version;
  }

  /** Ends the subscription without calling the listener. From another thread, it takes effect in a later task. */
  public void close() {
    context.loop.dispatch(this::end);
  }

  void submit() {
    if (!context.submit(operation)) {
      listener.onFailure(TidemarkException.of(Failures.createClosedFailure()));
    }
  }

  private LogRoute getRoute() {
    route = route == null ? context.getRoute(location) : route;
    return route;
  }

  private List<Address> rankReplicas() {
    if (spec.proxy().isPresent()) {
      return List.of(spec.proxy().get());
    }
    return spec.nodeId() == 0
        ? getRoute().rankReplicas()
        : getRoute().findReplica(spec.nodeId()).map(NodeInfo::address).stream().toList();
  }

  private void startTimeout() {
    if (!ended && (!opened || !spec.follow() || listener.limitsReconnection())) {
      timeout.startIfIdle();
    }
  }

  private void resubscribe() {
    cancelExchange();
    retryTimer.cancel();
    startTimeout();
    sendSubscribe();
  }

  private void sendSubscribe() {
    if (ended || !sourceChoice.selectSource()) {
      return;
    }
    Address address =
        sourceChoice.getProxy() == null || spec.proxy().isPresent() ? rotation.selectNode() : sourceChoice.getProxy();
    if (address == null) {
      confirmReplicas();
      return;
    }
    awaitingBacklog = false;
    var request = new LogRequest.Subscribe(location.logId(), nextOffset, spec.local() && !requestsBarrier,
        spec.consumerName(), window.resetCredit(), leaderEpochId, spec.filter());
    ResponseHandler handler = (response, payload) -> handleResponse(address, response, payload);
    handler = handler.withThrottleAction(() -> {
      timeout.cancel();
      monitor.recordThrottle();
      restartIdleTimer();
    });
    exchange = context.connections.send(address, spec.nodeId(), request, List.of(), handler)
        .setSilenceLimit(silenceLimitNanos).setTimeout(Math.max(ATTEMPT_TIMEOUT_NANOS, silenceLimitNanos));
  }

  /** The known location lacks the requested node, but may be outdated or come from a node that is cut off. */
  private void confirmReplicas() {
    timeout.recordProblem("it is not a known replica, and no majority of the metadata log has confirmed that");
    ReplicaConfirmation.confirmReplica(context, location, getRoute(), spec.nodeId()).whenComplete((unused, error) -> {
      if (error != null) {
        fail(Failures.unwrapFailure(error));
      } else {
        rotation.restart();
        sendSubscribe();
      }
    });
  }

  private void handleResponse(Address address, Response response, ByteBuf payload) {
    if (getRoute().isUnprovenDenial(address, response) && spec.nodeId() == 0) {
      handleFailure(address, Failure.of(ErrorCode.REPLICA_UNAVAILABLE, Failures.toFailure(response).message()));
    } else if (response instanceof ReadResponse.Records records && opened) {
      policy.recordMessage(payload.readableBytes(), records.isCongested() && window.isListenerCurrent(),
          context.loop.getNanoTime());
      handleRecords(address, payload, records);
      startBlocksIfNeeded(address);
      if (exchange != null && spec.nodeId() == 0
          && leaderAvoidance.shouldMove(records.fromLeader(), context.loop.getNanoTime())) {
        moveFromLeader(address);
      }
    } else if (response instanceof ReadResponse.Subscribed subscribed) {
      handleSubscribed(subscribed);
    } else {
      handleFailure(address, Failures.toFailure(response));
    }
  }

  private void startBlocksIfNeeded(Address source) {
    if (exchange != null && canFetchBlocks && (prefersBlocks || policy.shouldStartBlocks(context.loop.getNanoTime()))) {
      LOGGER.debug("Reading {} in blocks from offset {}", LogRoute.describeLog(location), nextOffset);
      cancelExchange();
      // Otherwise the blocks from that replica would wait behind a window of discarded records.
      context.connections.closeAbandonedConnections();
      blocks = new BlockReader(client, context, location, source, window, policy, callbacks);
    }
  }

  /** The leader's network and CPU are what appends wait for, so readers leave them to it where they can. */
  private void moveFromLeader(Address leaderAddress) {
    getRoute().reportLeader(leaderAddress);
    if (rankReplicas().indexOf(leaderAddress) > 0) {
      rotation.restart();
      resubscribe();
    }
  }

  /** To a local reader, a replica that is cut off from its peers looks like an idle log. */
  private void restartIdleTimer() {
    if (spec.local() && spec.follow() && spec.nodeId() == 0 && !requestsBarrier && !ended) {
      idleTimer.cancel();
      idleTimer.scheduleIfIdle(LOCAL_IDLE_NANOS);
    }
  }

  private void findCurrentReplica() {
    if (exchange != null && !awaitingBacklog && nextOffset >= lastVisibleOffset) {
      requestsBarrier = true;
      cancelExchange();
      rotation.restart();
      sendSubscribe();
    } else {
      restartIdleTimer();
    }
  }

  private void handleSubscribed(ReadResponse.Subscribed subscribed) {
    Optional<Long> restoredEndOffset = subscribed.version().flatMap(found -> found.findRestoreBelow(spec.fromOffset()));
    if (!opened && spec.isBareOffset() && restoredEndOffset.isPresent()) {
      fail(Failure.createAmbiguousOffset(spec.fromOffset(), restoredEndOffset.get()));
      return;
    }
    if (exchange != null) {
      exchange.setQuietNanos(quietNanos);
      // Bytes that were released before the request was sent are not in its credit, which may be too small to cause
      // another grant.
      grantCredit();
    }
    timeout.recordSubscribed(opened);
    if (!opened) {
      opened = true;
      version = subscribed.version();
      nextOffset = nextOffset < 0 ? subscribed.startOffset() : nextOffset;
      firstOffset = nextOffset;
      leaderEpochId = leaderEpochId == 0 ? subscribed.leaderEpochId() : leaderEpochId;
      stopOffset = spec.follow() ? Long.MAX_VALUE : subscribed.endOffset();
      listener.onHistory(leaderEpochId);
      // The nodes follow the metadata log, and must be silent while it is idle.
      if (location.logId() != ClientContext.METADATA_LOG_ID && quietNanos == 0 && !spec.local()) {
        monitor.start();
      }
      listener.onOpened(nextOffset, subscribed.endOffset());
    }
    canFetchBlocks = (subscribed.endPosition().isPresent() || sourceChoice.usesRemoteProxy()) && spec.nodeId() == 0
        && spec.proxy().isEmpty() && !spec.local() && spec.filter().matchesAll() && listener.allowsBlocks();
    awaitingBacklog = nextOffset < subscribed.endOffset();
    if (!awaitingBacklog) {
      rotation.resetBackoff();
    }
    lastVisibleOffset = subscribed.endOffset();
    restartIdleTimer();
    completeIfAtStop();
  }

  private void handleRecords(Address address, ByteBuf payload, ReadResponse.Records records) {
    if (!listener.admitRecords(payload.readableBytes(), () -> context.loop.execute(this::sendSubscribe))) {
      timeout.cancel();
      sourceChoice.stopWatching();
      cancelExchange();
      rotation.restart();
      return;
    }
    long endOffset;
    try {
      endOffset = BatchVerifier.verifyConsecutiveBatches(payload, nextOffset, nextOffset == firstOffset);
    } catch (MalformedDataException e) {
      LOGGER.warn("Reading offset {} of {} from another replica: {}", nextOffset, LogRoute.describeLog(location),
          e.getMessage());
      handleFailure(address, Failure.of(ErrorCode.CORRUPT_DATA, String.valueOf(e.getMessage())));
      return;
    }
    deliverRecords(payload, endOffset, records);
  }

  private void deliverRecords(ByteBuf payload, long endOffset, ReadResponse.Records records) {
    awaitingBacklog = false;
    timeout.cancel();
    rotation.resetBackoff();
    long fromOffset = nextOffset;
    window.recordDelivery(payload.readableBytes());
    nextOffset = Math.min(endOffset, stopOffset);
    leaderEpochId = records.leaderEpochId();
    lastVisibleOffset = records.visibleOffset();
    if (nextOffset >= lastVisibleOffset && exchange != null) {
      // A limit that was raised for the backlog would otherwise delay every later failover.
      silenceLimitNanos = NodeConnection.FAILOVER_SILENCE_NANOS;
      exchange.setSilenceLimit(silenceLimitNanos);
    }
    restartIdleTimer();
    listener.onHistory(leaderEpochId);
    listener.onRecords(payload, fromOffset, nextOffset, records.visibleOffset());
    completeIfAtStop();
  }

  private void handleFailure(Address address, Failure failure) {
    if (sourceChoice.absorbFailure(failure)) {
      resubscribe();
      return;
    }
    Failure otherCluster = opened ? context.connections.findOtherCluster(address, failure) : null;
    Failure refusal = rotation.recordFailure(failure,
        otherCluster != null ? otherCluster : context.connections.findRefusal(address, failure));
    if (refusal != null) {
      fail(refusal);
      return;
    }
    // A replica that serves local reads may be behind the one that served the earlier records.
    boolean isReplicaFault =
        failure.code() == ErrorCode.CORRUPT_DATA && !failure.conclusive() || Failures.isUnconfirmedDenial(failure)
            || failure.code() == ErrorCode.OFFSET_OUT_OF_RANGE && opened && spec.local();
    if (!Failures.isTransient(failure) && !isReplicaFault) {
      fail(failure);
      return;
    }
    timeout.recordFailure(failure);
    if (awaitingBacklog && failure.code() == ErrorCode.OUTCOME_UNKNOWN) {
      // On a slow link one large frame looks like silence, and would be abandoned on every replica in turn.
      silenceLimitNanos = Math.min(2 * silenceLimitNanos, MAX_SILENCE_LIMIT_NANOS);
    }
    cancelExchange();
    startTimeout();
    getRoute().refreshLocation();
    long delayNanos = rotation.nextDelayNanos();
    // After a round in which no replica had a majority, the reader needs none again.
    requestsBarrier &= delayNanos == 0;
    retryTimer.scheduleIfIdle(delayNanos);
    listener.onSourceFailure(failure);
  }

  private void grantCredit() {
    window.releaseReturnedBytes();
    if (blocks != null) {
      blocks.continueReading();
    } else if (exchange != null && exchange.isSent()) {
      int grantedBytes = window.refillCredit();
      if (grantedBytes > 0) {
        exchange.sendControl(new StreamControl.AddCredit(grantedBytes));
      }
    }
  }

  private void completeIfAtStop() {
    if (nextOffset >= stopOffset && !ended) {
      end();
      listener.onCompleted();
    }
  }

  private void fail(Failure failure) {
    if (!ended) {
      end();
      listener.onFailure(TidemarkException.of(failure));
    }
  }

  private void end() {
    ended = true;
    sourceChoice.stopWatching();
    cancelExchange();
    retryTimer.cancel();
    timeout.cancel();
    idleTimer.cancel();
    monitor.close();
    context.removeOperation(operation);
  }

  private void cancelExchange() {
    if (exchange != null) {
      exchange.cancel();
      exchange = null;
    }
    if (blocks != null) {
      blocks.close();
      blocks = null;
    }
    policy.restartInterval(context.loop.getNanoTime());
  }

  private final class Callbacks implements BlockReader.Owner, DeliveryMonitor.Owner {
    @Override
    public long getNextOffset() {
      return nextOffset;
    }

    @Override
    public boolean expectsRecords() {
      return (exchange != null || blocks != null) && window.isListenerCurrent();
    }

    @Override
    public void resubscribe() {
      AsyncSubscription.this.resubscribe();
    }

    @Override
    public void deliverRecords(ByteBuf batches, long endOffset, ReadResponse.Records records) {
      AsyncSubscription.this.deliverRecords(batches, endOffset, records);
    }

    @Override
    public List<Address> rankReplicas() {
      return getRoute().rankReplicas();
    }

    @Override
    public LogRequest.Subscribe createRequest() {
      return new LogRequest.Subscribe(location.logId(), nextOffset, false, spec.consumerName(), 0, leaderEpochId);
    }

    @Override
    public void stopBlocks(String reason) {
      LOGGER.debug("Reading {} on one connection from offset {}: {}", LogRoute.describeLog(location), nextOffset,
          reason);
      rotation.restart();
      resubscribe();
    }
  }
}
