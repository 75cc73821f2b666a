package io.tidemark.client.internal;

import io.netty.buffer.ByteBuf;
import io.netty.util.NetUtil;
import io.tidemark.client.internal.SharedReads.Delivery;
import io.tidemark.protocol.message.ReadResponse;
import io.tidemark.protocol.model.Address;
import java.net.InetAddress;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One subscription's part in {@link SharedReads}, from when one connection is first too slow for it. A borrower keeps a
 * subscription of its own, without credit, and delivers only while that is open. Its source thus checks its rights, its
 * history and its eviction. Used on the client's event loop, apart from the methods of the listener.
 */
final class SubscriptionSharing implements SharedReads.Listener {
  private static final Logger LOGGER = LoggerFactory.getLogger(SubscriptionSharing.class);
  private static final long SEARCH_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  /** A lender that delivers nothing for a whole interval loses its borrowers. */
  private static final long CHECK_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** The subscription. */
  interface Owner {
    void deliverRecords(ByteBuf batches, long endOffset, ReadResponse.Records records);

    void resubscribe();
  }

  private final ClientContext context;
  private final long logId;
  private final CreditWindow window;
  private final Owner owner;
  private final Timer checkTimer;
  /** Guarded by itself, as are {@link #queuedBytes} and {@link #hasLoanEnded}. */
  private final Deque<Delivery> queue = new ArrayDeque<>();
  private long queuedBytes;
  private boolean hasLoanEnded;
  private volatile boolean wasOffered;
  private SharedReads.@Nullable Member member;
  private @Nullable Delivery lastDelivery;
  private final long openSequence;
  private volatile long attemptSequence;
  private long nextSearchNanos;
  private double bytesPerRecord;
  private long checkedVisibleOffset;
  private boolean isSourceRemote;
  private boolean isSourceOpen;
  private boolean borrowing;

  SubscriptionSharing(ClientContext context, long logId, CreditWindow window, Owner owner) {
    this.context = context;
    this.logId = logId;
    this.window = window;
    this.owner = owner;
    checkTimer = new Timer(context.loop, this::checkLender);
    nextSearchNanos = context.loop.getNanoTime();
    openSequence = context.sharedReads.drawSequence();
  }

  boolean isBorrowing() {
    return borrowing;
  }

  /** Precedes each request to {@code source}. Sharing ends unless it is allowed, and saves bytes on a link. */
  void startAttempt(Address source, boolean isAllowed) {
    attemptSequence = context.sharedReads.drawSequence();
    isSourceRemote = isAllowed && context.options.sharesReads() && !isLoopback(source.host());
    if (!isSourceRemote) {
      close();
    }
  }

  /** Reports whether the subscription's source has accepted its latest request, and not ended it. */
  void setSourceOpen(boolean isOpen) {
    isSourceOpen = isOpen;
    if (isOpen && borrowing) {
      context.loop.execute(this::deliverQueuedRecords);
    }
  }

  /** Passes a delivery of the subscription to its borrowers. */
  void recordDelivery(Delivery delivery) {
    lastDelivery = delivery;
    if (member != null && !borrowing) {
      context.sharedReads.recordDelivery(member, delivery, attemptSequence, window.isListenerCurrent());
    }
    bytesPerRecord = (double) delivery.batches().readableBytes() / (delivery.endOffset() - delivery.fromOffset());
  }

  /** Called when one connection is too slow. Returns whether the subscription has become a borrower. */
  boolean startSharing() {
    if (member == null && isSourceRemote) {
      member = context.sharedReads.addMember(
          new SharedReads.LogKey(context.identifyClusterCopy(), context.usesTls, logId), this,
          openSequence);
      if (lastDelivery != null) {
        // A new member has no borrower, so the released buffer is not used.
        context.sharedReads.recordDelivery(member, lastDelivery, attemptSequence, window.isListenerCurrent());
        searchLender();
      }
    }
    return borrowing;
  }

