package io.tidemark.kafka.data;

import io.tidemark.kafka.access.NativeChannel;
import io.tidemark.protocol.message.Response;
import io.tidemark.server.runtime.NodeResources;
import io.tidemark.transport.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** The buffers of one connection, and the wait of its one open fetch. Used on the connection's loop. */
final class FetchBuffers {
  static final int MAX_RESPONSE_BYTES = 32 << 20;
  private static final int MAX_WAIT_MILLIS = 60_000;
  private static final int MIN_CREDIT_BYTES = 16 << 10;
  /** The credit that the partitions with a backlog share, beyond the equal part of every partition. */
  private static final int BACKLOG_CREDIT_BYTES = 16 << 20;
  private static final long IDLE_CHECK_NANOS = Duration.ofSeconds(1).toNanos();
  private static final int MAX_IDLE_CHECK_COUNT = 20;

  private final NativeChannel channel;
  private final NodeResources resources;
  private final BooleanSupplier hasReadQuota;
  private final Runnable onChanged;
  private final Map<Long, FetchBuffer> buffersByLogId = new HashMap<>();
  /** The buffers of the open fetch. */
  private final List<FetchBuffer> awaitedBuffers = new ArrayList<>();
  private EventLoop.@Nullable Timer waitTimer;
  private EventLoop.@Nullable Timer idleTimer;
  private boolean hasWaitExpired;
  private int freeBacklogCreditBytes = BACKLOG_CREDIT_BYTES;

  /** {@code onChanged} runs whenever {@link #isReady} may have a new result. */
  FetchBuffers(NativeChannel channel, NodeResources resources, BooleanSupplier hasReadQuota, Runnable onChanged) {
    this.hasReadQuota = hasReadQuota;
    this.channel = channel;
    this.resources = resources;
    this.onChanged = onChanged;
  }

  /** Returns a buffer that starts at {@code offset}, and adds it to the open fetch. */
  FetchBuffer openBuffer(FetchRequest request, Response.LogLocation log, long offset, int maxBytes) {
    long logId = log.logId();
    FetchBuffer buffer = buffersByLogId.get(logId);
    if (buffer == null || buffer.getNextOffset() != offset || holdsScarceCredit(buffer)) {
      closeBuffer(logId);
      // Twice the size of a fetch, so that the next one is read while the client processes this one.
      long creditBytes = Math.min(2L * maxBytes, MAX_RESPONSE_BYTES / request.partitions().size());
      buffer = new FetchBuffer(channel, log, offset, (int) Math.max(creditBytes, MIN_CREDIT_BYTES), onChanged);
      buffersByLogId.put(logId, buffer);
    }
    if (buffer.hasBacklog()) {
      raiseCredit(buffer, maxBytes);
    }
    buffer.markUsed();
    buffer.refreshVisibleOffset(hasReadQuota.getAsBoolean());
    awaitedBuffers.add(buffer);
    if (idleTimer == null) {
      idleTimer = channel.schedule(IDLE_CHECK_NANOS, this::closeIdleBuffers);
    }
    return buffer;
  }

  /** Lets the open fetch expire after its maximum wait. */
  void startWait(FetchRequest request) {
    waitTimer = channel.schedule(TimeUnit.MILLISECONDS.toNanos(Math.clamp(request.maxWaitMillis(), 0, MAX_WAIT_MILLIS)),
        this::expireWait);
  }

  boolean isRefreshing() {
    return awaitedBuffers.stream().anyMatch(FetchBuffer::isRefreshing);
  }

  /** An empty answer waits for the subscriptions' barriers, so that its high watermarks are current. */
  boolean isReady(FetchRequest request) {
    long bufferedBytes = 0;
    boolean isOpening = false;
    for (FetchBuffer buffer : awaitedBuffers) {
      if (buffer.getFailure() == null) {
        if (buffer.isFull()) {
          return true;
        }
        bufferedBytes += buffer.getBufferedBytes();
        isOpening |= buffer.getVisibleOffset() < 0;
      }
    }
    boolean hasEnough = hasWaitExpired || request.maxWaitMillis() <= 0 || bufferedBytes >= request.minBytes();
    return hasEnough && (bufferedBytes > 0 || !isOpening);
  }

  void finishFetch() {
    awaitedBuffers.clear();
    hasWaitExpired = false;
    if (waitTimer != null) {
      waitTimer.cancel();
      waitTimer = null;
    }
  }

  void closeBuffer(long logId) {
    FetchBuffer buffer = buffersByLogId.remove(logId);
    if (buffer != null) {
      freeBacklogCreditBytes += buffer.getAddedCreditBytes();
      buffer.close();
    }
  }

  void close() {
    finishFetch();
    if (idleTimer != null) {
      idleTimer.cancel();
    }
    buffersByLogId.values().forEach(FetchBuffer::close);
    buffersByLogId.clear();
  }

  /** Doubles the credit with each fetch, so that partitions whose backlogs begin together get similar shares. */
  private void raiseCredit(FetchBuffer buffer, int maxBytes) {
    int addedBytes = (int) Math.min(2L * maxBytes - buffer.getCreditBytes(),
        Math.min(buffer.getCreditBytes(), freeBacklogCreditBytes));
    if (addedBytes > 0) {
      freeBacklogCreditBytes -= addedBytes;
      buffer.raiseCredit(addedBytes);
    }
  }

  /** Only a new subscription can take back the credit of a partition that has caught up. */
  private boolean holdsScarceCredit(FetchBuffer buffer) {
    return freeBacklogCreditBytes == 0 && buffer.getAddedCreditBytes() > 0
        && buffer.getNextOffset() >= buffer.getVisibleOffset();
  }

  private void expireWait() {
    hasWaitExpired = waitTimer != null;
    onChanged.run();
  }

  /**
   * Frees what was read ahead for a consumer that has paused, or has moved to another partition or node. While other
   * readers wait for memory, that happens at the first idle check, and no fetch holds records to reach its minimum
   * size.
   */
  private void closeIdleBuffers() {
    awaitedBuffers.forEach(FetchBuffer::markUsed);
    boolean holdsScarceMemory = false;
    for (var entry : List.copyOf(buffersByLogId.entrySet())) {
      FetchBuffer buffer = entry.getValue();
      boolean isAwaited = buffer.getBufferedBytes() > 0 && resources.getReadQuota(entry.getKey()).hasWaiters();
      holdsScarceMemory |= isAwaited;
      if (buffer.countIdleCheck() > (isAwaited ? 1 : MAX_IDLE_CHECK_COUNT)) {
        closeBuffer(entry.getKey());
      }
    }
    idleTimer = buffersByLogId.isEmpty() ? null : channel.schedule(IDLE_CHECK_NANOS, this::closeIdleBuffers);
    if (holdsScarceMemory) {
      expireWait();
    }
  }
}
