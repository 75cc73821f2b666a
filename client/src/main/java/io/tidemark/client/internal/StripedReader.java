package io.tidemark.client.internal;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidemark.protocol.Limits;
import io.tidemark.protocol.MalformedDataException;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.ReadResponse;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.Address;
import io.tidemark.protocol.stripe.PeerShare;
import io.tidemark.protocol.stripe.SlotOffsets;
import io.tidemark.protocol.stripe.Slots;
import io.tidemark.protocol.stripe.StripeScheduler;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Continues an open subscription with a stripe from each of several sources. It reports no errors: whatever moving
 * slots cannot solve makes it stop, and the single subscription that follows gets the authoritative answer.
 */
final class StripedReader {
  private static final Logger LOGGER = LoggerFactory.getLogger(StripedReader.class);
  /** The followers of a log with five voters. */
  private static final int MAX_REPLICA_COUNT = 4;
  private static final long MIN_WINDOW_BYTES = 8 << 20;
  /** With large batches, each source still has credit for a few. */
  private static final long MIN_WINDOW_MESSAGE_COUNT = 32;
  private static final long OPEN_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final long REOPEN_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long MAINTENANCE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  /** The ticks of a current reader end this long after the last message. */
  private static final long IDLE_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** The subscription on whose behalf the stripes are read. */
  interface Owner {
    List<Address> rankReplicas();

    /** Returns a request without credit that continues after the delivered records. */
    LogRequest.Subscribe createRequest();

    /** Returns whether the listener's window admits more records. */
    boolean hasCapacity();

    void deliverRun(ReassemblyBuffer.Run run, long visibleOffset);

    /** Closes the reader, and continues on one connection. */
    void stopStripes(String reason);
  }

  private final ClientContext context;
  private final Owner owner;
  private final SubscriptionListener listener;
  private final StripePolicy policy;
  private final int blockBits;
  private final Map<Address, StripeStream> streams = new LinkedHashMap<>();
  private final Map<Address, Long> failureNanos = new HashMap<>();
  private final StripeScheduler<Address> scheduler;
  private final SlotOffsets receivedOffsets;
  private final HistoryAgreement history;
  private final ReassemblyBuffer buffer;
  private final Timer tickTimer;
  private final Timer maintenanceTimer;
  private Map<Address, PeerShare> peerShares = Map.of();
  /** The slots that peers may take from this reader, which must therefore receive them although it is behind. */
  private long rootSlotMask;
  private long visibleOffset;
  private long lastMessageNanos;
  /** The bytes delivered since the last {@link #maintainStreams}. */
  private long intervalBytes;
  /** The decaying maximum of {@link #intervalBytes}. It limits the credit, since a moved slot's queue is sent twice. */
  private long recentIntervalBytes;
  private long minWindowBytes = MIN_WINDOW_BYTES;
  private boolean closed;

  /** Takes over {@code first}, which has delivered whole batches of {@code leaderEpochId} up to its agreed offset. */
  StripedReader(ClientContext context, Owner owner, SubscriptionListener listener, StripePolicy policy,
      StripeStream first, long leaderEpochId, int blockBits) {
    this.context = context;
    this.owner = owner;
    this.listener = listener;
    this.policy = policy;
    this.blockBits = blockBits;
    lastMessageNanos = context.loop.getNanoTime();
    first.isOpen = true;
    streams.put(first.address, first);
    scheduler = new StripeScheduler<>(first.address, first.agreedOffset);
    receivedOffsets = new SlotOffsets(first.agreedOffset);
    history = new HistoryAgreement(leaderEpochId, first.agreedOffset);
    buffer = new ReassemblyBuffer(context.allocator, first.agreedOffset);
    tickTimer = new Timer(context.loop, this::measureSources);
    maintenanceTimer = new Timer(context.loop, this::maintainStreams);
  }

  /** Opens the missing streams. The slots that {@code shares} omits are read from replicas. */
  void setPeerShares(Map<Address, PeerShare> shares) {
    peerShares = shares;
    rootSlotMask = shares.isEmpty()
        ? 0
        : ~shares.values().stream().mapToLong(PeerShare::slotMask).reduce(0, (left, right) -> left | right);
    scheduler.setRootSlots(rootSlotMask);
    maintainStreams();
  }

  void handleResponse(Address address, Response response, ByteBuf payload) {
    StripeStream stream = Objects.requireNonNull(streams.get(address));
    if (response instanceof ReadResponse.Records records && stream.isOpen) {
      handleRecords(stream, records, payload);
    } else if (response instanceof ReadResponse.Subscribed subscribed && subscribed.acceptsStripes()
        && subscribed.minStripeOffset() <= buffer.getNextOffset() && !stream.isOpen) {
      stream.isOpen = true;
      stream.agreedOffset =
          Math.max(stream.agreedOffset, history.findAgreedOffset(subscribed.leaderEpochId(), subscribed.startOffset()));
      // Its slots are then added at their current offsets, not at that of the request.
      stream.assignSlots(0, receivedOffsets, buffer.getNextOffset(), blockBits);
      if (stream.isReplica) {
        scheduler.addReplica(address);
      }
      applyPeerShares();
    } else if (stream.isReplica && stream.isOpen && !Failures.isTransient(Failures.toFailure(response))) {
      owner.stopStripes(Failures.toFailure(response).message());
    } else {
      dropStream(stream, response.toString());
    }
    updateStreams();
  }