  /** Follows a delivery. If there is a lender, the subscription replaces its request by one without credit. */
  void searchLender() {
    long nowNanos = context.loop.getNanoTime();
    if (member == null || borrowing || nowNanos - nextSearchNanos < 0) {
      return;
    }
    nextSearchNanos = nowNanos + SEARCH_INTERVAL_NANOS;
    if (window.isListenerCurrent() && context.sharedReads.startBorrowing(member, bytesPerRecord)) {
      LOGGER.debug("Taking the records of log {} from another subscription of this process", logId);
      borrowing = true;
      checkedVisibleOffset = 0;
      checkTimer.reschedule(CHECK_INTERVAL_NANOS);
      owner.resubscribe();
      context.connections.closeAbandonedConnections();
    }
  }

  void close() {
    if (member != null) {
      stopBorrowing(member);
      context.sharedReads.removeMember(member);
      member = null;
    }
  }

  @Override
  public boolean offerDelivery(Delivery delivery) {
    wasOffered = true;
    synchronized (queue) {
      if (queuedBytes > context.options.getReadWindowBytes()) {
        return false;
      }
      queuedBytes += delivery.batches().readableBytes();
      queue.add(delivery.retainCopy());
      if (queue.size() == 1) {
        context.loop.execute(this::deliverQueuedRecords);
      }
    }
    return true;
  }

  @Override
  public void onLoanEnded() {
    synchronized (queue) {
      hasLoanEnded = true;
    }
    context.loop.execute(this::deliverQueuedRecords);
  }

  @Override
  public void requestNewAttempt() {
    long currentSequence = attemptSequence;
    context.loop.execute(() -> {
      if (member != null && attemptSequence == currentSequence) {
        owner.resubscribe();
      }
    });
  }

  private static boolean isLoopback(String host) {
    InetAddress address = NetUtil.createInetAddressFromIpAddressString(host);
    return address == null ? host.equals("localhost") : address.isLoopbackAddress();
  }

  private void deliverQueuedRecords() {
    while (borrowing) {
      Delivery delivery;
      boolean isLast;
      synchronized (queue) {
        delivery = isSourceOpen ? queue.poll() : null;
        queuedBytes -= delivery == null ? 0 : delivery.batches().readableBytes();
        isLast = hasLoanEnded;
      }
      if (delivery == null) {
        if (isLast) {
          readFromSource();
        }
        return;
      }
      try {
        deliverBorrowedRecords(delivery);
      } finally {
        delivery.batches().release();
      }
    }
  }

  private void deliverBorrowedRecords(Delivery delivery) {
    Delivery last = Objects.requireNonNull(lastDelivery);
    if (delivery.endOffset() <= last.endOffset()) {
      return;
    }
    // Two readers that have a record of the same leadership at one offset have the same records below it.
    long lenderEpochId =
        delivery.fromOffset() == last.endOffset() ? delivery.previousEpochId() : delivery.leaderEpochId();
    if (delivery.fromOffset() <= last.endOffset() && lenderEpochId == last.leaderEpochId() && window.hasCapacity()) {
      owner.deliverRecords(delivery.batches(), delivery.endOffset(),
          new ReadResponse.Records(delivery.visibleOffset(), false, delivery.leaderEpochId()));
    } else {
      nextSearchNanos = context.loop.getNanoTime() + CHECK_INTERVAL_NANOS;
      readFromSource();
    }
  }

  private void checkLender() {
    Delivery last = Objects.requireNonNull(lastDelivery);
    if (!wasOffered && member != null) {
      context.sharedReads.reportIdleLender(member);
    } else if (isSourceOpen && last.endOffset() < checkedVisibleOffset) {
      // A source checks the floor and the eviction of a reader that is behind only when that reader asks for records.
      owner.resubscribe();
    }
    wasOffered = false;
    checkedVisibleOffset = last.visibleOffset();
    checkTimer.scheduleIfIdle(CHECK_INTERVAL_NANOS);
  }

  private void readFromSource() {
    stopBorrowing(Objects.requireNonNull(member));
    owner.resubscribe();
  }

  private void stopBorrowing(SharedReads.Member borrower) {
    context.sharedReads.stopBorrowing(borrower);
    borrowing = false;
    checkTimer.cancel();
    synchronized (queue) {
      queue.forEach(delivery -> delivery.batches().release());
      queue.clear();
      queuedBytes = 0;
      hasLoanEnded = false;
    }
  }
}
