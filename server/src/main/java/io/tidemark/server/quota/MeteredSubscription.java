package io.tidemark.server.quota;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidemark.protocol.Limits;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.Message;
import io.tidemark.protocol.message.ReadResponse;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.message.StreamControl;
import io.tidemark.protocol.message.ThrottleNotices;
import io.tidemark.protocol.model.Quota;
import io.tidemark.server.runtime.ForwardingPolicy;
import io.tidemark.server.runtime.ReadMeter;
import io.tidemark.transport.Connection;
import io.tidemark.transport.ConnectionListener;
import io.tidemark.transport.EventLoop;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * One subscription's view of its connection. It charges the records that are sent, and passes the reader's credit on in
 * slices as the quota allows, so a throttled reader holds no records in memory. {@link #send} may be called from any
 * thread; the other state belongs to the connection's loop.
 */
final class MeteredSubscription implements Connection, ForwardingPolicy, ReadMeter {
  /** All subscriptions of a user together hold the credit for a tenth of a second. */
  private static final int SLICES_PER_SECOND = 10;
  /** Any credit lets a whole batch pass. Beyond a debt of this duration, no subscription of the user keeps any. */
  private static final long MAX_DEBT_NANOS = Duration.ofMillis(200).toNanos();

  private final UserUsage usage;
  private final Connection connection;
  private final long requestId;
  private final ConnectionListener target;
  private final Consumer<MeteredSubscription> onEnded;
  private final Throttle throttle;
  private final AtomicLong sentBytes = new AtomicLong();
  /** Charged, and not sent yet. */
  private final AtomicLong prepaidBytes = new AtomicLong();
  /** The total credit that the reader has given. */
  private long offeredBytes;
  /** The part of {@code offeredBytes} that the source has. */
  private long grantedBytes;
  private volatile boolean withholdsCredit;
  private volatile boolean opened;
  /** The last of the {@link ReadRounds} in which a message of this subscription has left the user in debt. */
  private volatile long servedRound = -1;
  private boolean awaitsRound;
  private boolean closed;

  MeteredSubscription(UserUsage usage, Connection connection, long requestId, ConnectionListener target,
      Consumer<MeteredSubscription> onEnded) {
    this.usage = usage;
    this.connection = connection;
    this.requestId = requestId;
    this.target = target;
    this.onEnded = onEnded;
    throttle = new Throttle(usage.getReads(), connection, "read-bytes-per-second",
        notice -> connection.send(ThrottleNotices.convertId(requestId), notice), () -> adjustCredit(true));
  }

  /** With {@code defersCredit}, the source gets its first slice once it has accepted the subscription. */
  void subscribe(LogRequest.Subscribe request, boolean defersCredit) {
    usage.addSubscription(this);
    servedRound = usage.readRounds.findRunningRound();
    offeredBytes = Math.min(request.creditBytes(), Limits.MAX_CREDIT_BYTES);
    grantedBytes = defersCredit ? 0 : offeredBytes;
    withholdsCredit = grantedBytes < offeredBytes;
    target.onMessage(this, requestId, new LogRequest.Subscribe(request.logId(), request.fromOffset(), request.local(),
        request.consumerName(), (int) grantedBytes, request.leaderEpochId(), request.checksOffset(), request.filter()),
        Unpooled.EMPTY_BUFFER);
  }

  void addCredit(int creditBytes) {
    offeredBytes = Math.min(offeredBytes + Math.max(0, creditBytes), sentBytes.get() + Limits.MAX_CREDIT_BYTES);
    adjustCredit(false);
  }

  /** Stops granting credit. Later calls do nothing. */
  void endSubscription() {
    if (!closed) {
      closed = true;
      throttle.close();
      usage.removeSubscription(this);
      onEnded.accept(this);
    }
  }

  @Override
  public boolean tryPrepay(long sizeBytes) {
    if (!usage.getReads().isLimited()) {
      return true;
    }
    if (!usage.getReads().tryCharge(sizeBytes, MAX_DEBT_NANOS)) {
      scheduleAdjustment();
      return false;
    }
    prepaidBytes.addAndGet(sizeBytes);
    return true;
  }

  @Override
  public void send(long id, Message message, List<ByteBuf> payload) {
    boolean isLimited = usage.getReads().isLimited();
    Message sent = message;
    boolean hasRecords = message instanceof ReadResponse.Records || message instanceof ReadResponse.BlockData;
    if (hasRecords) {
      long sizeBytes = 0;
      for (ByteBuf buffer : payload) {
        sizeBytes += buffer.readableBytes();
      }
      sentBytes.addAndGet(sizeBytes);
      long paidBytes = Math.min(sizeBytes, prepaidBytes.getAndAccumulate(sizeBytes,
          (prepaid, used) -> Math.max(0, prepaid - used)));
      usage.getReads().countTransfer(paidBytes);
      usage.getReads().recordTransfer(sizeBytes - paidBytes);
      // A reader answers congestion by reading from further replicas.
      sent = isLimited && message instanceof ReadResponse.Records records ? records.withoutCongestion() : message;
    } else if (message instanceof ReadResponse.Subscribed) {
      opened = true;
    } else if (!(message instanceof ReadResponse.FetchRefused)) {
      dispatch(this::endSubscription);
    }
    connection.send(id, sent, payload);
    if (isLimited && hasRecords && exceedsMaxDebt()) {
      servedRound = usage.readRounds.recordTurn();
      usage.listSubscriptions().forEach(MeteredSubscription::scheduleAdjustment);
    } else if (isLimited || withholdsCredit) {
      scheduleAdjustment();
    }
  }

  @Override
  public Optional<Response.LogLocation> findForwardedLog(LogRequest request) {
    return connection instanceof ForwardingPolicy policy ? policy.findForwardedLog(request) : Optional.empty();
  }

  @Override
  public EventLoop getEventLoop() {
    return connection.getEventLoop();
  }

  @Override
  public String getPeerHost() {
    return connection.getPeerHost();
  }

  @Override
  public long getQueuedBytes() {
    return connection.getQueuedBytes();
  }

  @Override
  public long sampleRoundTripNanos() {
    return connection.sampleRoundTripNanos();
  }

  @Override
  public long getSendProgress() {
    return connection.getSendProgress();
  }

  @Override
  public void setReading(boolean reading) {
    connection.setReading(reading);
  }

  @Override
  public void close() {
    connection.close();
  }

  private boolean exceedsMaxDebt() {
    return usage.getReads().computeDelayNanos() > MAX_DEBT_NANOS;
  }

  private void scheduleAdjustment() {
    getEventLoop().execute(() -> dispatch(() -> adjustCredit(false)));
  }

  /** Refills the source's credit once half a slice is used, and takes back what exceeds a slice. */
  private void adjustCredit(boolean hasPassed) {
    withholdsCredit = grantedBytes < offeredBytes;
    if (closed || !opened) {
      return;
    }
    boolean isInDebt = exceedsMaxDebt();
    if (isInDebt) {
      grantCredit(Math.min(0, sentBytes.get() - grantedBytes));
    }
    if (throttle.isWaiting()) {
      return;
    }
    long rate = usage.getReads().getRate();
    if (rate == Quota.UNLIMITED) {
      grantCredit(offeredBytes - grantedBytes);
      return;
    }
    long totalBytes = sentBytes.get();
    long sliceBytes = Math.max(1, rate / SLICES_PER_SECOND / usage.getSubscriptionCount());
    long targetBytes = Math.min(sliceBytes, offeredBytes - totalBytes);
    long creditBytes = grantedBytes - totalBytes;
    if (creditBytes > 2 * sliceBytes
        || targetBytes > 0 && creditBytes <= targetBytes / 2 && (hasPassed && !isInDebt || throttle.tryPass(0))
            && takeTurn()) {
      grantCredit(targetBytes - creditBytes);
    }
  }

  /** Returns false if this subscription has had its turn, and then adjusts the credit again after the others' time. */
  private boolean takeTurn() {
    long round = servedRound;
    if (!usage.readRounds.isCurrent(round) || usage.getSubscriptionCount() == 1) {
      return true;
    }
    if (!awaitsRound) {
      awaitsRound = true;
      long turnCount = usage.readRounds.getTurnCount();
      getEventLoop().schedule(ReadRounds.TURN_DELAY_NANOS, () -> dispatch(() -> {
        awaitsRound = false;
        usage.readRounds.endIdleRound(round, turnCount);
        adjustCredit(false);
      }));
    }
    return false;
  }

  private void grantCredit(long changeBytes) {
    grantedBytes += changeBytes;
    withholdsCredit = grantedBytes < offeredBytes;
    if (changeBytes != 0) {
      target.onMessage(connection, requestId, new StreamControl.AddCredit(Math.toIntExact(changeBytes)),
          Unpooled.EMPTY_BUFFER);
    }
  }
}