  /** Continues after the listener has returned credit. */
  void resumeDelivery() {
    deliverRuns();
    updateStreams();
  }

  void close() {
    closed = true;
    tickTimer.cancel();
    maintenanceTimer.cancel();
    streams.values().forEach(stream -> stream.exchange.cancel());
    streams.clear();
    buffer.close();
  }

  private void handleRecords(StripeStream stream, ReadResponse.Records records, ByteBuf payload) {
    long scannedOffset = records.scannedOffset();
    try {
      if (records.slotMask() == 0) {
        // The first source sent this before it received its slots.
        scannedOffset = BatchVerifier.verifyConsecutiveBatches(payload, stream.agreedOffset, false);
      } else {
        BatchVerifier.verifyStripe(payload, records.slotMask(), blockBits, scannedOffset, records.baseOffsetSum());
        minWindowBytes = Math.max(minWindowBytes, MIN_WINDOW_MESSAGE_COUNT * payload.readableBytes());
      }
    } catch (MalformedDataException e) {
      LOGGER.warn("Reading the stripe of {} from another source: {}", stream.address, e.getMessage());
      dropStream(stream, "corrupt data");
      return;
    }
    if (!history.acceptMessage(stream.agreedOffset, records.leaderEpochId(), scannedOffset)) {
      dropStream(stream, "leaderEpochId=" + records.leaderEpochId() + " is unverified at offset " + scannedOffset);
      return;
    }
    stream.agreedOffset = Math.max(stream.agreedOffset, scannedOffset);
    scheduler.recordMessage(stream.address, payload.readableBytes(), scannedOffset,
        records.isCongested() && (peerShares.isEmpty() || !stream.isAhead()));
    stream.recordPayload(payload.readableBytes());
    stream.isLeader = records.fromLeader();
    lastMessageNanos = context.loop.getNanoTime();
    visibleOffset = Math.max(visibleOffset, Math.max(scannedOffset, records.visibleOffset()));
    ByteBuf stored = payload.isReadable()
        ? buffer.addBatches(payload, records.leaderEpochId(), stream::releasePayload)
        : Unpooled.EMPTY_BUFFER;
    advanceSlots(records.slotMask() == 0 ? Slots.ALL : records.slotMask(), scannedOffset, records.leaderEpochId(),
        stored, stream.isReplica);
    policy.recordMessage(payload.readableBytes(), records.isCongested() && owner.hasCapacity(),
        context.loop.getNanoTime());
    deliverRuns();
    if (!closed && buffer.getSizeBytes() > 2 * getMaxWindowBytes() + Limits.MAX_FRAME_BYTES) {
      owner.stopStripes(buffer.getSizeBytes() + " bytes wait for offset " + buffer.getNextOffset());
    }
  }

  /** Reports the payload once for each offset at which some of its slots stood. That is usually one offset. */
  private void advanceSlots(long slotMask, long scannedOffset, long leaderEpochId, ByteBuf batches,
      boolean isFromReplica) {
    long fromOffset = receivedOffsets.findMinOffset(slotMask);
    while (fromOffset < scannedOffset) {
      long advancedMask = receivedOffsets.selectSlots(slotMask, fromOffset, fromOffset + 1);
      receivedOffsets.setOffsets(advancedMask, scannedOffset);
      if (blockBits == Slots.NO_BLOCKS) {
        listener.onStripe(batches, advancedMask, fromOffset, scannedOffset, leaderEpochId, isFromReplica);
      }
      fromOffset = receivedOffsets.findMinOffset(slotMask);
    }
  }

  private void deliverRuns() {
    while (!closed && owner.hasCapacity()) {
      ReassemblyBuffer.Run run = buffer.pollRun();
      if (run == null) {
        if (receivedOffsets.getOffset(computeNextSlot()) > buffer.getNextOffset()) {
          owner.stopStripes("a source omitted the batch at offset " + buffer.getNextOffset());
        }
        return;
      }
      intervalBytes += run.batches().readableBytes();
      recentIntervalBytes = Math.max(recentIntervalBytes, intervalBytes);
      try {
        owner.deliverRun(run, visibleOffset);
      } finally {
        run.batches().release();
      }
    }
  }

  private int computeNextSlot() {
    return Slots.computeSlot(buffer.getNextOffset(), blockBits);
  }

