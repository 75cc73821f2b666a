package io.tidemark.server.request;

import io.netty.buffer.ByteBuf;
import io.tidemark.client.TidemarkException;
import io.tidemark.client.internal.AsyncSubscription;
import io.tidemark.client.internal.SubscriptionListener;
import io.tidemark.client.internal.SubscriptionSpec;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.ReadResponse;
import io.tidemark.protocol.message.Response;
import io.tidemark.server.loop.EventLoopContext;
import io.tidemark.server.runtime.ReadMeter;
import io.tidemark.server.runtime.Responder;
import io.tidemark.transport.Connection;
import io.tidemark.transport.MemoryQuota;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Serves a subscription from other nodes, for a log of which this node has no replica. Its state belongs to the log's
 * event loop. Records count against the node's read quota until the client has taken them.
 */
final class ForwardedSubscription implements SubscriptionListener {
  private static final Duration OPEN_TIMEOUT = Duration.ofSeconds(3);
  private static final long QUOTA_RETRY_NANOS = Duration.ofMillis(100).toNanos();

  private static final int METERED_WINDOW_BYTES = 1 << 20;

  private final EventLoopContext loop;
  private final MemoryQuota readQuota;
  private final Connection connection;
  private final LogRequest.Subscribe request;
  private final Responder responder;
  private @Nullable AsyncSubscription upstream;
  private MemoryQuota.@Nullable Reservation reservation;
  private long leaderEpochId;
  private boolean closed;
  /** Whether a user's quota withholds credit. Otherwise the window of {@code upstream} is the only limit. */
  private boolean metered;
  private long creditBytes;
  /** The delivered bytes that {@code upstream} still counts against its window. */
  private long heldBytes;
  private @Nullable Runnable onCredit;

  ForwardedSubscription(EventLoopContext loop, MemoryQuota readQuota, Connection connection,
      LogRequest.Subscribe request, Responder responder) {
    this.loop = loop;
    this.readQuota = readQuota;
    this.connection = connection;
    this.request = request;
    this.responder = responder;
    creditBytes = request.creditBytes();
    metered = creditBytes == 0;
  }

  /** May be called from any thread, as may {@link #addCredit} and {@link #close}. */
  void open(Response.LogLocation location) {
    loop.eventLoop().execute(() -> {
      if (!closed) {
        upstream = loop.client().subscribe(location, new SubscriptionSpec(request.fromOffset(), true, request.local(),
            0, request.consumerName(), OPEN_TIMEOUT).withLeaderEpochId(request.leaderEpochId()), this);
      }
    });
  }

  /** A quota takes credit back by a negative {@code changeBytes}. */
  void addCredit(int changeBytes) {
    loop.eventLoop().execute(() -> {
      creditBytes += changeBytes;
      metered |= changeBytes < 0;
      releaseWindow(metered ? heldBytes : Math.min(heldBytes, changeBytes));
      Runnable waiting = onCredit;
      if (waiting != null && creditBytes > 0) {
        onCredit = null;
        waiting.run();
      }
    });
  }

  void close() {
    loop.eventLoop().execute(() -> {
      closed = true;
      releaseReservation();
      if (upstream != null) {
        upstream.close();
      }
    });
  }

  @Override
  public void onHistory(long id) {
    leaderEpochId = id;
  }

  @Override
  public void onOpened(long startOffset, long endOffset) {
    responder.respond(
        new ReadResponse.Subscribed(startOffset, endOffset, leaderEpochId,
            Objects.requireNonNull(upstream).findVersion()));
  }

  /** Silence would look like an idle log, although only this node may be cut off. */
  @Override
  public boolean limitsReconnection() {
    return true;
  }

  @Override
  public boolean allowsBlocks() {
    return false;
  }

  @Override
  public int getMaxWindowBytes() {
    return metered ? METERED_WINDOW_BYTES : Integer.MAX_VALUE;
  }

  @Override
  public boolean admitRecords(int sizeBytes, Runnable onCapacity) {
    releaseReservation(); // Records that failed their checksum were admitted and not delivered.
    if (metered && creditBytes <= 0) {
      onCredit = onCapacity;
      return false;
    }
    reservation = readQuota.tryOverdraw(sizeBytes);
    if (reservation != null && !ReadMeter.admitRecords(connection, sizeBytes)) {
      releaseReservation();
    }
    if (reservation == null) {
      loop.eventLoop().schedule(QUOTA_RETRY_NANOS, onCapacity);
    }
    return reservation != null;
  }

  @Override
  public void onRecords(ByteBuf batches, long fromOffset, long toOffset, long visibleOffset) {
    MemoryQuota.Reservation admitted = Objects.requireNonNull(reservation);
    reservation = null;
    creditBytes -= batches.readableBytes();
    heldBytes += batches.readableBytes();
    if (metered) {
      releaseWindow(heldBytes);
    }
    admitted.watchProgress(connection::getSendProgress, connection::close);
    // A slice would keep the whole read buffer allocated.
    responder.respond(new ReadResponse.Records(visibleOffset, false, leaderEpochId),
        List.of(admitted.attachTo(batches.copy(), () -> {})));
  }

  @Override
  public void onFailure(TidemarkException exception) {
    responder.respond(exception.getFailure());
  }

  private void releaseWindow(long sizeBytes) {
    if (upstream != null && sizeBytes > 0) {
      heldBytes -= sizeBytes;
      upstream.returnCredit(Math.toIntExact(sizeBytes));
    }
  }

  private void releaseReservation() {
    if (reservation != null) {
      reservation.close();
      reservation = null;
    }
  }
}