  /** Sends the scheduler's decisions, and credit. */
  private void updateStreams() {
    if (closed) {
      return;
    }
    long currentWindowBytes = Math.min(getMaxWindowBytes(), Math.max(minWindowBytes, recentIntervalBytes));
    long missingSlotMask = owner.hasCapacity() ? 1L << computeNextSlot() : 0;
    for (StripeStream stream : streams.values()) {
      if (stream.isOpen) {
        stream.assignSlots(scheduler.getSlotMask(stream.address), receivedOffsets, buffer.getNextOffset(), blockBits);
        stream.grantCredit(currentWindowBytes, rootSlotMask, missingSlotMask);
      }
    }
    if (buffer.getNextOffset() < visibleOffset || context.loop.getNanoTime() - lastMessageNanos < IDLE_TIMEOUT_NANOS) {
      tickTimer.scheduleIfIdle(StripeScheduler.TICK_NANOS);
    }
  }

  /** Any one of many peers is often late, and the others should not have to wait for it. */
  private long getMaxWindowBytes() {
    return (peerShares.isEmpty() ? 2L : 4L) * context.options.getReadWindowBytes();
  }

  private void measureSources() {
    if (!owner.hasCapacity()) {
      return;
    }
    scheduler.onTick(receivedOffsets, history.getEndOffset(), visibleOffset,
        address -> Objects.requireNonNull(streams.get(address)).hasCredit());
    updateStreams();
  }

  private void maintainStreams() {
    long nowNanos = context.loop.getNanoTime();
    if (peerShares.isEmpty() ? !policy.acceptsBlockBits(blockBits) : blockBits != Slots.NO_BLOCKS) {
      owner.stopStripes("blockBits=" + blockBits + " no longer fits");
      return;
    }
    if (peerShares.isEmpty() && policy.shouldStopStripes(nowNanos)) {
      owner.stopStripes("one connection is as fast");
      return;
    }
    failureNanos.values().removeIf(timeNanos -> nowNanos - timeNanos >= REOPEN_DELAY_NANOS);
    recentIntervalBytes = (3 * recentIntervalBytes + intervalBytes) / 4;
    intervalBytes = 0;
    selectReplicas();
    peerShares.keySet().stream().filter(this::canOpenStream).toList().forEach(address -> openStream(address, false));
    applyPeerShares();
    updateStreams();
    maintenanceTimer.reschedule(MAINTENANCE_INTERVAL_NANOS);
  }

  /** The leader ranks last, and is a source only while there are too few others. */
  private void selectReplicas() {
    List<StripeStream> followers =
        streams.values().stream().filter(stream -> stream.isReplica && !stream.isLeader).toList();
    if (followers.size() < MAX_REPLICA_COUNT) {
      owner.rankReplicas().stream().filter(this::canOpenStream).limit(MAX_REPLICA_COUNT - followers.size()).toList()
          .forEach(address -> openStream(address, true));
    } else if (followers.stream().allMatch(stream -> stream.isOpen)) {
      streams.values().stream().filter(stream -> stream.isLeader).toList().forEach(this::removeStream);
    }
  }

  /** Former parents keep their slots while new ones are being opened, which spares the replicas. */
  private void applyPeerShares() {
    List<StripeStream> peers = streams.values().stream().filter(stream -> !stream.isReplica).toList();
    boolean areAllOpen = peers.stream().allMatch(peer -> peer.isOpen);
    for (StripeStream peer : peers) {
      PeerShare share = peerShares.get(peer.address);
      if (share != null && peer.isOpen) {
        scheduler.putPeer(peer.address, share);
      } else if (share == null && areAllOpen) {
        removeStream(peer);
      }
    }
  }

  private boolean canOpenStream(Address address) {
    return !streams.containsKey(address) && !failureNanos.containsKey(address);
  }

  /**
   * The request has no credit, so a source that does not accept stripes sends no record. A peer is opened at its own
   * end without a barrier: peers that are all behind need each other to catch up.
   */
  private void openStream(Address address, boolean isReplica) {
    LogRequest.Subscribe request = owner.createRequest();
    if (!isReplica) {
      request = new LogRequest.Subscribe(request.logId(), LogRequest.FROM_END, true, "", 0);
    }
    Exchange exchange = context.connections
        .send(address, request, List.of(), (response, payload) -> handleResponse(address, response, payload))
        .setSilenceLimit(NodeConnection.FAILOVER_SILENCE_NANOS).setTimeout(OPEN_TIMEOUT_NANOS);
    streams.put(address, new StripeStream(address, isReplica, exchange, Math.max(0, request.fromOffset()), 0));
  }

  private void dropStream(StripeStream stream, String reason) {
    LOGGER.debug("The stripe from {} ended: {}", stream.address, reason);
    failureNanos.put(stream.address, context.loop.getNanoTime());
    removeStream(stream);
    if (!scheduler.hasReplica()) {
      owner.stopStripes("no replica is left");
    }
  }

  private void removeStream(StripeStream stream) {
    stream.exchange.cancel();
    streams.remove(stream.address);
    scheduler.removeSource(stream.address);
  }
}
